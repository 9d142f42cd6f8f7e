"""The files of a running node's RocksDB stores are damaged on the device."""

import pytest

from administration import read_file, write_file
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
