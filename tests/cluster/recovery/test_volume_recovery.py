"""Volumes after `admin restore` and `admin recover`."""

import pytest

from administration import check_snapshots_and_mirrors, read_file, write_file
from known_issue import KnownIssue, check_known_issue
from library_support import quorumfs
from local_cluster import wait_until
from test_recovery_inconsistencies import create_directory_in_partition, lose_changes_of_partition


def list_volume_paths(cluster):
    return [volume["path"] for volume in cluster.get_report("volume", "list")["volumes"]]


def test_restore_returns_volumes_usage_and_limits_to_the_backup(start_cluster, tmp_path):
    cluster = start_cluster(mount_count=0)
    cluster.run_command("volume", "create", "/show")
    write_file(cluster, "/show/file", 4096)
    cluster.run_command("volume", "set", "/show", "--bytes", "4K")
    expected_volumes = cluster.get_report("volume", "list")
    cluster.run_command("admin", "backup", tmp_path / "backup")
    cluster.run_command("volume", "delete", "-r", "/show")
    cluster.run_command("volume", "create", "/later")
    cluster.run_command("admin", "restore-path", tmp_path / "backup", "/show", "/later/copy")
    assert cluster.get_report("volume", "usage", "/later")["used_bytes"] == 4096

    cluster.run_command("admin", "restore", tmp_path / "backup", "--yes")
    assert cluster.get_report("volume", "list") == expected_volumes
    assert cluster.get_report("volume", "usage", "/show")["used_bytes"] == 4096
    check_snapshots_and_mirrors(cluster)
    wait_until(lambda: "quota_exceeded" in cluster.run_command(
        "put", "-", "/show/new", input="data", check=False).stderr)


def test_recovery_of_partition_0_makes_the_catalog_agree_with_the_inodes(start_cluster):
    cluster = start_cluster(node_count=27, mount_count=0, arguments=["--partitions", 2])
    for path in ["/converted", "/shows", "/shows/deleted"]:
        create_directory_in_partition(cluster, path, 1)
    create_directory_in_partition(cluster, "/converted/reverted", 0)
    cluster.run_command("volume", "create", "--existing", "/shows/deleted")

    def change_volumes():
        cluster.run_command("volume", "delete", "/shows/deleted")
        cluster.run_command("volume", "create", "--existing", "/converted")

    lose_changes_of_partition(cluster, 0, change_volumes)
    assert list_volume_paths(cluster) == ["/", "/converted"]
    (problem,) = cluster.get_report("fsck", check=False)["problems"]
    assert problem["kind"] == "volume_mismatch" and "/converted/reverted" in problem["description"]
    cluster.run_command("volume", "create", "--existing", "/converted")
    check_snapshots_and_mirrors(cluster)


@pytest.mark.parametrize("partition_id, damaged_prefix", [(0, "recovered-"), (1, "tuesday")])
def test_recovery_marks_the_snapshots_that_it_undoes(start_cluster, partition_id, damaged_prefix):
    def list_damaged_names():
        snapshots = cluster.get_report("snapshot", "list", "/")["snapshots"]
        return [snapshot["name"] for snapshot in snapshots if snapshot["is_damaged"]]

    cluster = start_cluster(node_count=27, mount_count=0, arguments=["--partitions", 2])
    create_directory_in_partition(cluster, "/shot", 1)
    contents = write_file(cluster, "/shot/frame", 4096)
    cluster.run_command("snapshot", "create", "/", "monday")
    cluster.run_command("rm", "-r", "/shot")
    lose_changes_of_partition(
        cluster, partition_id, lambda: cluster.run_command("snapshot", "create", "/", "tuesday"))

    assert cluster.get_report("fsck")["snapshot_count"] == 1
    cluster.run_command("snapshot", "create", "/", "wednesday")
    wait_until(list_damaged_names)
    (damaged_name,) = list_damaged_names()
    assert damaged_name.startswith(damaged_prefix)
    cluster.run_command("snapshot", "delete", "/", damaged_name)
    cluster.run_command("snapshot", "restore", "/", "monday", "shot", "/shot")
    assert read_file(cluster, "/shot/frame") == contents
    check_snapshots_and_mirrors(cluster)


def test_orphan_stays_in_its_volume(start_cluster):
    cluster = start_cluster(node_count=27, mount_count=0, arguments=["--partitions", 2])
    create_directory_in_partition(cluster, "/show", 1)
    cluster.run_command("volume", "create", "--existing", "/show")
    lose_changes_of_partition(
        cluster, 1, lambda: create_directory_in_partition(cluster, "/show/shot", 0))
    check_snapshots_and_mirrors(cluster)
    assert cluster.run_command("ls", "/").stdout.split() == ["show"]
    assert cluster.run_command("ls", "/show").stdout.startswith("lost+found.")


def test_snapshot_of_a_volume_that_the_catalog_lacks_is_kept(start_cluster):
    cluster = start_cluster(node_count=27, mount_count=0, arguments=["--partitions", 2])
    for path in ["/shows", "/shows/tundra"]:
        create_directory_in_partition(cluster, path, 1)

    def create_snapshot():
        cluster.run_command("volume", "create", "--existing", "/shows/tundra")
        cluster.run_command("snapshot", "create", "/shows/tundra", "nightly")

    def list_snapshots():
        return cluster.get_report("snapshot", "list", "/shows/tundra")["snapshots"]

    lose_changes_of_partition(cluster, 0, create_snapshot, options=["--skip-repair"])
    wait_until(list_snapshots)
    wait_until(lambda: cluster.run_command(
        "admin", "recover", 0, "--yes", check=False).returncode == 0)
    assert [snapshot["is_damaged"] for snapshot in list_snapshots()] == [True]
    check_snapshots_and_mirrors(cluster)


@pytest.mark.parametrize("parent_partition_id", [0, 1])
def test_lost_root_of_a_volume_with_orphans_is_created_again(start_cluster, parent_partition_id):
    """The volume's entry is lost too if its directory is in partition 1."""
    cluster = start_cluster(node_count=27, mount_count=0, arguments=["--partitions", 2])
    create_directory_in_partition(cluster, "/shows", parent_partition_id)

    def create_volume():
        create_directory_in_partition(cluster, "/shows/tundra", 1)
        cluster.run_command("volume", "create", "--existing", "/shows/tundra")
        create_directory_in_partition(cluster, "/shows/tundra/shot", 0)
        write_file(cluster, "/shows/tundra/shot/frame", 0)

    lose_changes_of_partition(cluster, 1, create_volume)
    _, volume_path = list_volume_paths(cluster)
    assert volume_path.startswith(["/shows/tundra", "/lost+found."][parent_partition_id])
    path = volume_path
    for _ in range(2):
        path += "/" + cluster.run_command("ls", path).stdout.strip()
    assert cluster.run_command("ls", path).stdout.split() == ["frame"]
    check_snapshots_and_mirrors(cluster)


@pytest.mark.parametrize("enclosing_path", ["/", "/shows/"])
def test_undone_conversion_returns_all_inodes_to_the_enclosing_volume(
        start_cluster, enclosing_path):
    cluster = start_cluster(node_count=27, mount_count=0, arguments=["--partitions", 2])
    if enclosing_path != "/":
        cluster.run_command("volume", "create", enclosing_path)
    path = f"{enclosing_path}tundra"
    create_directory_in_partition(cluster, path, 1)
    create_directory_in_partition(cluster, f"{path}/earlier", 0)
    contents = write_file(cluster, f"{path}/earlier/frame", 4096)

    def convert_directory():
        cluster.run_command("volume", "create", "--existing", path)
        create_directory_in_partition(cluster, f"{path}/orphan", 0)
        write_file(cluster, f"{path}/orphan/frame", 0)

    lose_changes_of_partition(cluster, 1, convert_directory)
    assert cluster.get_report("volume", "usage", enclosing_path)["used_bytes"] == 4096
    check_snapshots_and_mirrors(cluster)
    cluster.run_command("snapshot", "create", enclosing_path, "monday")
    cluster.run_command("snapshot", "restore", enclosing_path, "monday", ".", "/copy")
    assert read_file(cluster, "/copy/tundra/earlier/frame") == contents
    assert cluster.run_command("ls", "/copy").stdout.startswith("lost+found.")


def test_undone_conversion_changes_no_snapshot_of_the_enclosing_volume(start_cluster):
    cluster = start_cluster(node_count=27, mount_count=0, arguments=["--partitions", 2])
    for path, partition_id in [("/shows", 1), ("/shows/tundra", 1), ("/shows/tundra/shot", 0)]:
        create_directory_in_partition(cluster, path, partition_id)
    path = "/shows/tundra/shot/frame"
    cluster.run_command("put", "-", path, input="before")

    def repair_namespace():
        wait_until(lambda: cluster.run_command(
            "admin", "recover", 1, "--yes", check=False).returncode == 0)

    lose_changes_of_partition(
        cluster, 1, lambda: cluster.run_command("volume", "create", "--existing", "/shows/tundra"),
        options=["--skip-repair"])
    cluster.run_command("snapshot", "create", "/", "monday")
    with quorumfs.FileSystem(cluster.config_path).open(path, "r+b") as file:
        file.write(b"later.")
    repair_namespace()
    result = cluster.run_command("get", f"/.snapshots/monday{path}", "-", check=False)
    assert result.returncode == 1 or result.stdout == "before"
    cluster.run_command("snapshot", "delete", "/", "monday")
    repair_namespace()
    check_snapshots_and_mirrors(cluster)


def undo_conversion_with_held_snapshot(start_cluster):
    """Only the snapshot has /shows/tundra/shot/frame. Partition 0 keeps its part of the volume."""
    cluster = start_cluster(node_count=27, mount_count=0, arguments=["--partitions", 2])
    for path, partition_id in [("/shows", 1), ("/shows/tundra", 1), ("/shows/tundra/shot", 0)]:
        create_directory_in_partition(cluster, path, partition_id)
    cluster.run_command("put", "-", "/shows/tundra/shot/frame", input="before")

    def convert_directory():
        cluster.run_command("volume", "create", "--existing", "/shows/tundra")
        cluster.run_command("snapshot", "create", "/shows/tundra", "monday")
        cluster.run_command("snapshot", "hold", "/shows/tundra", "monday", "editor")
        cluster.run_command("rm", "/shows/tundra/shot/frame")

    lose_changes_of_partition(cluster, 1, convert_directory)
    cluster.run_command("backfill", "wait")
    return cluster


def test_undone_conversion_keeps_the_snapshots_of_its_volume(start_cluster):
    cluster = undo_conversion_with_held_snapshot(start_cluster)
    snapshot_path = "/shows/tundra/shot/.snapshots/monday/frame"
    assert read_file(cluster, snapshot_path) == b"before"
    assert list_volume_paths(cluster) == ["/", "/shows/tundra"]
    assert "busy" in cluster.run_command("snapshot", "create", "/", "tuesday", check=False).stderr

    cluster.run_command("volume", "create", "--existing", "/shows/tundra")
    assert read_file(cluster, snapshot_path) == b"before"
    cluster.run_command("snapshot", "release", "/shows/tundra", "monday", "editor")
    cluster.run_command("snapshot", "delete", "/shows/tundra", "monday")
    check_snapshots_and_mirrors(cluster)


def test_repair_deletes_the_snapshots_of_a_volume_without_inodes(start_cluster):
    cluster = undo_conversion_with_held_snapshot(start_cluster)
    cluster.run_command("rm", "-r", "/shows/tundra/shot")
    outputs = []

    def try_repair_namespace():
        result = cluster.run_command("admin", "recover", 1, "--yes", check=False)
        outputs.append(result.stdout + result.stderr)
        return result.returncode == 0

    wait_until(try_repair_namespace)
    assert list_volume_paths(cluster) == ["/"]
    # The new volume has the id of the undone one.
    cluster.run_command("volume", "create", "--existing", "/shows/tundra")
    assert cluster.get_report("snapshot", "list", "/shows/tundra")["snapshots"] == []
    wait_until(
        lambda: cluster.get_report("volume", "usage", "/shows/tundra")["preserved_bytes"] == 0)
    assert 'Deleting the snapshot "monday" with 1 holders' in "".join(outputs)
    check_snapshots_and_mirrors(cluster)


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="orphan-of-lost-volume")
def test_orphan_is_in_the_snapshots_of_the_root_volume_before_version_3(start_cluster):
    cluster = start_cluster(node_count=27, mount_count=0, arguments=["--partitions", 2],
                            settings={"max_feature_version": 2})
    create_directory_in_partition(cluster, "/show", 1)

    def convert_directory():
        cluster.run_command("volume", "create", "--existing", "/show")
        create_directory_in_partition(cluster, "/show/shot", 0)

    lose_changes_of_partition(cluster, 1, convert_directory)
    cluster.run_command("snapshot", "create", "/", "monday")
    kinds = [problem["kind"] for problem in cluster.get_report("fsck", check=False)["problems"]]
    assert set(kinds) <= {"dangling_snapshot_entry"}
    check_known_issue(not kinds, "the snapshot lacks the orphan's inode")


def test_directory_whose_move_is_undone_is_in_new_snapshots(start_cluster):
    cluster = start_cluster(node_count=27, mount_count=0, arguments=["--partitions", 2])
    for path, partition_id in [
            ("/incoming", 1), ("/incoming/shot", 0), ("/show", 0), ("/show/shots", 1)]:
        create_directory_in_partition(cluster, path, partition_id)
    cluster.run_command("mkdir", "/incoming/shot/layers")
    paths = ["/incoming/shot/frame", "/incoming/shot/layers/depth"]
    for path in paths:
        cluster.run_command("put", "-", path, input="data")

    def move_and_convert():
        cluster.run_command("mv", "/incoming/shot", "/show/shots/shot")
        cluster.run_command("volume", "create", "--existing", "/show")

    lose_changes_of_partition(cluster, 1, move_and_convert)
    cluster.run_command("backfill", "wait")
    cluster.run_command("volume", "create", "--existing", "/show")
    cluster.run_command("snapshot", "create", "/", "monday")
    for path in paths:
        assert read_file(cluster, "/.snapshots/monday" + path) == b"data"
    check_snapshots_and_mirrors(cluster)
