"""Which data a backup retains, how `status` reports it, and the release of one backup."""

import os

import pytest

from administration import check_snapshots_and_mirrors, read_file, write_file
from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until

FILE_BYTES = 10 << 20
RAW_FILE_BYTES = FILE_BYTES * 14 // 10


def to_file_count(raw_bytes):
    return round(raw_bytes / RAW_FILE_BYTES)


def reclaim_until_file_count(cluster, expected_count):
    cluster.run_command("gc", "run")
    wait_until(lambda: expected_count == to_file_count(
        cluster.get_report("status")["capacity"]["used_bytes"]))


def restore_and_check(cluster, backup_path, expected_files):
    cluster.run_command("admin", "restore", backup_path, "--yes")
    cluster.run_command("fsck")
    cluster.run_command("backfill", "wait")
    cluster.run_command("gc", "run")
    for path, contents in expected_files.items():
        assert read_file(cluster, path) == contents


def test_backup_retains_no_file_that_it_lacks(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0,
                            settings={"experiment.reclamation": False})
    contents = write_file(cluster, "/kept", FILE_BYTES)
    write_file(cluster, "/earlier", FILE_BYTES)
    # Seals the segments, so that `fsck` knows their ranges.
    cluster.run_command("gc", "run")
    cluster.run_command("rm", "/earlier")
    wait_until(lambda: cluster.get_report("fsck")["extent_bytes"] == FILE_BYTES)
    cluster.run_command("admin", "backup", tmp_path / "backup")
    cluster.kill_nodes(range(14))
    cluster.start()
    write_file(cluster, "/later", FILE_BYTES)
    cluster.run_command("rm", "/later")
    cluster.run_command("rm", "/kept")
    reclaim_until_file_count(cluster, 1)
    # The backup has the records of the reclaimed segments of /earlier.
    restore_and_check(cluster, tmp_path / "backup", {"/kept": contents})
    write_file(cluster, "/after-restore", FILE_BYTES)
    cluster.run_command("rm", "/after-restore")
    cluster.run_command("rm", "/kept")
    reclaim_until_file_count(cluster, 1)
    cluster.run_command("admin", "restore-path", tmp_path / "backup", "/kept", "/kept")
    assert read_file(cluster, "/kept") == contents
    check_snapshots_and_mirrors(cluster)


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="backup-retains-whole-segments")
def test_backup_retains_no_later_write_of_a_running_client(start_cluster, tmp_path):
    """The files have different segments if the mount has replaced its segment in between."""
    cluster = start_cluster(node_count=14, arguments=["--partitions", 1])
    with open(cluster.mounts[0] / "kept", "wb", buffering=0) as file:
        file.write(os.urandom(1 << 20))
    cluster.run_command("admin", "backup", tmp_path / "backup")
    with open(cluster.mounts[0] / "later", "wb", buffering=0) as file:
        for _ in range(FILE_BYTES >> 20):
            file.write(os.urandom(1 << 20))
    cluster.run_command("rm", "/later")
    cluster.run_command("gc", "run")
    stored_bytes = sum(path.stat().st_size
                       for path in cluster.directory.glob("node.*/**/fragments/*/*"))
    assert 1 << 20 < stored_bytes < 1.5 * RAW_FILE_BYTES
    check_known_issue(stored_bytes < RAW_FILE_BYTES / 2, f"{stored_bytes} bytes are stored")


def test_status_names_the_backups_and_one_is_released_alone(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0)
    contents = write_file(cluster, "/shared", FILE_BYTES)
    cluster.run_command("admin", "backup", tmp_path / "first")
    write_file(cluster, "/runaway", FILE_BYTES)
    cluster.run_command("admin", "backup", tmp_path / "second")
    cluster.run_command("rm", "/runaway")
    cluster.run_command("rm", "/shared")
    reclaim_until_file_count(cluster, 2)
    retention = cluster.get_report("status")["retention"]
    assert to_file_count(retention["retained_bytes"]) == 2
    assert [(backup["name"], to_file_count(backup["retained_bytes"]),
             to_file_count(backup["exclusive_bytes"]))
            for backup in retention["backups"]] == [("second", 2, 1), ("first", 1, 0)]
    second_id = retention["backups"][0]["id"]
    assert second_id in cluster.run_command("status").stdout

    cluster.run_command("admin", "backup", "--release", second_id)
    for argument in ("", second_id, tmp_path / "second", tmp_path / "absent"):
        assert cluster.run_command("admin", "backup", "--release", argument, check=False).returncode
    reclaim_until_file_count(cluster, 1)
    assert "retention of the backup has ended" in cluster.run_command(
        "admin", "restore", tmp_path / "second", "--yes", check=False).stderr
    restore_and_check(cluster, tmp_path / "first", {"/shared": contents})
    cluster.run_command("admin", "backup", "--release", tmp_path / "first")
    wait_until(lambda: not cluster.get_report("status")["retention"]["backups"])
    check_snapshots_and_mirrors(cluster)


def test_status_escapes_backup_names_and_truncates_them_between_characters(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0)
    expected_names = {
        "line\nbreak\x1b[31m": r"line\nbreak\x1b[31m",
        "a" * 38 + "é": "a" * 38 + "é",
        "b" * 39 + "é": "b" * 37 + "...",
        "c" * 34 + "\U0001f3ac" * 2: "c" * 34 + "...",
        os.fsdecode(b"latin\xe9\x9b"): r"latin\xe9\x9b",
    }
    for name in expected_names:
        cluster.run_command("admin", "backup", tmp_path / name)
    wait_until(lambda: len(cluster.get_report("status")["retention"]["backups"])
               == len(expected_names))
    assert set(expected_names.values()) <= set(cluster.run_command("status").stdout.split())
