"""Deleted files whose reader loses its network, in a private network namespace."""

import os
import subprocess
import sys
import time

import pytest

from conftest import run_cluster
from history_checker.network import Network, can_create_namespace, get_client_group, get_node_group
from library_support import quorumfs

NODE_COUNT = 14
# `cluster up` gives each node two consecutive ports.
PORT_COUNT = 2 * NODE_COUNT


def read_after_outage(delay_seconds, outage_seconds):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with run_cluster(node_count=NODE_COUNT, mount_count=0) as cluster:
        first_port = min(int(node["address"].rpartition(":")[2])
                         for node in cluster.get_report("status")["nodes"])
        subprocess.run(["ip", "link", "set", "lo", "down"], check=True)
        network = Network(first_port, PORT_COUNT, 1)
        cluster.run_command("put", "-", "/file", input="contents")
        cluster.run_command("backfill", "wait")
        os.setgid(get_client_group(0))
        reader = quorumfs.FileSystem(cluster.config_path)
        reader.stat("/file")
        # This aligns the leaders' expiry timers, so that the retention is as short as possible.
        cluster.pause_nodes(range(NODE_COUNT))
        time.sleep(2.15 - time.monotonic() % 1)
        cluster.resume_nodes(range(NODE_COUNT))
        reader.stat("/file")
        # Claims are sent at whole seconds of this clock, so the first one follows after 1.95 s.
        time.sleep(1.05 - time.monotonic() % 1)
        outage_time = time.monotonic() + delay_seconds
        with reader.open("/file", "rb") as file:
            reader.unlink("/file")
            time.sleep(max(0, outage_time - time.monotonic()))
            clients, nodes = [get_client_group(0)], [*map(get_node_group, range(PORT_COUNT))]
            with network.drop_packets([(clients, nodes), (nodes, clients)]):
                time.sleep(max(0, outage_time + outage_seconds - time.monotonic()))
            time.sleep(10)
            assert file.read() == b"contents"


@pytest.mark.skipif(not can_create_namespace(), reason="namespaces or nftables are unavailable")
def test_deleted_file_survives_an_outage_just_before_its_first_claim():
    subprocess.run(["unshare", "--net", sys.executable, __file__], check=True,
                   env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)})


if __name__ == "__main__":
    read_after_outage(delay_seconds=1.7, outage_seconds=2.9)
