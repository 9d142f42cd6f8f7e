"""Members that return with the state of an interrupted or earlier lineage replace nothing."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest

from administration import assert_files_equal, check_snapshots_and_mirrors, run_node, write_file
from local_cluster import BINARY, run_quorumfs, wait_until
from test_recovery_faults import list_member_indexes


def make_fast_clock_environment():
    library_path = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if library_path is None:
        pytest.skip("libfaketime is not installed")
    return os.environ | {"LD_PRELOAD": str(library_path), "FAKETIME": "+3600", "NO_FAKE_STAT": "1",
                         "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}


def test_restore_that_was_interrupted_under_fast_clocks_undoes_no_later_change(
        start_cluster, tmp_path):
    environment = make_fast_clock_environment()
    cluster = start_cluster(node_count=18, mount_count=0, arguments=["--partitions", 1])
    write_file(cluster, "/scratch")
    cluster.run_command("admin", "backup", tmp_path / "backup")
    target_index, *other_indexes = list_member_indexes(
        cluster.get_report("status")["partitions"][0])
    restore_arguments = ["admin", "restore", tmp_path / "backup", "--yes"]

    # The target, the controller and the command are an hour ahead. No other member gets the import.
    cluster.stop()
    run_quorumfs("cluster", "up", cluster.directory, *cluster.up_arguments, env=environment)
    cluster.kill_nodes(other_indexes)
    with subprocess.Popen([BINARY, *restore_arguments, "--config", cluster.config_path],
                          env=environment) as first_restore:
        try:
            wait_until(lambda: "group_id=0: the leader" in cluster.read_log(target_index).partition(
                "replacing the state with imported records")[2])
        finally:
            first_restore.kill()
    cluster.kill_nodes([target_index])
    cluster.stop()

    with contextlib.ExitStack() as stack:
        for index in set(range(18)) - {target_index}:
            stack.enter_context(run_node(cluster.directory / f"config/node.{index}.toml"))
        wait_until(lambda: cluster.run_command(*restore_arguments, check=False).returncode == 0)
        files = {"/frame": write_file(cluster, "/frame")}
        cluster.run_command("rm", "/scratch")
        stack.enter_context(run_node(cluster.directory / f"config/node.{target_index}.toml"))

        def has_target_rejoined():
            (partition,) = cluster.get_report("status")["partitions"]
            assert target_index in list_member_indexes(partition)
            return partition["healthy_voter_count"] == 9

        wait_until(has_target_rejoined)
        assert cluster.run_command("ls", "/").stdout.split() == ["frame"]
        assert_files_equal(cluster, files)
        check_snapshots_and_mirrors(cluster)
