"""`status` explains the faults of a Raft group that need an operator."""

import contextlib
import re
import shutil

import pytest

from administration import assert_files_equal, is_healthy, run_node, write_tree
from local_cluster import wait_until


def start_cluster_and_list_voters(start_cluster):
    cluster = start_cluster(mount_count=0, arguments=["--partitions", 1])
    names = cluster.get_report("status")["partitions"][0]["members"]
    return cluster, [int(name.removeprefix("node.")) for name in names]


@contextlib.contextmanager
def run_nodes(cluster, indexes):
    with contextlib.ExitStack() as stack:
        for index in indexes:
            stack.enter_context(run_node(cluster.directory / "config" / f"node.{index}.toml"))
        yield


def wait_for_problem(cluster, prefix):
    return wait_until(lambda: [problem for problem in cluster.get_report("status")["problems"]
                               if problem.startswith(prefix)])[0]


def test_status_names_remedies_after_restart_with_four_lost_voters(start_cluster):
    cluster, voters = start_cluster_and_list_voters(start_cluster)
    files = write_tree(cluster, "/tree")
    cluster.run_command("backfill", "wait", "--timeout", 120)
    cluster.kill_nodes(voters[:5])
    with run_nodes(cluster, voters[4:5]):
        problem = wait_for_problem(
            cluster, "partition 0 cannot elect a leader: 5 voters run, 1 of them restarted")
        assert "only once 7 run" in problem
        assert {int(index) for index in re.findall(r"node\.(\d+)", problem)} == set(voters[:4])
        cluster.run_command(*re.search(r"`quorumfs (.*?)`", problem)[1].split())
        assert_files_equal(cluster, files)


def test_status_reports_changes_lost_to_three_rolled_back_voters(start_cluster, tmp_path):
    cluster, voters = start_cluster_and_list_voters(start_cluster)
    lagging, rolled_back, intact = voters[:4], voters[4:7], voters[7:]

    def get_directory(index):
        return cluster.directory / f"node.{index}" / "replication"

    cluster.kill_nodes(voters)
    for index in rolled_back:
        shutil.copytree(get_directory(index), tmp_path / str(index))
    cluster.start()
    cluster.run_command("backfill", "wait", "--timeout", 120)
    cluster.kill_nodes(lagging)
    for name in ["first", "second"]:
        cluster.run_command("mkdir", f"/{name}")
    cluster.kill_nodes(rolled_back + intact)
    for index in rolled_back:
        shutil.rmtree(get_directory(index))
        shutil.move(tmp_path / str(index), get_directory(index))
    with run_nodes(cluster, lagging + rolled_back):
        wait_until(lambda: cluster.get_report("status")["partitions"][0]["leader"])
        with run_nodes(cluster, intact):
            for index in intact:
                wait_for_problem(cluster, "partition 0 has lost committed changes: "
                                          f"its replica on node.{index} stopped")
        for index in intact:
            shutil.rmtree(get_directory(index))
        with run_nodes(cluster, intact):
            wait_until(lambda: is_healthy(cluster))


def test_status_reports_changes_lost_between_two_starts_from_the_same_disks(
        start_cluster, tmp_path):
    cluster, voters = start_cluster_and_list_voters(start_cluster)
    rolled_back, intact = voters[:7], voters[7:]
    directories = {index: cluster.directory / f"node.{index}/replication" for index in rolled_back}
    cluster.kill_nodes(voters)
    for index, directory in directories.items():
        shutil.copytree(directory, tmp_path / str(index))
    cluster.start()
    for name in ["first", "second"]:
        cluster.run_command("mkdir", f"/{name}")
        cluster.run_command("backfill", "wait", "--timeout", 120)
    cluster.kill_nodes(voters)
    for index, directory in directories.items():
        shutil.rmtree(directory)
        shutil.move(tmp_path / str(index), directory)
    with run_nodes(cluster, rolled_back):
        wait_until(lambda: cluster.get_report("status")["partitions"][0]["leader"])
        for index in range(8):
            cluster.run_command("mkdir", f"/{index}")
        with run_nodes(cluster, intact):
            wait_for_problem(cluster, "partition 0 has lost committed changes")
    # Either side may have stopped. The documented steps keep the state of the majority.
    for index in intact:
        shutil.rmtree(cluster.directory / f"node.{index}/replication")
    cluster.start()
    assert cluster.run_command("ls", "/").stdout.split() == [str(index) for index in range(8)]


def test_status_names_a_slow_node_that_was_replaced_as_a_voter(start_cluster):
    cluster = start_cluster(mount_count=0, arguments=["--partitions", 1],
                            settings={"controller.slow_timeout_ms": 5000})
    name = cluster.get_report("status")["partitions"][0]["members"][0]
    cluster.run_command("fault", name.removeprefix("node."), "--disk-delay-ms", 5000)
    expected = f"{name} stayed slow, and has been replaced as a voter"
    wait_until(lambda: expected in cluster.get_report("status")["problems"], timeout=120)
    members = cluster.get_report("status")["partitions"][0]["members"]
    assert name not in members and len(members) >= 9
    cluster.run_command("fault", name.removeprefix("node."), "--disk-delay-ms", 0)


@pytest.mark.parametrize("rack_count", [4, 5])
def test_status_warns_of_a_rack_that_a_restart_needs(start_cluster, rack_count):
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--racks", rack_count])
    warnings = cluster.get_report("status")["warnings"]
    assert bool(warnings) == (rack_count == 4)
    assert all(text.startswith("the cluster cannot restart without rack") for text in warnings)
