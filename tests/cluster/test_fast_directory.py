"""Nodes with storage.fast_directory."""

import contextlib
import re
import shutil

from administration import assert_files_equal, find_node, write_file
from disk_support import freeze_file_system, mount_ext4_image, mount_tmpfs
from local_cluster import run_quorumfs, wait_until

JOURNAL_SIZES = {"storage.journal_bytes": 1 << 20, "replication.journal_bytes": 4 << 20}


def start_with_fast_directories(start_cluster, parent, settings=None):
    parent.mkdir(exist_ok=True)
    return start_cluster(node_count=14, mount_count=0, settings=JOURNAL_SIZES | (settings or {}),
                         arguments=["--fast-directory", parent])


def restart_cluster(cluster, *arguments):
    cluster.stop()
    cluster.up_arguments += arguments
    cluster.start()


def get_fast_bytes(cluster):
    """Return the used bytes of each fast directory that works."""
    return [disk["used_bytes"] for node in cluster.get_report("status", check=False)["nodes"]
            for disk in node["disks"] if disk["is_fast"] and not disk["error"]]


def test_node_gains_replaces_and_loses_its_fast_directory(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0, settings=JOURNAL_SIZES)
    files = {"/old": write_file(cluster, "/old")}
    cluster.run_command("backfill", "wait")
    restart_cluster(cluster, "--fast-directory", tmp_path)
    files["/young"] = write_file(cluster, "/young", 3 << 20)
    cluster.run_command("backfill", "wait")
    assert min(get_fast_bytes(cluster)) >= (3 << 20) // 10
    assert "FAST_USED" in cluster.run_command("status").stdout

    cluster.kill_nodes([0, 1])
    for index in (0, 1):
        shutil.rmtree(tmp_path / f"node.{index}")
    cluster.start()
    assert "a disk of the previous run is gone" in cluster.read_log(0)
    cluster.run_command("backfill", "wait")
    cluster.kill_nodes(range(2, 6))
    assert_files_equal(cluster, files)

    restart_cluster(cluster, "--set", "storage.fast_fill_percent=0")
    wait_until(lambda: get_fast_bytes(cluster) == [0] * 14)
    cluster.kill_nodes(range(14))
    for path in cluster.directory.glob("config/*.toml"):
        path.write_text(re.sub(r"fast_directory = .*", "", path.read_text()))
    run_quorumfs("cluster", "up", cluster.directory)
    assert get_fast_bytes(cluster) == []
    assert_files_equal(cluster, files)


def test_kills_during_moves_and_a_rollback_lose_nothing(start_cluster, tmp_path):
    parent = tmp_path / "fast"
    cluster = start_with_fast_directories(start_cluster, parent, {"storage.fast_retention_ms": 300})
    moved_directory = cluster.directory / "node.0/storage/fragments"
    files = {}
    for index in range(3):
        files[f"/{index}"] = write_file(cluster, f"/{index}", 8 << 20)
        wait_until(lambda: len(list(moved_directory.glob("*/*"))) > index)
        cluster.kill_nodes(range(14))
        if index == 0:
            shutil.copytree(parent / "node.1", tmp_path / "old")
        cluster.start()
    files["/last"] = write_file(cluster, "/last")
    cluster.kill_nodes([1])
    shutil.rmtree(parent / "node.1")
    shutil.move(tmp_path / "old", parent / "node.1")
    cluster.start()
    cluster.run_command("backfill", "wait")
    wait_until(lambda: get_fast_bytes(cluster) == [0] * 14)
    cluster.kill_nodes(range(2, 6))
    assert_files_equal(cluster, files)


def test_replicas_that_were_moved_to_the_fast_directories_are_used(start_cluster, tmp_path):
    cluster = start_with_fast_directories(start_cluster, tmp_path)
    files = {"/before": write_file(cluster, "/before")}
    cluster.stop()
    for path in cluster.directory.glob("node.*/replication"):
        shutil.move(path, tmp_path / path.parent.name)
    cluster.start()
    used_bytes = sum(get_fast_bytes(cluster))
    files["/after"] = write_file(cluster, "/after")
    assert sum(get_fast_bytes(cluster)) > used_bytes
    assert_files_equal(cluster, files)
    assert not any(cluster.directory.glob("node.*/replication"))


def test_writes_succeed_while_all_fast_directories_are_full(start_cluster, tmp_path):
    with mount_tmpfs(tmp_path / "fast", 128 << 20) as parent, contextlib.ExitStack() as stack:
        cluster = start_with_fast_directories(start_cluster, parent)
        stack.callback(cluster.stop)
        files = {"/first": write_file(cluster, "/first")}
        with contextlib.suppress(OSError), open(parent / "ballast", "wb", buffering=0) as file:
            while True:
                file.write(bytes(1 << 20))
        files["/second"] = write_file(cluster, "/second", 8 << 20)
        cluster.run_command("backfill", "wait")
        assert cluster.get_report("status")["is_writable"]
        assert_files_equal(cluster, files)


def test_writes_succeed_while_all_fast_directories_hang(start_cluster, tmp_path):
    with contextlib.ExitStack() as stack:
        parent = stack.enter_context(
            mount_ext4_image(tmp_path / "fast", tmp_path / "image", 256 << 20))
        cluster = start_with_fast_directories(start_cluster, parent)
        stack.callback(cluster.stop)
        files = {"/first": write_file(cluster, "/first")}
        with freeze_file_system(parent):
            files["/second"] = write_file(cluster, "/second")
            problem = f"node.0 has a slow or hung disk: {parent}/node.0"
            wait_until(lambda: problem in cluster.get_report("status", check=False)["problems"])
        cluster.run_command("backfill", "wait")
        assert_files_equal(cluster, files)


def test_absent_or_overlapping_fast_directory_is_reported(start_cluster, tmp_path):
    parent = tmp_path / "fast"
    cluster = start_with_fast_directories(start_cluster, parent)
    config_path = cluster.directory / "config/node.0.toml"
    run_quorumfs("node", "--config", config_path, "--check")
    result = run_quorumfs("cluster", "up", cluster.directory, "--set",
                          f"storage.fast_directory={parent}", check=False)
    assert result.returncode == 1 and "use --fast-directory" in result.stderr

    cluster.kill_nodes([0])
    shutil.move(parent / "node.0", tmp_path / "unmounted")
    result = run_quorumfs("node", "--config", config_path, "--check", check=False)
    assert result.returncode == 1 and "storage.fast_directory" in result.stderr
    (parent / "node.0").symlink_to(cluster.directory / "node.0/storage")
    for arguments in (["--check"], []):
        result = run_quorumfs("node", "--config", config_path, *arguments, check=False)
        assert result.returncode == 1 and "is inside the data directory" in result.stderr

    (parent / "node.0").unlink()
    (parent / "node.0").symlink_to(tmp_path / "absent")
    cluster.start()
    assert "mount the SSD" in find_node(cluster, "node.0")["disks"][1]["error"]
    assert f"node.0 has a failed disk: {parent}/node.0" in cluster.get_report("status")["problems"]


def test_fast_directory_stays_empty_until_the_upgrade_is_finalized(start_cluster, tmp_path):
    cluster = start_with_fast_directories(start_cluster, tmp_path, {"max_feature_version": 3})
    write_file(cluster, "/before")
    assert get_fast_bytes(cluster) == [0] * 14
    assert any("fast_directory" in line for line in cluster.get_report("status")["warnings"])
    restart_cluster(cluster, "--set", "max_feature_version=4")
    cluster.run_command("admin", "upgrade", "finalize", "--yes")
    write_file(cluster, "/after")
    assert sum(get_fast_bytes(cluster)) > 0
