"""The action of docs/operations.md for the outcome `none is replaced` of `verify-replicas`."""

import re

import pytest

from administration import check_snapshots_and_mirrors
from library_support import quorumfs
from local_cluster import wait_until
from test_truncated_replicas import (
    FILE_COUNT, erase_last_rows, start_with_truncated_replicas, wait_for_comparison)


def get_partition(cluster):
    return cluster.get_report("status")["partitions"][0]


def start_with_truncated_followers(start_cluster, tmp_path, node_count, truncated_count):
    """Returns the cluster, the names of the truncated replicas' nodes, and that of another."""
    cluster = start_cluster(node_count=node_count, mount_count=0, arguments=["--partitions", 1])
    (tmp_path / "tree").mkdir()
    for index in range(FILE_COUNT):
        (tmp_path / f"tree/frame-{index}").write_text(str(index))
    cluster.run_command("put", "-r", tmp_path / "tree", "/tree")
    # A restore moves the rows from the journals to the stores.
    cluster.run_command("admin", "backup", tmp_path / "initial")
    cluster.run_command("admin", "restore", tmp_path / "initial", "--yes")
    wait_for_comparison(cluster)
    partition = get_partition(cluster)
    names = [name for name in partition["members"] if name != partition["leader"]]
    names = names[:truncated_count]
    for name in names:
        cluster.kill_nodes([int(name.removeprefix("node."))])
        erase_last_rows(cluster.directory / name / "replication/store", b"D", 10)
        cluster.start()
        wait_for_comparison(cluster)
    return cluster, names, partition["leader"]


def move_leadership(cluster, names):
    while (leader := get_partition(cluster)["leader"]) not in names:
        cluster.kill_nodes([int(leader.removeprefix("node."))])
        cluster.start()
        wait_for_comparison(cluster)


def start_with_truncated_leader(*arguments):
    cluster, names, complete_name = start_with_truncated_followers(*arguments)
    move_leadership(cluster, names)
    assert "none is replaced" in wait_for_comparison(cluster).stdout
    return cluster, names, complete_name


@pytest.mark.parametrize("truncated_count", [6, 8])
def test_named_source_replaces_a_truncated_majority(start_cluster, tmp_path, truncated_count):
    cluster, names, source = start_with_truncated_leader(
        start_cluster, tmp_path, 14, truncated_count)
    arguments = ["admin", "verify-replicas", "--replace", "--source"]
    assert "none is replaced" in cluster.run_command(*arguments, names[0], check=False).stdout
    cluster.run_command(*arguments, source)
    assert wait_for_comparison(cluster).returncode == 0
    assert len(cluster.run_command("ls", "/tree").stdout.split()) == FILE_COUNT
    check_snapshots_and_mirrors(cluster)


def test_named_source_is_never_replaced(start_cluster, tmp_path):
    """A truncated majority can have more records, because it misses later deletions."""
    cluster, names = start_with_truncated_replicas(start_cluster, tmp_path, 1, b"D")
    wait_for_comparison(cluster)
    result = cluster.run_command("admin", "verify-replicas", "--replace", "--source", names[0],
                                 check=False)
    assert result.returncode == 1 and "none is replaced" in result.stdout
    assert f"{names[0]} differs" in wait_for_comparison(cluster).stdout


def test_drains_keep_the_complete_replicas(start_cluster, tmp_path):
    cluster, names, _ = start_with_truncated_leader(start_cluster, tmp_path, 20, 6)
    for name in set(get_partition(cluster)["members"]) - set(names):
        cluster.run_command("admin", "drain", name, "--timeout", 60)
    output = wait_for_comparison(cluster).stdout
    complete_names = re.findall(r"partition 0: (\S+) differs", output)
    assert len(complete_names) == 3, output
    cluster.run_command("admin", "verify-replicas", "--replace", "--source", complete_names[0])
    assert len(cluster.run_command("ls", "/tree").stdout.split()) == FILE_COUNT


def test_majority_that_has_missed_deletions_replaces_no_complete_replica(start_cluster, tmp_path):
    def find_larger_majority():
        output = wait_for_comparison(cluster).stdout
        counts = re.search(rf"{source} differs: (\d+) records .* expected (\d+)", output)
        return int(counts[1]) < int(counts[2])

    cluster, names, source = start_with_truncated_followers(start_cluster, tmp_path, 14, 6)
    move_leadership(cluster, set(get_partition(cluster)["members"]) - set(names))
    deleted_names = sorted(f"frame-{index}" for index in range(FILE_COUNT))[-10:]
    # Unlike `rm`, this sends no lookup, which a truncated follower could answer.
    client = quorumfs.FileSystem(cluster.config_path)
    for name in deleted_names:
        client.unlink(f"/tree/{name}")
    wait_until(find_larger_majority)
    result = cluster.run_command("admin", "verify-replicas", "--replace", check=False)
    assert result.returncode == 1 and "none is replaced" in result.stdout
    cluster.run_command("admin", "verify-replicas", "--replace", "--source", source)
    assert len(cluster.run_command("ls", "/tree").stdout.split()) == FILE_COUNT - 10
    cluster.run_command("fsck")
