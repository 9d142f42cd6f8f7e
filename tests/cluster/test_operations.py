"""The procedures of docs/operations.md that change nodes and disks, under load."""

import shutil
import signal

from administration import (
    assert_files_equal, find_node, is_healthy, is_running, run_verified_writers, write_tree,
)
from local_cluster import run_quorumfs, wait_until


def stop_gracefully(cluster, index):
    pid = cluster.get_pid(index)
    cluster.signal_nodes([index], signal.SIGTERM)
    wait_until(lambda: not is_running(pid))


def test_rolling_restart_fails_no_write(start_cluster):
    cluster = start_cluster(node_count=14)
    with run_verified_writers(cluster.mounts[0]):
        for index in range(14):
            stop_gracefully(cluster, index)
            cluster.start()
            cluster.run_command("backfill", "wait", "--timeout", 120)


def test_added_node_receives_replicas_and_lets_another_drain(start_cluster):
    cluster = start_cluster(node_count=14)
    files = write_tree(cluster, "/tree")
    refused = cluster.run_command("admin", "drain", "node.2", check=False)
    assert refused.returncode == 1 and "add a node first" in refused.stderr
    refused = cluster.run_command("admin", "remove", "node.2", check=False)
    assert refused.returncode == 1 and "admin drain" in refused.stderr

    with run_verified_writers(cluster.mounts[0]):
        run_quorumfs("cluster", "up", cluster.directory, "--nodes", 15)
        wait_until(lambda: find_node(cluster, "node.14")["replica_count"])
        cluster.run_command("admin", "drain", "node.2", "--timeout", 240)
        cluster.run_command("admin", "remove", "node.2")
        cluster.start()
    assert "node.2" not in [node["name"] for node in cluster.get_report("status")["nodes"]]
    cluster.run_command("backfill", "wait", "--timeout", 120)
    wait_until(lambda: is_healthy(cluster))
    cluster.kill_nodes([0, 1, 2, 3, 4])
    assert_files_equal(cluster, files)


def test_cancelled_drain_returns_the_node_to_service(start_cluster):
    cluster = start_cluster(node_count=15, mount_count=0)
    cluster.run_command("admin", "drain", 3, "--no-wait")
    assert find_node(cluster, "node.3")["is_draining"]
    cluster.run_command("admin", "drain", 3, "--cancel")
    assert not find_node(cluster, "node.3")["is_draining"]


def test_four_more_losses_are_survived_after_lost_nodes_are_rebuilt(start_cluster):
    cluster = start_cluster(mount_count=0, settings={"controller.dead_timeout_ms": 1000})
    files = write_tree(cluster, "/tree")
    cluster.run_command("backfill", "wait", "--timeout", 120)
    cluster.kill_nodes(range(4))
    wait_until(lambda: all(node["state"] == "dead" for node in
                           cluster.get_report("status")["nodes"][:4]))
    cluster.run_command("backfill", "wait", "--timeout", 240)
    for index in range(4):
        wait_until(
            lambda: cluster.run_command("admin", "remove", index, check=False).returncode == 0
        )
    wait_until(lambda: is_healthy(cluster), timeout=120)
    cluster.kill_nodes(range(4, 8))
    assert_files_equal(cluster, files)


def test_replaced_disks_are_refilled(start_cluster):
    cluster = start_cluster(node_count=14, arguments=["--disks", 2])
    files = write_tree(cluster, "/tree")
    node_ids = [node["id"] for node in cluster.get_report("status")["nodes"]]
    with run_verified_writers(cluster.mounts[0]):
        # Disk 0 also holds the replicas.
        for index, disk in [(0, 0), (1, 1)]:
            stop_gracefully(cluster, index)
            shutil.rmtree(cluster.directory / f"node.{index}" / f"disk.{disk}")
            cluster.start()
            cluster.run_command("backfill", "wait", "--timeout", 240)
    wait_until(lambda: is_healthy(cluster))
    assert [node["id"] for node in cluster.get_report("status")["nodes"]] == node_ids
    cluster.run_command("backfill", "wait", "--timeout", 120)
    cluster.kill_nodes([2, 3, 4, 5])
    assert_files_equal(cluster, files)


def test_node_starts_without_a_disk_that_cannot_be_opened(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--disks", 2])
    files = write_tree(cluster, "/tree")
    cluster.kill_nodes([0])
    disk = cluster.directory / "node.0" / "disk.0"
    shutil.rmtree(disk)
    disk.touch()
    cluster.start()
    node = find_node(cluster, "node.0")
    assert (node["state"], node["failed_disk_count"]) == ("up", 1)
    cluster.run_command("backfill", "wait", "--timeout", 240)
    cluster.kill_nodes([1, 2, 3])
    assert_files_equal(cluster, files)
