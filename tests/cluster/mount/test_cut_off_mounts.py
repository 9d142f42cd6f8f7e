"""Calls that end at the kernel's size, on a mount that runs but cannot reach the cluster."""

import ctypes
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from conftest import run_cluster
from history_checker import system_calls
from history_checker.network import Network, can_create_namespace, get_client_group, get_node_group
from local_cluster import wait_until
from mount_support import add_mount, open_descriptor
from test_file_watches import write_until_acknowledged

NODE_COUNT = 14
# `cluster up` gives each node two consecutive ports.
PORT_COUNT = 2 * NODE_COUNT
# The leader's longer wait gives a loaded machine time for the mount's detection.
SETTINGS = {"metadata.watch_timeout_ms": 1000}
AT_EMPTY_PATH, AT_STATX_DONT_SYNC = 0x1000, 0x4000


def read_kernel_size(descriptor):
    status = (ctypes.c_uint64 * 32)()
    assert ctypes.CDLL(None).statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0,
                                   status) == 0
    return status[5]


def read_during_network_fault():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with run_cluster(node_count=NODE_COUNT, settings=SETTINGS) as cluster:
        first_port = min(int(node["address"].rpartition(":")[2])
                         for node in cluster.get_report("status")["nodes"])
        subprocess.run(["ip", "link", "set", "lo", "down"], check=True)
        network = Network(first_port, PORT_COUNT, 1)
        clients, nodes = [get_client_group(0)], [*map(get_node_group, range(PORT_COUNT))]
        os.setgid(clients[0])
        with add_mount(cluster, "-o", "hard") as (mount_point, _), \
                ThreadPoolExecutor(2) as executor, \
                open_descriptor(cluster.mounts[0] / "log", os.O_WRONLY | os.O_CREAT) as writer, \
                open_descriptor(mount_point / "log", os.O_RDONLY) as reader, \
                open_descriptor(mount_point / "copy", os.O_WRONLY | os.O_CREAT) as target:
            with network.drop_packets([(clients, nodes), (nodes, clients)]):
                write_until_acknowledged(writer, b"data")
                copy = executor.submit(os.copy_file_range, reader, target, 100, 0, 0)
                read = executor.submit(system_calls.read_with_aio, reader, 3, 1)
                time.sleep(0.5)
            assert (copy.result(60), read.result(60)) == (4, b"ata")
            wait_until(lambda: read_kernel_size(reader) == 4)

            with network.drop_packets([(clients, nodes), (nodes, clients)]):
                wait_until(lambda: read_kernel_size(reader) > 4)
            with open_descriptor(mount_point / "log", os.O_WRONLY | os.O_APPEND) as appender:
                os.write(appender, b"!")
                assert os.lseek(appender, 0, os.SEEK_CUR) == 5


@pytest.mark.skipif(not can_create_namespace(), reason="namespaces or nftables are unavailable")
def test_cut_off_mount_does_not_end_reads_at_the_old_size():
    subprocess.run(["unshare", "--net", sys.executable, __file__], check=True,
                   env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)})


if __name__ == "__main__":
    read_during_network_fault()
