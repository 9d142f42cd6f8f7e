"""The procedure "A group has lost committed changes" of docs/operations.md."""

import functools
import shutil

from administration import (
    check_snapshots_and_mirrors, read_file, start_cluster_with_metadata_nodes, write_file,
    write_tree)
from local_cluster import wait_until
from test_group_diagnosis import run_nodes, wait_for_problem
from test_recovery_inconsistencies import create_directory_in_partition


def start_cluster_with_partitions(start_cluster, node_count, partition_count):
    start = functools.partial(start_cluster, arguments=["--partitions", partition_count])
    return start_cluster_with_metadata_nodes(start, node_count, dead_timeout_ms=300_000)


def lose_changes_and_run_procedure(cluster, partition_id, make_changes, tmp_path):
    names = cluster.get_report("status")["partitions"][partition_id]["members"]
    voters = [int(name.removeprefix("node.")) for name in names]
    lagging, copied, intact = voters[:4], voters[4:7], voters[7:]
    directories = {index: cluster.directory / f"node.{index}/replication" for index in voters}
    cluster.kill_nodes(copied)
    for index in copied:
        shutil.copytree(directories[index], tmp_path / str(index))
    cluster.start()
    cluster.run_command("backfill", "wait", "--timeout", 120)
    cluster.kill_nodes(lagging)
    make_changes()
    cluster.kill_nodes(copied + intact)
    for index in copied:
        shutil.rmtree(directories[index])
        shutil.move(tmp_path / str(index), directories[index])
    with run_nodes(cluster, lagging + copied):
        wait_until(lambda: cluster.get_report("status")["partitions"][partition_id]["leader"])
        with run_nodes(cluster, intact):
            wait_for_problem(cluster, f"partition {partition_id} has lost committed changes")
    for index in intact:
        shutil.rmtree(directories[index])
    cluster.start()
    cluster.run_command("admin", "recover", partition_id, "--yes", "--lost-changes")
    cluster.run_command("backfill", "wait", "--timeout", 120)


def test_files_written_after_the_procedure_are_intact(start_cluster, tmp_path):
    cluster = start_cluster_with_partitions(start_cluster, 23, 1)
    write_file(cluster, "/old")
    lose_changes_and_run_procedure(
        cluster, 0, lambda: write_tree(cluster, "/lost", 40), tmp_path)
    cluster.run_command("fsck")
    files = write_tree(cluster, "/new", 40)
    wrong_paths = [path for path in files if read_file(cluster, path) != files[path]]
    assert not wrong_paths
    check_snapshots_and_mirrors(cluster)


def test_old_name_does_not_refer_to_a_new_file(start_cluster, tmp_path):
    # With 18 metadata nodes, the two partitions have different voters.
    cluster = start_cluster_with_partitions(start_cluster, 32, 2)
    create_directory_in_partition(cluster, "/shot", 1)

    def create_and_move_file():
        write_file(cluster, "/shot/old", 0)
        cluster.run_command("mv", "/shot/old", "/old")

    lose_changes_and_run_procedure(cluster, 1, create_and_move_file, tmp_path)
    contents = write_file(cluster, "/shot/new")
    result = cluster.run_command("get", "/old", tmp_path / "old", check=False)
    assert result.returncode != 0 or (tmp_path / "old").read_bytes() != contents
    # The entry of the lost inode remains.
    cluster.run_command("rm", "-r", "/old")
    check_snapshots_and_mirrors(cluster)
