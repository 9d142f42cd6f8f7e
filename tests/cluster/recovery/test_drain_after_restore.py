"""A restored segment table lacks the locations that fragments have got since the backup."""

from administration import (
    assert_files_equal, check_snapshots_and_mirrors, find_node, run_node, write_file, write_tree)
from local_cluster import run_quorumfs, wait_until

SETTINGS = {"maintenance.reclamation_interval_ms": 1000, "maintenance.compaction": False,
            "maintenance.commit_grace_period_ms": 2000, "maintenance.check_interval_ms": 500}


def test_node_that_missed_a_restore_is_drained_only_with_its_fragments(start_cluster, tmp_path):
    cluster = start_cluster(
        node_count=14, mount_count=0, arguments=["--partitions", 1], settings=SETTINGS)
    files = write_tree(cluster, "/tree", 2)
    cluster.run_command("gc", "run")
    cluster.run_command("admin", "backup", tmp_path / "backup")
    run_quorumfs("cluster", "up", cluster.directory, "--nodes", 15, "--mounts", 0)
    cluster.run_command("admin", "drain", 0, "--timeout", 120)
    run_quorumfs("cluster", "up", cluster.directory, "--nodes", 16, "--mounts", 0)
    cluster.kill_nodes([14])
    wait_until(lambda: find_node(cluster, "node.14")["state"] == "down")
    cluster.run_command("admin", "restore", tmp_path / "backup", "--yes")

    result = cluster.run_command("admin", "drain", 14, "--timeout", 1, check=False)
    assert result.returncode == 1 and "has 0 fragments" not in result.stderr
    with run_node(cluster.directory / "config/node.14.toml"):
        cluster.run_command("admin", "drain", 14, "--timeout", 120)
    assert_files_equal(cluster, files)
    check_snapshots_and_mirrors(cluster)


def test_node_that_lacks_a_disk_after_a_restore_is_drained_only_with_it(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0, settings=SETTINGS,
                            arguments=["--partitions", 1, "--disks", 2])
    files = {"/file": write_file(cluster, "/file")}
    cluster.run_command("gc", "run")
    cluster.run_command("admin", "backup", tmp_path / "backup")
    run_quorumfs("cluster", "up", cluster.directory, "--nodes", 15, "--mounts", 0, "--disks", 2)
    cluster.run_command("admin", "drain", 0, "--timeout", 120)
    run_quorumfs("cluster", "up", cluster.directory, "--nodes", 16, "--mounts", 0, "--disks", 2)
    root = cluster.directory / "node.14"
    disk = wait_until(lambda: next(root.glob("*/storage/fragments/*/*"), None)).parents[3]
    cluster.kill_nodes([14])
    wait_until(lambda: find_node(cluster, "node.14")["state"] == "down")
    disk.rename(root / "unmounted")

    def get_result_of_drain_without_known_fragments():
        result = cluster.run_command("admin", "drain", 14, "--timeout", 1, check=False)
        output = result.stdout + result.stderr
        return next((text for text in ("is drained", "has 0 fragments", "has not listed")
                     if text in output), None)

    with run_node(cluster.directory / "config/node.14.toml"):
        wait_until(lambda: find_node(cluster, "node.14")["state"] == "up")
        cluster.run_command("admin", "restore", tmp_path / "backup", "--yes")
        # Sweeps every node.
        cluster.run_command("gc", "run")
        assert wait_until(get_result_of_drain_without_known_fragments) == "has not listed"
    (root / "unmounted").rename(disk)
    with run_node(cluster.directory / "config/node.14.toml"):
        cluster.run_command("admin", "drain", 14, "--timeout", 120)
    assert_files_equal(cluster, files)
    check_snapshots_and_mirrors(cluster)
