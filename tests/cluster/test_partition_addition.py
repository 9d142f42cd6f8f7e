"""`admin partitions add` on a running cluster."""

from administration import (
    assert_files_equal, check_snapshots_and_mirrors, is_healthy, run_verified_writers, write_tree)
from local_cluster import wait_until


def get_partition_id(path):
    return path.stat().st_ino % 4096


def test_running_mounts_use_added_partitions(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=2)
    first_mount, second_mount = cluster.mounts
    files = write_tree(cluster, "/old", 2)
    cluster.run_command("admin", "backup", tmp_path / "full")
    with run_verified_writers(first_mount):
        result = cluster.run_command("admin", "partitions", "add", 3)
    assert "Added 3 partitions, for a total of 7." in result.stdout

    paths = {}

    def write_to_next_partition():
        path = first_mount / str(len(list(first_mount.iterdir()))) / "file"
        path.parent.mkdir()
        path.write_text(str(get_partition_id(path.parent)))
        paths[get_partition_id(path)] = path.relative_to(first_mount)
        return len(paths) == 7

    wait_until(write_to_next_partition)
    cluster.run_command("admin", "backup", tmp_path / "incremental", "--base", tmp_path / "full")
    cluster.run_command("gc", "run")
    for partition_id, path in paths.items():
        assert (second_mount / path).read_text() == str(partition_id)
    (second_mount / paths[0]).rename(second_mount / paths[6])
    assert (first_mount / paths[6]).read_text() == "0"
    cluster.run_command("admin", "restore-path", tmp_path / "incremental", f"/{paths[6]}", "/copy")
    assert (first_mount / "copy").read_text() == "6"
    cluster.run_command("fsck")

    cluster.run_command("admin", "restore", tmp_path / "full", "--yes")
    assert_files_equal(cluster, files | write_tree(cluster, "/new"))
    cluster.run_command("fsck")
    wait_until(lambda: is_healthy(cluster))
    assert len(cluster.get_report("status")["partitions"]) == 7
    result = cluster.run_command("admin", "partitions", "add", 4090, check=False)
    assert result.returncode != 0 and "limit of 4096" in result.stderr
    check_snapshots_and_mirrors(cluster)
