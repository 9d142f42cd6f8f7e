"""`fsck` and `status` never report a better state than the cluster has."""

import contextlib
import os

from administration import (
    check_snapshots_and_mirrors, run_in_threads, run_node, write_file, write_tree)
from library_support import quorumfs
from local_cluster import wait_until


def wait_for_checked_backfill(cluster):
    """Return the first backfill report that `status` does not mark as incomplete."""

    def get_checked_backfill():
        backfill = cluster.get_report("status")["backfill"]
        return (backfill["is_redundancy_known"] and not backfill["unchecked_segment_count"]
                and backfill)

    return wait_until(get_checked_backfill)


def test_fsck_lists_unreadable_files_during_a_cleanup(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14)
    scratch_names = [f"scratch.{index}" for index in range(300)]
    (cluster.mounts[0] / "shot").mkdir()
    for name in [*scratch_names, "frame"]:
        (cluster.mounts[0] / "shot" / name).write_bytes(os.urandom(5000))
    cluster.run_command("admin", "backup", tmp_path / "backup")
    cluster.run_command("admin", "backup", "--release-all")
    cluster.run_command("rm", "-r", "/shot")
    cluster.run_command("gc", "run")
    cluster.run_command("admin", "restore", tmp_path / "backup", "--yes", "--allow-expired")
    cluster.kill_mount(0)
    cluster.start()

    def truncate_scratch_files(_, stop):
        for name in scratch_names:
            if stop.wait(0.1):
                return
            os.truncate(cluster.mounts[0] / "shot" / name, 0)

    with run_in_threads(truncate_scratch_files, [None]):
        problems = cluster.get_report("fsck", check=False)["problems"]
    assert any(problem["description"].startswith("/shot/frame ") for problem in problems)
    cluster.run_command("rm", "-r", "/shot")
    # Deleted files are retained for some seconds.
    wait_until(lambda: cluster.run_command("fsck", check=False).returncode == 0)
    check_snapshots_and_mirrors(cluster)


def test_reports_name_unavailable_backup_data_and_refused_writes(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--partitions", 1])
    write_file(cluster, "/plate")
    cluster.run_command("gc", "run")
    cluster.run_command("admin", "backup", tmp_path / "backup")
    cluster.run_command("rm", "/plate")
    cluster.run_command("gc", "run")
    cluster.run_command("fsck")
    assert "WRITES FAIL" not in cluster.run_command("status").stdout

    member_names = cluster.get_report("status")["partitions"][0]["members"]
    cluster.kill_nodes([index for index in range(14) if f"node.{index}" not in member_names])
    problems = cluster.get_report("fsck", check=False)["problems"]
    assert {problem["kind"] for problem in problems} == {"unavailable_backup_range"}
    assert "WRITES FAIL" in cluster.run_command("status").stdout


def test_status_reports_low_space_and_then_refused_writes(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0,
                            settings={"storage.capacity_bytes": 16 << 20})
    writable_bytes = cluster.get_report("status")["capacity"]["writable_bytes"]
    write_file(cluster, "/cache", writable_bytes * 92 // 100)
    wait_until(lambda: "less than 15% of the capacity is writable"
               in cluster.get_report("status")["problems"])
    assert not any(node["is_full"] for node in cluster.get_report("status")["nodes"])
    assert cluster.get_report("status")["is_writable"]

    cluster.stop()
    config_path = cluster.directory / "config/node.13.toml"
    config_path.write_text(config_path.read_text().replace(
        f"capacity_bytes = {16 << 20}", f"capacity_bytes = {12 << 20}"))
    with contextlib.ExitStack() as stack:
        for path in cluster.directory.glob("config/node.*.toml"):
            stack.enter_context(run_node(path))
        wait_until(lambda: "node.13 is full" in cluster.run_command("status", check=False).stdout)
        cluster.get_leader_indexes()
        assert not cluster.get_report("status")["is_writable"]


def test_status_counts_the_missed_shards_of_the_latest_write(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--partitions", 1], settings={
        "maintenance.check_interval_ms": 600_000, "experiment.backfill": False})
    # Unlike `put`, this client stays and delivers its late shards.
    client = quorumfs.FileSystem(cluster.config_path)
    with client.open("/file", "wb") as file:
        file.write(os.urandom(3 << 20))
    wait_until(lambda: cluster.get_report("inspect", "/file")["shard_count"] == 14)
    # The effect on the segment is that of two shards that the writer did not deliver.
    for index in range(2):
        for path in (cluster.directory / f"node.{index}").glob("**/fragments/*/*"):
            path.unlink()
    assert wait_for_checked_backfill(cluster)["lowest_shard_count"] <= 12


def test_status_shows_all_shards_after_a_wait_for_returned_nodes(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    cluster.kill_nodes([0, 1])
    write_tree(cluster, "/tree", 4)
    cluster.start()
    cluster.run_command("backfill", "wait")
    backfill = wait_for_checked_backfill(cluster)
    assert (backfill["lowest_shard_count"], backfill["debt_bytes"]) == (14, 0)


def test_status_names_writers_that_late_backfill_refuses(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--partitions", 1], settings={
        "maintenance.check_interval_ms": 200, "maintenance.admission_debt_age_ms": 1000})
    member_names = cluster.get_report("status")["partitions"][0]["members"]
    slow_index = next(index for index in range(14) if f"node.{index}" not in member_names)
    cluster.run_command("fault", slow_index, "--disk-delay-ms", 50_000)
    try:
        write_file(cluster, "/file", 5000)
        wait_until(lambda: "backfill is late, so writers that miss shards are refused"
                   in cluster.get_report("status")["problems"])
    finally:
        cluster.kill_nodes([slow_index])
