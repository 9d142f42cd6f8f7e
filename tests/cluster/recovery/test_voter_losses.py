"""Three or four lost voters, together with restarts."""

import shutil
import time

import pytest

from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
from test_group_diagnosis import run_nodes, start_cluster_and_list_voters


def list_root(cluster):
    """Return None if the listing fails."""
    result = cluster.run_command("ls", "/", check=False)
    return result.stdout.split() if result.returncode == 0 else None


def copy_node_directories(indexes, source, target):
    for index in indexes:
        shutil.rmtree(target / f"node.{index}", ignore_errors=True)
        shutil.copytree(source / f"node.{index}", target / f"node.{index}")


def change_root_without_four_voters(start_cluster, copy_directory):
    """Return the cluster, its voters, those four, and three with a copy from before the change."""
    cluster, voters = start_cluster_and_list_voters(start_cluster)
    stopped, copied = voters[:4], voters[4:7]
    cluster.run_command("mkdir", "/old")
    cluster.kill_nodes(copied)
    copy_node_directories(copied, cluster.directory, copy_directory)
    cluster.start()
    cluster.run_command("backfill", "wait", "--timeout", 120)
    cluster.kill_nodes(stopped)
    cluster.run_command("mv", "/old", "/new")
    return cluster, voters, stopped, copied


def test_replaced_voters_do_not_revive_their_membership(start_cluster, tmp_path):
    cluster, _, replaced, rolled_back = change_root_without_four_voters(start_cluster, tmp_path)
    cluster.run_command("backfill", "wait", "--timeout", 120)
    intact = set(range(cluster.node_count)) - {*replaced, *rolled_back}
    cluster.kill_nodes([*intact, *rolled_back])
    copy_node_directories(rolled_back, tmp_path, cluster.directory)
    with run_nodes(cluster, replaced + rolled_back):
        # Long enough for an election among these seven.
        time.sleep(4)
        with run_nodes(cluster, intact):
            assert wait_until(lambda: list_root(cluster)) == ["new"]


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="a restart polls only 6 other voters")
def test_change_survives_three_rolled_back_voters(start_cluster, tmp_path):
    cluster, voters, lagging, rolled_back = change_root_without_four_voters(start_cluster, tmp_path)
    cluster.kill_nodes(voters[4:])
    copy_node_directories(rolled_back, tmp_path, cluster.directory)
    with run_nodes(cluster, lagging + rolled_back):
        check_known_issue(list_root(cluster) != ["old"], "an acknowledged rename was undone")


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="a restart needs 7 of the 9 voters")
def test_partition_survives_a_restart_with_four_lost_voters(start_cluster):
    cluster, voters = start_cluster_and_list_voters(start_cluster)
    cluster.run_command("mkdir", "/directory")
    cluster.run_command("backfill", "wait", "--timeout", 120)
    cluster.kill_nodes(voters[:5])
    with run_nodes(cluster, voters[4:5]):
        check_known_issue(list_root(cluster) == ["directory"], "the partition has no leader")
