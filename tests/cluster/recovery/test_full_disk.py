"""Another program fills the file systems of the nodes."""

import contextlib
import errno
import os
import resource
import shutil
import subprocess
import time

import pytest

from administration import read_file, write_file
from disk_support import mount_tmpfs
from known_issue import KnownIssue, check_known_issue
from local_cluster import run_quorumfs, wait_until
from mount_support import is_process_running
from process_limit_support import (REQUIRES_UNLIMITED_STACK, STACK_BYTES, prevent_new_threads,
                                   set_soft_limit)


def fill_file_system(directory):
    with open(directory / "filler", "ab", buffering=0) as file, pytest.raises(OSError) as error:
        while True:
            file.write(bytes(1 << 20))
    assert error.value.errno == errno.ENOSPC


def enlarge_file_systems(directories):
    """RocksDB resumes only with space for a whole memtable, which these disks never have."""
    for directory in directories:
        subprocess.run(["mount", "-o", "remount,size=128m", directory], check=True)


def count_logs_with(cluster, text):
    return sum(text in cluster.read_log(index) for index in range(cluster.node_count))


@pytest.fixture
def cluster_on_small_disks(start_cluster, tmp_path):
    journal_sizes = {"storage.journal_bytes": 4 << 20, "replication.journal_bytes": 4 << 20}
    cluster = start_cluster(node_count=14, mount_count=0, settings=journal_sizes)
    cluster.stop()
    disks = [cluster.directory / f"node.{index}" for index in range(cluster.node_count)]
    with contextlib.ExitStack() as stack:
        for disk in disks:
            contents = shutil.move(disk, tmp_path / disk.name)
            stack.enter_context(mount_tmpfs(disk, 32 << 20))
            shutil.copytree(contents, disk, dirs_exist_ok=True)
            shutil.rmtree(contents)
        stack.callback(cluster.stop)
        cluster.start()
        yield cluster, disks


def test_nodes_restart_on_full_file_systems(cluster_on_small_disks):
    cluster, disks = cluster_on_small_disks
    contents = os.urandom(150_000).hex()
    cluster.run_command("put", "--quiet", "-", "/file", input=contents)

    def stop_and_fill_disks():
        cluster.stop()
        for disk in disks:
            fill_file_system(disk)

    for _ in range(3):
        stop_and_fill_disks()
        cluster.start()
        assert cluster.run_command("get", "--quiet", "/file", "-").stdout == contents


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="opening RocksDB needs free space")
def test_nodes_restart_on_full_file_systems_without_their_reserves(cluster_on_small_disks):
    cluster, disks = cluster_on_small_disks
    contents = write_file(cluster, "/file")
    cluster.stop()
    for disk in disks:
        # As if another program had written just after a start deleted them.
        for path in disk.glob("*/reserve"):
            path.unlink()
        fill_file_system(disk)
    result = run_quorumfs("cluster", "up", cluster.directory, check=False)
    assert result.returncode == 0 or (
        "exited with status 1;" in result.stderr and "No space left on device" in result.stderr)

    cluster.stop()
    for disk in disks:
        (disk / "filler").unlink()
    cluster.start()
    assert read_file(cluster, "/file") == contents
    check_known_issue(result.returncode == 0, result.stderr)


@REQUIRES_UNLIMITED_STACK
def test_nodes_survive_a_failed_checkpoint_at_a_thread_limit(cluster_on_small_disks):
    cluster, disks = cluster_on_small_disks
    cluster.stop()
    with set_soft_limit(0, resource.RLIMIT_STACK, STACK_BYTES):
        cluster.start()
    pids = [cluster.get_pid(index) for index in range(cluster.node_count)]
    contents = write_file(cluster, "/file", 1000)
    with contextlib.ExitStack() as stack:
        for pid, disk in zip(pids, disks):
            stack.enter_context(prevent_new_threads(pid))
            fill_file_system(disk)
        wait_until(lambda: count_logs_with(cluster, "storage/index: IO error") > 4
                   or not all(map(is_process_running, pids)))
        # Each node repeats its checkpoint meanwhile.
        time.sleep(3)
        assert all(map(is_process_running, pids))
        enlarge_file_systems(disks)
        wait_until(lambda: cluster.run_command(
            "put", "-", "/new", input="new", check=False).returncode == 0)
        cluster.run_command("backfill", "wait", "--timeout", 120)
        assert all(map(is_process_running, pids))

    cluster.kill_nodes(range(cluster.node_count))
    cluster.start()
    assert read_file(cluster, "/file") == contents


def test_disks_survive_checkpoints_on_full_file_systems(cluster_on_small_disks):
    cluster, disks = cluster_on_small_disks
    # Its shards are shorter than a block, so the next checkpoint writes only to the index.
    contents = write_file(cluster, "/file", 1000)
    for disk in disks:
        fill_file_system(disk)
    wait_until(lambda: count_logs_with(cluster, "storage/index: IO error") > 4)
    wait_until(lambda: "the metadata disks of partition 0 are nearly full"
               in cluster.get_report("status")["problems"])
    assert read_file(cluster, "/file") == contents

    enlarge_file_systems(disks)
    wait_until(lambda: cluster.run_command(
        "put", "-", "/new", input="new", check=False).returncode == 0)
    cluster.run_command("backfill", "wait", "--timeout", 120)
    cluster.kill_nodes(range(cluster.node_count))
    cluster.start()
    assert read_file(cluster, "/file") == contents


def test_replicas_survive_checkpoints_on_full_file_systems(cluster_on_small_disks):
    cluster, disks = cluster_on_small_disks
    run_quorumfs("cluster", "up", cluster.directory, "--mounts", 1)
    for disk in disks:
        fill_file_system(disk)

    def have_checkpoints_failed():
        # A refused change is in the journals too.
        with contextlib.suppress(OSError):
            os.setxattr(cluster.directory / "mnt0", "user.thumbnail", os.urandom(60_000))
        return count_logs_with(cluster, "replication/store/") >= 5

    wait_until(have_checkpoints_failed)

    def list_nodes_without_replicas():
        # Asks the nodes, because the controller may wait for space too.
        return [node for node in cluster.get_report("status")["nodes"] if node["failed_disk_count"]]

    # Only a disk that serves its fragments has an error of the replicas as its first error.
    for node in wait_until(list_nodes_without_replicas, timeout=180):
        assert node["disks"][0]["error"] == "its replicas have stopped"
    enlarge_file_systems(disks)
    wait_until(lambda: cluster.run_command("mkdir", "-p", "/new", check=False).returncode == 0)
    assert count_logs_with(cluster, "stopping all replicas") == 0


def test_deletions_end_the_refusals_of_full_metadata_disks(cluster_on_small_disks):
    cluster, _ = cluster_on_small_disks
    run_quorumfs("cluster", "up", cluster.directory, "--mounts", 1)
    mount = cluster.directory / "mnt0"
    with pytest.raises(OSError) as error:
        for index in range(1000):
            (mount / str(index)).touch()
            os.setxattr(mount / str(index), "user.thumbnail", os.urandom(60_000))
            # The margin of these small disks must outlast the delay of a heartbeat.
            time.sleep(0.1)
    assert error.value.errno == errno.ENOSPC
    for path in mount.iterdir():
        path.unlink()
    wait_until(lambda: cluster.run_command("mkdir", "/new", check=False).returncode == 0)
