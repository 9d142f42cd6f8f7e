"""A storage node keeps its cluster map on whichever disk is the first."""

from administration import read_file, start_cluster_with_metadata_nodes, write_file
from local_cluster import wait_until
from test_group_diagnosis import run_nodes


def test_cold_start_succeeds_after_each_storage_node_got_another_first_disk(start_cluster):
    cluster = start_cluster_with_metadata_nodes(start_cluster, dead_timeout_ms=3_600_000)
    contents = write_file(cluster, "/file", 3 << 20)
    cluster.run_command("backfill", "wait")
    cluster.stop()
    for index in range(14):
        (cluster.directory / f"disk.{index}").mkdir()
        path = cluster.directory / f"config/node.{index}.toml"
        path.write_text(path.read_text().replace(
            "directories = [", f"directories = ['../disk.{index}',"))
    with run_nodes(cluster, range(cluster.node_count)):
        wait_until(lambda: cluster.run_command(
            "backfill", "wait", "--timeout", 10, check=False).returncode == 0)
        assert read_file(cluster, "/file") == contents
