"""A mirror to a second cluster, after `admin recover` has lost changes in that cluster."""

from administration import check_snapshots_and_mirrors, read_file, write_file
from mount_support import write_at_offset
from test_recovery_inconsistencies import create_directory_in_partition, lose_changes_of_partition

PARTITION_ID_MODULUS = 4096


def get_partition_id(cluster, path):
    return cluster.get_report("stat", path)["inode"] % PARTITION_ID_MODULUS


def test_successful_run_updates_a_recovered_target(start_cluster):
    source = start_cluster(node_count=14, mount_count=1, arguments=["--partitions", 1])
    # The two partitions and the controller have no node in common.
    target = start_cluster(node_count=27, mount_count=0, arguments=["--partitions", 2])
    source.run_command("volume", "create", "/show")
    target.run_command("volume", "create", "/show")
    paths = [f"/show/{index}/frame" for index in range(16)]
    for path in paths:
        source.run_command("mkdir", path.removesuffix("/frame"))
        write_file(source, path, 1000)

    def run_mirror():
        source.run_command("mirror", "/show", "--name", "offsite", "--to-config",
                           target.config_path, "--to-volume", "/show")

    run_mirror()
    for path in paths:
        write_at_offset(source.mounts[0] / path.lstrip("/"), 0, b"second version")
    partition_id = 1 - get_partition_id(target, "/show/.quorumfs-mirror")
    lose_changes_of_partition(target, partition_id, run_mirror)
    run_mirror()
    assert [path for path in paths if not read_file(target, path).startswith(b"second")] == []
    check_snapshots_and_mirrors(target)


def test_run_replaces_the_entries_whose_inodes_the_target_has_lost(start_cluster):
    source = start_cluster(node_count=14, mount_count=0, arguments=["--partitions", 1])
    target = start_cluster(node_count=27, mount_count=0, arguments=["--partitions", 2])
    source.run_command("volume", "create", "/show")
    create_directory_in_partition(target, "/show", 0)
    target.run_command("volume", "create", "--existing", "/show")
    create_directory_in_partition(target, "/show/.quorumfs-mirror", 0)
    arguments = ["mirror", "/show", "--name", "offsite", "--to-config", target.config_path,
                 "--to-volume", "/show"]
    source.run_command(*arguments)
    source.run_command("mkdir", "/show/shot")
    contents = write_file(source, "/show/shot/frame", 1000)
    lose_changes_of_partition(
        target, 1, lambda: create_directory_in_partition(target, "/show/shot", 1))
    problems = target.get_report("fsck", check=False)["problems"]
    assert [problem["kind"] for problem in problems] == ["dangling_entry"]
    source.run_command(*arguments)
    assert read_file(target, "/show/shot/frame") == contents
    check_snapshots_and_mirrors(target)
