"""Lost, repeated and misdirected datagrams, in a private network namespace."""

import contextlib
import os
import shutil
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from local_cluster import LocalCluster, run_quorumfs, wait_until
from test_maintenance import put_file

UNSHARE_COMMAND = ["unshare", "--map-root-user", "--net"]
ETH_P_IP = 0x800


def read_network_counter(protocol, name):
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith(f"{protocol}:"))
    return int(values[names.index(name)])


def set_udp_loss(percent):
    subprocess.run(["nft", "--file", "-"], text=True, check=True, input=f"""
        add table ip faults
        add chain ip faults drop_packets {{ type filter hook input priority 0; }}
        flush chain ip faults drop_packets
        add rule ip faults drop_packets meta l4proto udp numgen inc mod 100 <= {percent - 1} drop
    """)


def count_datagrams_of_writes(directory, write_bytes):
    initial_count = read_network_counter("Udp", "InDatagrams")
    report = run_quorumfs(
        "bench", "append", "--config", directory / "cluster.toml", "--clients", 2, "--writers", 2,
        "--size", write_bytes, "--warmup", 0, "--duration", 2,
    ).stdout
    assert "errors" not in report, report
    return read_network_counter("Udp", "InDatagrams") - initial_count


def run_writes(directory):
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
    try:
        run_quorumfs("cluster", "up", directory, "--nodes", 14, "--mounts", 0)
        assert count_datagrams_of_writes(directory, 13_000) > 0
        count_datagrams_of_writes(directory, 15_000)
        set_udp_loss(3)
        assert count_datagrams_of_writes(directory, 13_000) > 0
        set_udp_loss(100)
        assert count_datagrams_of_writes(directory, 13_000) == 0
        assert read_network_counter("Ip", "FragCreates") == 0
    finally:
        run_quorumfs("cluster", "down", directory)


def read_datagrams(capture, ports):
    """Return the payload of each captured datagram to one of ports."""
    datagrams = []
    with contextlib.suppress(BlockingIOError):
        while packet := capture.recv(65536, socket.MSG_DONTWAIT):
            port = int.from_bytes(packet[22:24], "big")
            if packet[9] == socket.IPPROTO_UDP and port in ports:
                datagrams.append(packet[28:])
    return datagrams


def repeat_datagrams(cluster):
    nodes = cluster.get_report("status")["nodes"]
    addresses = [(host, int(port)) for host, port in (node["address"].split(":") for node in nodes)]
    ports = {port for _, port in addresses}
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP)) as capture:
        capture.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24)
        datagrams = []
        with ThreadPoolExecutor(1) as executor:
            write = executor.submit(put_file, cluster, "/deleted", os.urandom(1000))
            while not write.done():
                datagrams += read_datagrams(capture, ports)
            write.result()
        datagrams += read_datagrams(capture, ports)
    assert datagrams

    def count_fragments():
        return sum(node["fragment_count"] or 0 for node in cluster.get_report("status")["nodes"])

    def is_segment_reclaimed():
        cluster.run_command("gc", "run")
        return count_fragments() == 0

    wait_until(count_fragments)
    cluster.run_command("rm", "/deleted")
    wait_until(is_segment_reclaimed)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for payload in datagrams:
            for address in addresses:
                sender.sendto(payload, address)
    wait_until(count_fragments)
    # Each node has accepted only its own shard.
    assert count_fragments() <= 14
    assert cluster.run_command("ls", "/").stdout == ""
    wait_until(is_segment_reclaimed)
    assert cluster.get_report("fsck")["problems"] == []


def run_repetition(directory):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = LocalCluster(directory, node_count=14, mount_count=0)
    try:
        cluster.start()
        repeat_datagrams(cluster)
    finally:
        cluster.stop()


def run_in_namespace(function, tmp_path):
    if not shutil.which("nft") or subprocess.run(
        [*UNSHARE_COMMAND, "nft", "add", "table", "ip", "probe"], capture_output=True
    ).returncode != 0:
        pytest.skip("namespaces or nftables are unavailable")
    command = [sys.executable, __file__, function.__name__, tmp_path / "cluster"]
    subprocess.run([*UNSHARE_COMMAND, *command], check=True)


def test_writes_need_no_fragmentation_and_survive_udp_loss(tmp_path):
    run_in_namespace(run_writes, tmp_path)


def test_shard_that_is_repeated_after_its_deletion_is_reclaimed_again(tmp_path):
    run_in_namespace(run_repetition, tmp_path)


if __name__ == "__main__":
    globals()[sys.argv[1]](Path(sys.argv[2]))
