"""Verified writes in a private network namespace, whose loopback has the MTU of Ethernet."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from local_cluster import run_quorumfs

UNSHARE_COMMAND = ["unshare", "--map-root-user", "--net"]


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


def test_writes_need_no_fragmentation_and_survive_udp_loss(tmp_path):
    if not shutil.which("nft") or subprocess.run(
        [*UNSHARE_COMMAND, "nft", "add", "table", "ip", "probe"], capture_output=True
    ).returncode != 0:
        pytest.skip("namespaces or nftables are unavailable")
    subprocess.run([*UNSHARE_COMMAND, sys.executable, __file__, tmp_path / "cluster"], check=True)


if __name__ == "__main__":
    run_writes(Path(sys.argv[1]))
