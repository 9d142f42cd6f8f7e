"""Published trees across restores and recoveries."""

import signal
import subprocess

from administration import check_snapshots_and_mirrors
from library_support import quorumfs
from local_cluster import BINARY, wait_until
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


def test_publication_across_a_restore_fails(start_cluster, tmp_path):
    # The request in progress must outlast the pause of the publication.
    small_cluster = start_cluster(node_count=14, mount_count=0,
                                  settings={"client.operation_timeout_ms": 60_000})
    client = quorumfs.FileSystem(small_cluster.config_path)
    client.makedirs("/tool" + "/d" * 40)
    small_cluster.run_command("admin", "backup", tmp_path / "backup")
    for index in range(small_cluster.node_count):
        small_cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 100)
    command = [BINARY, "publish", "--yes", "/tool", "--config", small_cluster.config_path]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as publication:
        try:
            wait_until(lambda: client.is_published("/tool/d"))
            publication.send_signal(signal.SIGSTOP)
            for index in range(small_cluster.node_count):
                small_cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 0)
            small_cluster.run_command("admin", "restore", tmp_path / "backup", "--yes")
        finally:
            publication.send_signal(signal.SIGCONT)
        error_text = publication.communicate()[1]
    assert publication.returncode == 1, error_text
    # The restore has discarded the result of a request that the publication has to repeat.
    is_outcome_unknown = "outcome_unknown" in error_text and "session_expired" in error_text
    assert "was restored or recovered" in error_text or is_outcome_unknown, error_text
    small_cluster.run_command("publish", "--yes", "/tool")
    check_snapshots_and_mirrors(small_cluster)
