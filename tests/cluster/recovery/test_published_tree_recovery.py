"""A published tree after a recovery that has lost one of its directories."""

from administration import check_snapshots_and_mirrors
from test_recovery_inconsistencies import (  # noqa: F401
    cluster, create_directory_in_partition, create_directory_in_partition_1,
    lose_changes_of_partition_1,
)


def test_published_tree_with_a_lost_directory_can_be_unpublished(cluster):  # noqa: F811
    def publish_tree():
        create_directory_in_partition_1(cluster, "/tool/lib")
        cluster.run_command("publish", "--yes", "/tool")

    create_directory_in_partition(cluster, "/tool", 0)
    lose_changes_of_partition_1(cluster, publish_tree)
    problems = cluster.get_report("fsck", check=False)["problems"]
    assert [problem["kind"] for problem in problems] == ["dangling_entry"]
    cluster.run_command("unpublish", "/tool")
    cluster.run_command("fsck")
    assert cluster.run_command("ls", "/").stdout.split() == []
    check_snapshots_and_mirrors(cluster)
