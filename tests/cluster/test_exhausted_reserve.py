"""A cluster whose nodes have no space at all, as the merging of 0.6.0 could leave it."""

import contextlib
import os
import subprocess
import time

import pytest

from administration import check_snapshots_and_mirrors, find_node, run_node
from local_cluster import wait_until

NODE_COUNT = 14
CAPACITY_BYTES = 1 << 30
EXTENT_REMOVAL_SECONDS = 12


def count_allocated_bytes(cluster):
    return sum(path.stat().st_blocks * 512
               for path in cluster.directory.glob("node.*/**/fragments/*/*"))


@contextlib.contextmanager
def run_full_cluster(start_cluster, are_files_packed=False):
    """Yields the cluster, and the contents of its files by path, after a third is deleted.

    With `are_files_packed`, the files are small, and compaction has put them into common stripes.
    `cluster.node_processes` has the process of each node by its name.
    """
    cluster = start_cluster(node_count=NODE_COUNT, settings={
        "storage.capacity_bytes": CAPACITY_BYTES, "maintenance.compaction": False})
    file_count, file_bytes = (200, 50_000) if are_files_packed else (30, 700_000)
    contents = {cluster.mounts[0] / str(index): os.urandom(file_bytes)
                for index in range(file_count)}
    for path, data in contents.items():
        path.write_bytes(data)
    if are_files_packed:
        for path in list(contents)[::5]:
            cluster.run_command("rm", f"/{path.name}")
            del contents[path]
    cluster.run_command("backfill", "wait")
    # Seals the segments.
    cluster.run_command("gc", "run")
    used_bytes = find_node(cluster, "node.0")["used_bytes"]
    cluster.kill_nodes(range(NODE_COUNT))
    cluster.node_processes = {}
    with contextlib.ExitStack() as stack:
        for path in cluster.directory.glob("config/node.*.toml"):
            path.write_text(path.read_text().replace(
                f"capacity_bytes = {CAPACITY_BYTES}", f"capacity_bytes = {used_bytes}"))
            cluster.node_processes[path.stem] = stack.enter_context(run_node(path))
        wait_until(lambda: cluster.run_command("backfill", "wait", check=False).returncode == 0)
        wait_until(lambda: all(node["is_full"] for node in cluster.get_report("status")["nodes"]))
        for path in list(contents)[::3]:
            cluster.run_command("rm", f"/{path.name}")
            del contents[path]
        yield cluster, contents


@pytest.mark.parametrize("are_files_packed", [False, True], ids=["large", "packed"])
def test_deleted_data_is_freed_without_space_for_compaction(start_cluster, are_files_packed):
    with run_full_cluster(start_cluster, are_files_packed) as (cluster, contents):
        cluster.run_command("gc", "run")
        stored_bytes = 1.4 * sum(map(len, contents.values()))
        assert count_allocated_bytes(cluster) < 1.15 * stored_bytes
        wait_until(lambda: cluster.get_report("status")["capacity"]["writable_bytes"] > 0)
        cluster.run_command("fsck")
        for path, data in contents.items():
            assert path.read_bytes() == data


def test_garbage_counts_as_used_on_a_file_system_without_holes(start_cluster):
    with run_full_cluster(start_cluster) as (cluster, contents):
        used_bytes = find_node(cluster, "node.0")["used_bytes"]
        command = ["strace", "-f", "-o", "/dev/null", "--inject=fallocate:error=EOPNOTSUPP",
                   "-p", str(cluster.node_processes["node.0"].pid)]
        for path in cluster.directory.glob("node.0/**/fragments/*/*"):
            command.append(f"--trace-path={path}")
        with subprocess.Popen(command, stderr=subprocess.PIPE) as strace:
            try:
                assert b"attached" in strace.stderr.readline()
                cluster.run_command("gc", "run", check=False)
                wait_until(lambda: find_node(cluster, "node.1")["used_bytes"] < 0.8 * used_bytes)
                cluster.run_command("backfill", "wait")
                assert find_node(cluster, "node.0")["used_bytes"] > 0.95 * used_bytes
            finally:
                strace.terminate()
        for path, data in contents.items():
            assert path.read_bytes() == data


def test_restored_seal_of_freed_blocks_is_no_loss_of_a_later_backup(start_cluster, tmp_path):
    with run_full_cluster(start_cluster) as (cluster, _):
        time.sleep(EXTENT_REMOVAL_SECONDS)
        cluster.run_command("admin", "backup", tmp_path / "sealed")
        cluster.run_command("admin", "backup", "--release-all")
        cluster.run_command("gc", "run")
        cluster.run_command("admin", "restore", tmp_path / "sealed", "--yes", "--allow-expired")
        cluster.run_command("backfill", "wait")
        cluster.run_command("admin", "backup", tmp_path / "later")
        cluster.run_command("backfill", "wait", "--timeout", 40)
        check_snapshots_and_mirrors(cluster)
