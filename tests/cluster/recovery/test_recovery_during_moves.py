"""Backup, restore and recovery while the controller moves replicas."""

import contextlib
import os
import select
import signal
import subprocess

import pytest

from administration import (
    assert_files_equal, check_snapshots_and_mirrors, start_cluster_with_metadata_nodes, write_tree)
from local_cluster import BINARY, wait_until

FIRST_MEMBERS = range(14, 23)
SPARE_MEMBERS = range(23, 32)
PAGE_BYTES = 256 << 10


def start_replica_moves(cluster, source_indexes, target_indexes):
    for index in target_indexes:
        cluster.run_command("admin", "drain", index, "--cancel")
    for index in source_indexes:
        cluster.run_command("admin", "drain", index, "--no-wait")


def move_all_replicas(cluster, source_indexes=FIRST_MEMBERS, target_indexes=SPARE_MEMBERS):
    start_replica_moves(cluster, source_indexes, target_indexes)
    for index in source_indexes:
        cluster.run_command("admin", "drain", index, "--timeout", 60)


@pytest.fixture
def cluster(start_cluster, tmp_path):
    """FIRST_MEMBERS hold every replica. One partition has several pages in a backup."""
    cluster = start_cluster_with_metadata_nodes(start_cluster, 32)
    move_all_replicas(cluster, SPARE_MEMBERS, [])
    (tmp_path / "links").mkdir()
    for index in range(500):
        (tmp_path / "links" / str(index)).symlink_to("x" * 4000)
    cluster.run_command("put", "-r", tmp_path / "links", "/links")
    return cluster


@contextlib.contextmanager
def run_admin_command(cluster, *arguments, expected_message):
    """Run the command meanwhile. It must succeed, with expected_message on standard error."""
    with subprocess.Popen([BINARY, "admin", *arguments, "--config", cluster.config_path],
                          stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
            _, errors = process.communicate(timeout=120)
        finally:
            process.kill()
    assert process.returncode == 0 and expected_message in errors, errors


def test_restore_stages_again_after_its_replicas_have_moved(cluster, tmp_path):
    files = write_tree(cluster, "/tree")
    backup_path = tmp_path / "backup"
    cluster.run_command("admin", "backup", backup_path)
    cluster.run_command("rm", "-r", "/tree", "/links")
    contents = backup_path.read_bytes()

    # The command opens the path to verify and to stage. A FIFO blocks it at each.
    fifo_path, staging_fifo_path = tmp_path / "fifo", tmp_path / "staging_fifo"
    os.mkfifo(fifo_path)
    os.mkfifo(staging_fifo_path)
    with run_admin_command(cluster, "restore", fifo_path, "--yes",
                           expected_message="Staging again"):
        with open(fifo_path, "wb") as fifo:
            staging_fifo_path.rename(fifo_path)
            fifo.write(contents)
        with open(fifo_path, "wb") as fifo, open(fifo_path, "rb") as unread_bytes:
            backup_path.rename(fifo_path)
            fifo.write(contents[:-1])
            fifo.flush()
            wait_until(lambda: not select.select([unread_bytes], [], [], 0)[0])
            move_all_replicas(cluster)
            fifo.write(contents[-1:])
    assert_files_equal(cluster, files)
    assert len(cluster.run_command("ls", "/links").stdout.splitlines()) == 500
    check_snapshots_and_mirrors(cluster)


def test_backup_starts_again_after_its_replicas_have_moved(cluster, tmp_path):
    files = write_tree(cluster, "/tree")
    backup_path = tmp_path / "backup"
    # Each page of a snapshot takes one disk operation.
    for index in FIRST_MEMBERS:
        cluster.run_command("fault", index, "--disk-delay-ms", 100)
    with run_admin_command(cluster, "backup", backup_path,
                           expected_message="Starting again") as process:
        wait_until(lambda: any(path.stat().st_size > 2 * PAGE_BYTES
                               for path in tmp_path.glob("backup.partial-*")))
        process.send_signal(signal.SIGSTOP)
        for index in FIRST_MEMBERS:
            cluster.run_command("fault", index, "--clear")
        move_all_replicas(cluster)
        process.send_signal(signal.SIGCONT)
    assert list(tmp_path.glob("backup*")) == [backup_path]
    cluster.run_command("rm", "-r", "/tree")
    cluster.run_command("admin", "restore", backup_path, "--yes")
    assert_files_equal(cluster, files)
    check_snapshots_and_mirrors(cluster)


def test_groups_recover_from_replicas_that_are_leaving(cluster):
    files = write_tree(cluster, "/tree")
    cluster.run_command("backfill", "wait")
    cluster.kill_nodes(FIRST_MEMBERS[3:])
    wait_until(lambda: sum(" has no leader" in problem
                           for problem in cluster.get_report("status")["problems"]) == 5)
    cluster.run_command("admin", "recover", "controller", "--yes")
    start_replica_moves(cluster, FIRST_MEMBERS[:3], SPARE_MEMBERS)
    wait_until(lambda: all(len(partition["members"]) == 10
                           for partition in cluster.get_report("status")["partitions"]))
    for partition in range(4):
        cluster.run_command("admin", "recover", partition, "--yes")
    move_all_replicas(cluster, FIRST_MEMBERS[:3], [])
    cluster.kill_nodes(FIRST_MEMBERS[:3])
    assert_files_equal(cluster, files | write_tree(cluster, "/later"))
    check_snapshots_and_mirrors(cluster)
