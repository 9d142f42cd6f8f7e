"""The action of docs/operations.md for the outcome `none is replaced` of `verify-replicas`."""

import pytest

from administration import check_snapshots_and_mirrors
from known_issue import KnownIssue, check_known_issue
from test_truncated_replicas import (
    FILE_COUNT, erase_last_rows, start_with_truncated_replicas, wait_for_comparison)


def get_partition(cluster):
    return cluster.get_report("status")["partitions"][0]


def start_with_truncated_leader(start_cluster, tmp_path, node_count, truncated_count):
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
    while (leader := get_partition(cluster)["leader"]) not in names:
        cluster.kill_nodes([int(leader.removeprefix("node."))])
        cluster.start()
        wait_for_comparison(cluster)
    assert "none is replaced" in wait_for_comparison(cluster).stdout
    return cluster, names, partition["leader"]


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


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="a new member copies a truncated leader")
def test_drains_replace_a_truncated_majority(start_cluster, tmp_path):
    cluster, names, _ = start_with_truncated_leader(start_cluster, tmp_path, 20, 6)
    while names:
        leader = get_partition(cluster)["leader"]
        name = leader if leader in names else names[0]
        names.remove(name)
        cluster.run_command("admin", "drain", name, "--timeout", 60)
    result = wait_for_comparison(cluster)
    entry_count = len(cluster.run_command("ls", "/tree").stdout.split())
    check_known_issue(result.returncode == 0 and entry_count == FILE_COUNT,
                      f"/tree has {entry_count} of {FILE_COUNT} entries: {result.stdout}")
