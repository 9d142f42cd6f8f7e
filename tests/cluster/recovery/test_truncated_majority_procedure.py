"""The action of docs/operations.md for the outcome `none is replaced` of `verify-replicas`."""

import pytest

from test_truncated_replicas import FILE_COUNT, erase_last_rows, wait_for_comparison


def get_partition(cluster):
    return cluster.get_report("status")["partitions"][0]


@pytest.mark.parametrize("truncated_count", [6, 8])
def test_named_source_replaces_a_truncated_majority(start_cluster, tmp_path, truncated_count):
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--partitions", 1])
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

    arguments = ["admin", "verify-replicas", "--replace", "--source"]
    assert "none is replaced" in cluster.run_command(*arguments, names[0], check=False).stdout
    cluster.run_command(*arguments, partition["leader"])
    assert wait_for_comparison(cluster).returncode == 0
    assert len(cluster.run_command("ls", "/tree").stdout.split()) == FILE_COUNT
