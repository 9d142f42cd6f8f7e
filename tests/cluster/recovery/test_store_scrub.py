"""The files of a running node's RocksDB stores are damaged on the device."""

import pytest

from administration import find_node, read_file, write_file
from local_cluster import wait_until


def overwrite_bytes(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(b"\xa5" * 8)


@pytest.mark.parametrize("pattern", ["MANIFEST-*", "CURRENT"])
def test_damaged_index_is_repaired_before_a_restart_needs_it(start_cluster, pattern):
    cluster = start_cluster(node_count=14, mount_count=0, settings={
        "storage.scrub_interval_ms": 2000, "storage.checkpoint_interval_ms": 500})
    contents = write_file(cluster, "/file", 30_000)
    cluster.run_command("backfill", "wait")
    index_directory = cluster.directory / "node.0/storage/index"
    index_inode = index_directory.stat().st_ino
    for path in index_directory.glob(pattern):
        overwrite_bytes(path, 8)
    wait_until(lambda: index_directory.stat().st_ino != index_inode)
    cluster.kill_nodes([0])
    cluster.start()
    cluster.run_command("backfill", "wait")
    cluster.kill_nodes([10, 11, 12, 13])
    assert read_file(cluster, "/file") == contents


def test_voter_with_a_damaged_store_is_reported_and_replaced(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0,
                            settings={"storage.scrub_interval_ms": 1000})
    name = cluster.get_report("status")["partitions"][0]["members"][0]
    overwrite_bytes(cluster.directory / name / "replication/store/CURRENT", 8)
    wait_until(lambda: find_node(cluster, name)["failed_disk_count"] == 1)
    wait_until(lambda: name not in cluster.get_report("status")["partitions"][0]["members"])
    cluster.run_command("backfill", "wait")


def test_damaged_identity_is_rewritten_but_an_absent_one_is_not_created(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0,
                            settings={"storage.scrub_interval_ms": 1000})
    path = cluster.directory / "node.0/identity"
    contents = path.read_bytes()
    overwrite_bytes(path, 12)
    wait_until(lambda: path.read_bytes() == contents)

    def is_rewrite_refused():
        # As below the mount point of a detached disk. A rewrite may be in progress.
        path.unlink(missing_ok=True)
        return "cannot rewrite an identity" in cluster.read_log(0)

    wait_until(is_rewrite_refused)
