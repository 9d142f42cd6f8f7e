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


def test_file_of_a_half_undone_rename_survives_the_removal_of_its_old_name(cluster):
    create_directory_in_partition_1(cluster, "/shot")
    contents = {"local": write_file(cluster, "/shot/local", 5000),
                "remote": write_file(cluster, "/remote", 5000)}
    # Its inode stays in partition 0.
    cluster.run_command("mv", "/remote", "/shot/remote")

    def rename_files():
        for name in contents:
            cluster.run_command("mv", f"/shot/{name}", f"/{name}")

    lose_changes_of_partition_1(cluster, rename_files)
    for name in contents:
        cluster.run_command("rm", f"/shot/{name}")
        assert read_file(cluster, f"/{name}") == contents[name]
    cluster.run_command("fsck")


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="a recovery gives no orphan a name")
def test_file_keeps_a_name_if_a_recovery_undoes_its_new_name(cluster):
    create_directory_in_partition_1(cluster, "/shot")
    write_file(cluster, "/frame", 5000)
    lose_changes_of_partition_1(cluster, lambda: cluster.run_command("mv", "/frame", "/shot/frame"))
    listings = [cluster.run_command("ls", path).stdout.split() for path in ["/", "/shot"]]
    check_known_issue(any("frame" in names for names in listings), "the file has neither name")


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="a recovery removes no surplus name")
def test_directory_of_a_half_undone_rename_has_one_name(cluster):
    create_directory_in_partition_1(cluster, "/shot")
    cluster.run_command("mkdir", "/shot/take")
    lose_changes_of_partition_1(cluster, lambda: cluster.run_command("mv", "/shot/take", "/take"))
    listings = [cluster.run_command("ls", path).stdout.split() for path in ["/", "/shot"]]
    check_known_issue(sum("take" in names for names in listings) == 1, f"listings={listings}")


def test_backup_of_a_returned_file_is_refused_until_a_reclamation(start_cluster, tmp_path):
    # Only `gc run` marks segments.
    cluster = start_cluster(node_count=27, mount_count=0, arguments=["--partitions", 2],
                            settings={"maintenance.reclamation": False})
    create_directory_in_partition_1(cluster, "/shot")

    def try_write_segment_of_partition_0():
        write_file(cluster, "/shot/frame", 5000)
        return cluster.get_report("inspect", "/shot/frame")["segments"][0]["owner_partition"] == 0

    def remove_file():
        cluster.run_command("rm", "/shot/frame")
        cluster.run_command("gc", "run")

    wait_until(try_write_segment_of_partition_0)
    cluster.run_command("admin", "backup", tmp_path / "first")
    lose_changes_of_partition_1(cluster, remove_file)
    result = cluster.run_command("admin", "backup", tmp_path / "second", check=False)
    assert result.returncode != 0 and "gc run" in result.stderr, result.stderr
    assert not (tmp_path / "second").exists()
    cluster.run_command("gc", "run")
    cluster.run_command("admin", "backup", tmp_path / "second")
