"""A full cluster with default delays recovers through new nodes or deletes."""

import errno
import itertools
import os
import shutil

import pytest

from known_issue import KnownIssue, check_known_issue
from local_cluster import run_quorumfs, wait_until

MEBIBYTE = 1 << 20
SETTINGS = {"storage.capacity_bytes": 16 * MEBIBYTE}


def fill_directory(directory):
    """Write files until ENOSPC, and return the contents of the complete ones by path."""
    directory.mkdir()
    contents = {}
    for index in itertools.count():
        path, data = directory / str(index), os.urandom(MEBIBYTE // 2)
        try:
            path.write_bytes(data)
        except OSError as error:
            assert error.errno == errno.ENOSPC
            return contents
        contents[path] = data


def get_free_bytes(cluster):
    usage = os.statvfs(cluster.mounts[0])
    return usage.f_bavail * usage.f_frsize


def test_added_nodes_make_a_full_cluster_writable(start_cluster):
    cluster = start_cluster(node_count=14, settings=SETTINGS)
    contents = fill_directory(cluster.mounts[0] / "old")
    added_bytes = sum(map(len, contents.values())) * 4 / 14
    # Two of the six new nodes become the repair reserve.
    run_quorumfs("cluster", "up", cluster.directory, "--nodes", 20)

    wait_until(lambda: cluster.get_report("status")["capacity"]["writable_bytes"]
               >= 0.85 * added_bytes)
    wait_until(lambda: get_free_bytes(cluster) >= 0.85 * added_bytes)
    new_contents = fill_directory(cluster.mounts[0] / "new")
    assert sum(map(len, new_contents.values())) >= 0.7 * added_bytes
    for path, data in (contents | new_contents).items():
        assert path.read_bytes() == data
    cluster.run_command("fsck")


def test_space_on_too_few_nodes_is_not_reported_as_writable(start_cluster):
    cluster = start_cluster(node_count=14, settings=SETTINGS | {"experiment.relocation": False})
    fill_directory(cluster.mounts[0] / "old")
    run_quorumfs("cluster", "up", cluster.directory, "--nodes", 18)
    capacity = cluster.get_report("status")["capacity"]
    assert capacity["available_bytes"] > 50 * MEBIBYTE
    assert capacity["writable_bytes"] == 0
    assert "room for 0 B of file data" in cluster.run_command("status").stdout
    wait_until(lambda: get_free_bytes(cluster) == 0)


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="nodes with failed disks fill first")
def test_failed_disks_consume_the_repair_reserve(start_cluster):
    cluster = start_cluster(node_count=15, arguments=["--disks", 2],
                            settings={"storage.capacity_bytes": 8 * MEBIBYTE})
    # Until the controller has first set the repair reserve, a new cluster reports it as writable.
    wait_until(lambda: cluster.get_report("status")["capacity"]["writable_bytes"]
               <= 0.95 * 16 * MEBIBYTE * 10)
    initial_bytes = cluster.get_report("status")["capacity"]["writable_bytes"]
    old_path, old_data = cluster.mounts[0] / "old", os.urandom(initial_bytes * 6 // 10)
    old_path.write_bytes(old_data)
    cluster.kill_nodes([0, 1])
    for index in (0, 1):
        disk = cluster.directory / f"node.{index}" / "disk.1"
        shutil.rmtree(disk)
        disk.touch()
    cluster.start()
    cluster.run_command("backfill", "wait", "--timeout", 120)

    expected_bytes = 0.7 * (initial_bytes - len(old_data))
    wait_until(lambda: cluster.get_report("status")["capacity"]["writable_bytes"] >= expected_bytes)
    wait_until(lambda: get_free_bytes(cluster) >= expected_bytes)
    # If the two reduced nodes fill first, the remaining space is writable only after rebalancing.
    byte_counts = []

    def fill_next_directory():
        contents = fill_directory(cluster.mounts[0] / f"new.{len(byte_counts)}")
        byte_counts.append(sum(map(len, contents.values())))
        return sum(byte_counts)

    assert fill_next_directory() > 0
    wait_until(lambda: fill_next_directory() >= expected_bytes)
    assert old_path.read_bytes() == old_data
    check_known_issue(byte_counts[0] >= expected_bytes,
                      f"ENOSPC after {byte_counts[0]} bytes, expected {expected_bytes:.0f}")


def test_deletes_on_a_full_cluster_free_space_within_thirty_seconds(start_cluster):
    cluster = start_cluster(node_count=14, settings=SETTINGS)
    contents = fill_directory(cluster.mounts[0] / "old")
    wait_until(lambda: get_free_bytes(cluster) < MEBIBYTE)
    for path in contents:
        path.unlink()
    wait_until(lambda: get_free_bytes(cluster) >= 0.9 * sum(map(len, contents.values())),
               timeout=30)


def test_space_is_reported_only_once_it_is_writable(start_cluster):
    # Clients learn of free space from the cluster map, which follows the heartbeats.
    cluster = start_cluster(node_count=14, settings=SETTINGS | {
        "controller.heartbeat_interval_ms": 3000, "controller.down_timeout_ms": 12_000})
    contents = fill_directory(cluster.mounts[0] / "old")
    wait_until(lambda: any(node["is_full"] for node in cluster.get_report("status")["nodes"]))
    for path in contents:
        path.unlink()
    wait_until(lambda: cluster.get_report("status")["capacity"]["writable_bytes"] > MEBIBYTE)
    assert (cluster.mounts[0] / "new").write_bytes(b"new") == 3
