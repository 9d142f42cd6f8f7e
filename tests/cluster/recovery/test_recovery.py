"""Backup, restore, and recovery of groups that have lost their majority."""

import errno
import itertools
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from administration import (
    assert_files_equal, check_snapshots_and_mirrors, is_healthy, read_node_config, run_in_threads,
    run_node, run_verified_writers, start_cluster_with_metadata_nodes, write_file, write_tree)
from local_cluster import BINARY, wait_until


def erase_nodes(cluster, indexes):
    cluster.kill_nodes(indexes)
    for index in indexes:
        shutil.rmtree(cluster.directory / f"node.{index}")


def replace_dead_nodes(cluster):
    def list_lost_ids():
        nodes = cluster.get_report("status")["nodes"]
        return [node["id"] for node in nodes if not node["is_responding"]]

    def remove_lost_nodes():
        for node_id in list_lost_ids():
            cluster.run_command("admin", "remove", node_id, check=False)
        return is_healthy(cluster)

    cluster.start()
    wait_until(remove_lost_nodes, timeout=180)


def get_inode_ids(cluster, paths):
    return {cluster.get_report("stat", path)["inode"] for path in paths}


def get_locations(cluster, paths):
    """Return a set of (segment id, shard index, node name)."""
    return {(segment["segment_id"], location["shard_index"], location["node"])
            for path in paths for segment in cluster.get_report("inspect", path)["segments"]
            for location in segment["locations"]}


def get_node_indexes(locations):
    return sorted({int(name.removeprefix("node.")) for _, _, name in locations})


def move_fragments(cluster, indexes):
    """Drain the nodes one at a time. Each can receive another shard index from the later ones.

    The cluster needs several spare nodes, because a shard never returns to a retired location.
    """
    for index in indexes:
        cluster.run_command("admin", "drain", index)
        cluster.run_command("admin", "drain", index, "--cancel")


def test_restore_keeps_the_present_fragment_locations(start_cluster, tmp_path):
    cluster = start_cluster(node_count=19, mount_count=0)
    files = write_tree(cluster, "/deleted", 2)
    cluster.run_command("admin", "backup", tmp_path / "first")
    cluster.run_command("rm", "-r", "/deleted")
    later_files = write_tree(cluster, "/later", 2)
    cluster.run_command("gc", "run")
    cluster.run_command("admin", "backup", tmp_path / "second")
    old_locations = get_locations(cluster, later_files)
    move_fragments(cluster, range(10))
    present_locations = get_locations(cluster, later_files)
    assert len(present_locations - old_locations) > 4

    cluster.run_command("admin", "restore", tmp_path / "second", "--yes")
    assert_files_equal(cluster, later_files)
    wait_until(lambda: get_locations(cluster, later_files) == present_locations)
    cluster.run_command("admin", "restore", tmp_path / "first", "--yes")
    assert_files_equal(cluster, files)
    cluster.run_command("backfill", "wait")
    cluster.run_command("gc", "run")
    check_snapshots_and_mirrors(cluster)
    cluster.kill_nodes(range(11, 15))
    assert_files_equal(cluster, files)


def test_restore_finds_moved_fragments_when_their_nodes_return(start_cluster, tmp_path):
    cluster = start_cluster_with_metadata_nodes(
        start_cluster, 28, dead_timeout_ms=3_600_000, storage_node_count=19,
        settings={"maintenance.reclamation_interval_ms": 1000})
    files = {"/file": write_file(cluster, "/file")}
    cluster.run_command("gc", "run")
    cluster.run_command("admin", "backup", tmp_path / "backup")
    old_locations = get_locations(cluster, files)
    for options in ([], ["--cancel"]):
        for index in get_node_indexes(old_locations)[:5]:
            cluster.run_command("admin", "drain", index, *options)
    cluster.run_command("gc", "run")
    cluster.kill_nodes(get_node_indexes(get_locations(cluster, files) - old_locations))

    cluster.run_command("admin", "restore", tmp_path / "backup", "--yes")
    assert cluster.get_report("inspect", "/file")["shard_count"] == 9
    cluster.start()
    wait_until(lambda: cluster.get_report("inspect", "/file")["shard_count"] == 14)
    assert_files_equal(cluster, files)
    check_snapshots_and_mirrors(cluster)


def test_interrupted_restore_can_be_repeated(start_cluster, tmp_path):
    cluster = start_cluster(node_count=19, mount_count=0)
    files = write_tree(cluster, "/tree", 2)
    cluster.run_command("admin", "backup", tmp_path / "backup")
    cluster.run_command("rm", "-r", "/tree")
    cluster.run_command("gc", "run")
    move_fragments(cluster, range(10))

    with subprocess.Popen([BINARY, "admin", "restore", tmp_path / "backup", "--yes",
                           "--config", cluster.config_path]) as process:
        wait_until(lambda: any("imported records" in cluster.read_log(i) for i in range(19)))
        process.kill()
    cluster.run_command("admin", "restore", tmp_path / "backup", "--yes")
    assert_files_equal(cluster, files)
    check_snapshots_and_mirrors(cluster)


def test_restore_returns_deleted_files_after_reclamation(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14)
    files = write_tree(cluster, "/tree")
    with run_verified_writers(cluster.mounts[0]):
        cluster.run_command("admin", "backup", tmp_path / "backup")
    cluster.run_command("rm", "-r", "/tree")
    later_ids = get_inode_ids(cluster, write_tree(cluster, "/later"))
    cluster.run_command("gc", "run")

    with open(cluster.mounts[0] / "later/0/file", "ab", buffering=0) as later_file:
        cluster.run_command("admin", "restore", tmp_path / "backup", "--yes")
        with pytest.raises(OSError) as raised:
            later_file.write(b"x")
        assert raised.value.errno == errno.ESTALE
    assert cluster.run_command("stat", "/later", check=False).returncode == 1
    new_files = write_tree(cluster, "/later")
    assert not later_ids & get_inode_ids(cluster, new_files)
    cluster.run_command("gc", "run")
    assert_files_equal(cluster, files | new_files)
    check_snapshots_and_mirrors(cluster)
    wait_until(lambda: is_healthy(cluster))


def test_backup_during_renames_across_partitions_is_consistent(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14)
    write_tree(cluster, "/tree")
    tree = cluster.mounts[0] / "tree"
    for index in range(8):
        os.rename(tree / str(index) / "file", tree / "0" / f"file.{index}")

    def move_file(index, stop):
        for step in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            os.rename(tree / str(step % 8) / f"file.{index}",
                      tree / str((step + 1) % 8) / f"file.{index}")

    with run_in_threads(move_file, range(8)):
        cluster.run_command("admin", "backup", tmp_path / "backup")
    cluster.run_command("admin", "restore", tmp_path / "backup", "--yes")
    cluster.stop()
    cluster.start()
    check_snapshots_and_mirrors(cluster)
    assert sorted(path.name for path in tree.glob("*/*")) == [f"file.{i}" for i in range(8)]


def test_unusable_backup_changes_nothing(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0)
    backup = tmp_path / "backup"
    cluster.run_command("admin", "backup", backup)
    files = write_tree(cluster, "/tree", directory_count=1)
    contents = backup.read_bytes()

    def assert_refused(message, *arguments):
        result = cluster.run_command("admin", *arguments, check=False)
        assert result.returncode == 1 and message in result.stderr

    assert_refused("exists", "backup", backup)
    assert_refused("--yes", "restore", backup)
    for message, damaged_contents in [
        ("truncated", contents[:-1]),
        ("checksum", contents[:-1] + bytes([contents[-1] ^ 1])),
        ("format version 4", contents[:7] + b"\4" + contents[8:]),
        ("not a quorumfs backup", b"some other file"),
    ]:
        (tmp_path / "damaged").write_bytes(damaged_contents)
        assert_refused(message, "restore", tmp_path / "damaged", "--yes")
    cluster.run_command("admin", "backup", "--release-all")
    cluster.run_command("admin", "backup", tmp_path / "second")
    assert_refused("--allow-expired", "restore", backup, "--yes")
    assert_refused("needs no recovery", "recover", 0, "--yes")
    assert_refused("needs no recovery", "recover", "controller", "--yes")
    assert_files_equal(cluster, files)


def test_restore_invalidates_only_the_backups_that_it_discards(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0)
    files = {}

    def create_backup(name):
        files[name] = write_tree(cluster, f"/{name}", directory_count=2)
        cluster.run_command("admin", "backup", tmp_path / name)

    def restore_backup(name, check=True):
        return cluster.run_command("admin", "restore", tmp_path / name, "--yes", check=check)

    for name in ["first", "second", "discarded"]:
        create_backup(name)
    restore_backup("second")
    create_backup("later")
    cluster.run_command("gc", "run")
    result = restore_backup("discarded", check=False)
    assert result.returncode == 1 and "a restore has discarded" in result.stderr

    restore_backup("later")
    assert_files_equal(cluster, files["second"] | files["later"])
    restore_backup("first")
    cluster.run_command("gc", "run")
    assert_files_equal(cluster, files["first"])
    assert restore_backup("second", check=False).returncode == 1
    check_snapshots_and_mirrors(cluster)


def test_restore_is_refused_if_retention_ends_during_staging(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0)
    write_tree(cluster, "/tree", directory_count=2)
    cluster.run_command("admin", "backup", tmp_path / "backup")
    cluster.run_command("rm", "-r", "/tree")
    files = write_tree(cluster, "/later", directory_count=2)
    contents = (tmp_path / "backup").read_bytes()

    # The command opens the path twice, to verify and to stage. A FIFO blocks it at each.
    fifo_path, staging_fifo_path = tmp_path / "fifo", tmp_path / "staging_fifo"
    os.mkfifo(fifo_path)
    os.mkfifo(staging_fifo_path)
    with ThreadPoolExecutor(1) as executor:
        restore = executor.submit(
            cluster.run_command, "admin", "restore", fifo_path, "--yes", check=False
        )
        with open(fifo_path, "wb") as fifo:
            staging_fifo_path.rename(fifo_path)
            fifo.write(contents)
        with open(fifo_path, "wb") as fifo:
            cluster.run_command("admin", "backup", "--release-all")
            cluster.run_command("gc", "run")
            fifo.write(contents)
    assert restore.result().returncode == 1 and "--allow-expired" in restore.result().stderr
    assert_files_equal(cluster, files | write_tree(cluster, "/resumed", directory_count=1))
    check_snapshots_and_mirrors(cluster)


def test_groups_recover_from_their_surviving_replicas(start_cluster):
    cluster = start_cluster_with_metadata_nodes(start_cluster)
    files = write_tree(cluster, "/tree")
    erase_nodes(cluster, range(14, 20))
    wait_until(lambda: sum(" has no leader" in problem
                           for problem in cluster.get_report("status")["problems"]) == 5)
    for group in ["controller", 0, 1, 2, 3]:
        cluster.run_command("admin", "recover", group, "--yes")
    assert_files_equal(cluster, files)
    assert "read-only" in cluster.run_command("mkdir", "/refused", check=False).stderr
    assert sum("is read-only" in problem
               for problem in cluster.get_report("status")["problems"]) == 4
    replace_dead_nodes(cluster)
    files |= write_tree(cluster, "/later")
    cluster.kill_nodes([19, 20, 21, 22])
    assert_files_equal(cluster, files)
    check_snapshots_and_mirrors(cluster)


def test_recovery_from_a_lagging_replica_keeps_the_files_of_other_partitions(start_cluster):
    # The tenth metadata node must not replace the lagging one, or it would have all changes.
    cluster = start_cluster_with_metadata_nodes(start_cluster, 24, dead_timeout_ms=3_600_000)
    files = write_tree(cluster, "/tree", directory_count=16)
    status = cluster.get_report("status")
    members = {group["id"]: {int(name.removeprefix("node.")) for name in group["members"]}
               for group in [*status["partitions"], status["controller"]]}
    # One metadata node is a member of every group but `lost_partition`.
    lost_partition = next(
        partition for partition in (1, 2, 3)
        if sum(indexes == members[partition] for indexes in members.values()) == 1)
    lagging_index, *lost_indexes = members[lost_partition]

    cluster.kill_nodes([lagging_index])
    lost_paths = []
    adopted_segment_ids = set()
    while not (lost_paths and adopted_segment_ids):
        path = f"/tree/{len(files) % 16}/later.{len(files)}"
        files[path] = write_file(cluster, path)
        segment_id = int(cluster.get_report("inspect", path)["extents"][0]["segment_id"], 16)
        if cluster.get_report("stat", path)["inode"] % 4096 == lost_partition:
            lost_paths.append(path)
        elif segment_id >> 52 == lost_partition:
            adopted_segment_ids.add(segment_id)
    erase_nodes(cluster, lost_indexes)

    with run_node(cluster.directory / f"config/node.{lagging_index}.toml") as node:
        # Otherwise `cluster up` starts a second process, which finds the directory locked.
        (cluster.directory / f"run/node.{lagging_index}.pid").write_text(f"{node.pid}\n")
        for group in ["controller", 0, 1, 2, 3]:
            wait_until(lambda: cluster.run_command(
                "admin", "recover", group, "--yes", check=False).returncode == 0)
        cluster.start()
        problems = cluster.get_report("fsck", check=False)["problems"]
        assert {problem["kind"] for problem in problems} <= {"missing_segment", "unreadable_file"}
        cluster.run_command("gc", "run")
        cluster.run_command("fsck")
        for path in lost_paths:
            del files[path]
            assert "not_found" in cluster.run_command("stat", path, check=False).stderr
        files |= write_tree(cluster, "/later")
        cluster.run_command("gc", "run")
        assert_files_equal(cluster, files)
        check_snapshots_and_mirrors(cluster)


def test_backup_is_restored_after_every_metadata_node_is_lost(start_cluster, tmp_path):
    cluster = start_cluster_with_metadata_nodes(start_cluster, 28, storage_node_count=19)
    files = write_tree(cluster, "/tree")
    cluster.run_command("admin", "backup", tmp_path / "backup")
    cluster.run_command("gc", "run")
    move_fragments(cluster, range(10))
    erase_nodes(cluster, range(19, 28))

    with run_node(cluster.directory / "config/node.19.toml"):
        address = read_node_config(cluster, 19)["listen_address"]
        wait_until(lambda: cluster.run_command(
            "admin", "recover", "controller", "--yes", "--new-node", address, check=False
        ).returncode == 0)
        wait_until(lambda: all(len(partition["members"]) == 10
                               for partition in cluster.get_report("status")["partitions"]))
        result = cluster.run_command("admin", "restore", tmp_path / "backup", "--yes")
        assert "read-only until it has 5 voters" in result.stderr
        assert len(cluster.run_command("ls", "/tree").stdout.split()) == len(files)
    replace_dead_nodes(cluster)
    cluster.kill_nodes([19, 20, 21, 22])
    assert_files_equal(cluster, files)
    check_snapshots_and_mirrors(cluster)
