"""`admin recover` from lagging members undoes one partition's half of a transaction."""

import pytest

from administration import read_file, write_file
from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
from test_group_diagnosis import run_nodes
from test_recovery_faults import list_member_indexes


@pytest.fixture
def cluster(start_cluster):
    """Its two partitions and its controller have no node in common."""
    return start_cluster(node_count=27, mount_count=0, arguments=["--partitions", 2])


def create_directory_in_partition_1(cluster, path):
    def try_create_directory():
        cluster.run_command("mkdir", path)
        if cluster.get_report("stat", path)["inode"] % 4096 == 1:
            return True
        cluster.run_command("rm", "-r", path)

    wait_until(try_create_directory)


def lose_changes_of_partition_1(cluster, apply_changes):
    member_indexes = list_member_indexes(cluster.get_report("status")["partitions"][1])
    cluster.run_command("backfill", "wait")
    cluster.kill_nodes(member_indexes[:4])
    apply_changes()
    cluster.kill_nodes(member_indexes[4:])
    with run_nodes(cluster, member_indexes[:4]):
        wait_until(lambda: cluster.run_command(
            "admin", "recover", 1, "--yes", check=False).returncode == 0)
    cluster.start()


def test_entries_of_lost_inodes_can_be_removed(cluster):
    def create_directories():
        for path in ["/removed", "/replaced"]:
            create_directory_in_partition_1(cluster, path)

    lose_changes_of_partition_1(cluster, create_directories)
    problems = cluster.get_report("fsck", check=False)["problems"]
    assert [problem["kind"] for problem in problems] == ["dangling_entry"] * 2
    cluster.run_command("rm", "-r", "/removed", "/replaced")
    cluster.run_command("mkdir", "/replaced")
    cluster.run_command("fsck")
    assert cluster.run_command("ls", "/").stdout.split() == ["replaced"]


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="a recovery corrects no link count")
def test_file_of_a_half_undone_rename_survives_the_removal_of_its_old_name(cluster):
    create_directory_in_partition_1(cluster, "/shot")
    contents = write_file(cluster, "/shot/frame", 5000)
    lose_changes_of_partition_1(cluster, lambda: cluster.run_command("mv", "/shot/frame", "/frame"))
    assert read_file(cluster, "/frame") == contents
    cluster.run_command("rm", "-f", "/shot/frame")
    check_known_issue(cluster.run_command("stat", "/frame", check=False).returncode == 0,
                      "the removal of /shot/frame has deleted /frame")
