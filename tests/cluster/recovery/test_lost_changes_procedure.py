"""The procedure "A group has lost committed changes" of docs/operations.md."""

import functools
import shutil
import tomllib

from administration import (
    check_snapshots_and_mirrors, read_file, start_cluster_with_metadata_nodes, write_file,
    write_tree)
from local_cluster import wait_until
from test_group_diagnosis import run_nodes, wait_for_problem
from test_recovery_inconsistencies import create_directory_in_partition


def start_cluster_with_partitions(start_cluster, node_count, partition_count):
    start = functools.partial(start_cluster, arguments=["--partitions", partition_count])
    return start_cluster_with_metadata_nodes(start, node_count, dead_timeout_ms=300_000)


def get_group(cluster, group_id):
    status = cluster.get_report("status")
    return status["controller"] if group_id == "controller" else status["partitions"][group_id]


def start_cluster_with_disjoint_groups(start_cluster):
    cluster = start_cluster(node_count=18, mount_count=0, arguments=["--partitions", 1],
                            settings={"controller.dead_timeout_ms": 300_000})
    controller_names = set(get_group(cluster, "controller")["members"])
    assert controller_names.isdisjoint(get_group(cluster, 0)["members"])
    return cluster


def lose_changes(cluster, group_id, make_changes, tmp_path):
    """Returns the indexes of the voters, which are stopped as after step 2 of the procedure."""
    names = get_group(cluster, group_id)["members"]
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
        wait_until(lambda: get_group(cluster, group_id)["leader"])
        with run_nodes(cluster, intact):
            group_name = group_id if group_id == "controller" else f"partition {group_id}"
            wait_for_problem(cluster, f"{group_name} has lost committed changes")
    for index in intact:
        shutil.rmtree(directories[index])
    return voters


def lose_changes_and_run_procedure(cluster, partition_id, make_changes, tmp_path):
    lose_changes(cluster, partition_id, make_changes, tmp_path)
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


def test_controller_continues_from_the_map_of_the_nodes(start_cluster, tmp_path):
    cluster = start_cluster_with_disjoint_groups(start_cluster)

    def create_credentials():
        for index in range(20):
            cluster.run_command("credential", "create", f"lost{index}", tmp_path / f"{index}.key")

    voters = lose_changes(cluster, "controller", create_credentials, tmp_path)
    # `cluster up` would wait for a map in which all nodes are up.
    with run_nodes(cluster, voters):
        wait_until(lambda: get_group(cluster, "controller")["leader"] and all(
            node["is_responding"] for node in cluster.get_report("status")["nodes"]))
        cluster.run_command("admin", "recover", "controller", "--yes", "--lost-changes")
    cluster.start()
    config_path = tmp_path / "guest.toml"
    seeds = tomllib.loads(cluster.config_path.read_text())["seeds"]
    config_path.write_text(f"key_file = '{tmp_path}/0.key'\nseeds = {seeds}\n")
    cluster.run_command("mkdir", "/before", "--config", config_path)
    cluster.run_command("credential", "revoke", "lost0")
    result = cluster.run_command("mkdir", "/after", "--config", config_path, check=False)
    assert result.returncode == 1 and "revoked" in result.stderr
    cluster.run_command("admin", "backup", tmp_path / "backup")
    cluster.run_command("admin", "restore", tmp_path / "backup", "--yes")


def test_backup_whose_data_was_swept_is_refused(start_cluster, tmp_path):
    cluster = start_cluster_with_disjoint_groups(start_cluster)
    contents = write_file(cluster, "/old")
    cluster.run_command("admin", "backup", tmp_path / "intact")

    def write_file_and_backup():
        write_file(cluster, "/lost")
        cluster.run_command("admin", "backup", tmp_path / "swept")

    lose_changes(cluster, 0, write_file_and_backup, tmp_path)
    cluster.start()
    # The sweep deletes only segments that precede the newest one.
    cluster.run_command("gc", "run")
    write_file(cluster, "/later")
    cluster.run_command("gc", "run")
    cluster.run_command("admin", "recover", 0, "--yes", "--lost-changes")
    result = cluster.run_command("admin", "restore", tmp_path / "swept", "--yes", check=False)
    assert result.returncode == 1 and "were reclaimed" in result.stderr
    cluster.run_command("admin", "restore", tmp_path / "intact", "--yes")
    assert read_file(cluster, "/old") == contents
