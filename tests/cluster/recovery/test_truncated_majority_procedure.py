"""The action of docs/operations.md for the outcome `none is replaced` of `verify-replicas`."""

import pytest

from known_issue import KnownIssue, check_known_issue
from test_truncated_replicas import FILE_COUNT, erase_last_rows, wait_for_comparison

TRUNCATED_REPLICA_COUNT = 6


def get_partition(cluster):
    return cluster.get_report("status")["partitions"][0]


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="a new member copies a truncated leader")
def test_drains_replace_a_truncated_majority(start_cluster, tmp_path):
    cluster = start_cluster(node_count=20, mount_count=0, arguments=["--partitions", 1])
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
    names = names[:TRUNCATED_REPLICA_COUNT]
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

    while names:
        leader = get_partition(cluster)["leader"]
        name = leader if leader in names else names[0]
        names.remove(name)
        cluster.run_command("admin", "drain", name, "--timeout", 60)
    result = wait_for_comparison(cluster)
    entry_count = len(cluster.run_command("ls", "/tree").stdout.split())
    check_known_issue(result.returncode == 0 and entry_count == FILE_COUNT,
                      f"/tree has {entry_count} of {FILE_COUNT} entries: {result.stdout}")
