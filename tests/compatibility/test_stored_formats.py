"""Every release must open the archives of the earlier ones. Never regenerate an archive."""

import contextlib
import fcntl
import json
import os
import struct
import tarfile
import tempfile
from pathlib import Path

import pytest

from administration import check_snapshots_and_mirrors
from checksum import compute_crc32c
from featured_cluster import BYTE_LIMIT, FROZEN_CONTENTS, OLD_FRAME_CONTENTS, VOLUME_NAMES
from local_cluster import LocalCluster, run_quorumfs, wait_until
from partly_flushed_cluster import LEASED_PATHS, LEASED_RECORDS
from restored_cluster import store_name
from stored_cluster import CLUSTER_SIZE, MOVED_NAMES, OPEN_LOG_LINES, describe_tree, write_files
from test_recovery_faults import start_restore

ARCHIVE_NAMES = ["0.1.0.tar.xz", "0.3.0.tar.xz", "0.4.0.tar.xz", "0.5.0.tar.xz"]
# With the cluster version of each.
FEATURED_ARCHIVES = {"0.6.0.tar.xz": 2, "0.7.0.tar.xz": 3}
FEATURED_ARCHIVE_NAMES = list(FEATURED_ARCHIVES)


@pytest.fixture(params=ARCHIVE_NAMES)
def cluster(request, tmp_path):
    """A stopped cluster. Its map fixes its addresses, so a lock excludes concurrent tests."""
    cluster = LocalCluster(tmp_path / "cluster", CLUSTER_SIZE)
    with tarfile.open(Path(__file__).parent / request.param) as archive:
        archive.extractall(cluster.directory)
    with open(Path(tempfile.gettempdir()) / "quorumfs-compatibility.lock", "a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield cluster
        cluster.stop()


def assert_replicas_equal(cluster, backup_path):
    """A replica that had flushed before the upgrade must equal one that replays its log."""
    cluster.run_command("backfill", "wait")
    cluster.run_command("admin", "verify-replicas")
    cluster.run_command("admin", "backup", backup_path)


def try_move(source_paths, target_path):
    for source_path in source_paths:
        with contextlib.suppress(FileNotFoundError):
            return source_path.rename(target_path)


def test_stored_cluster_keeps_its_files_and_accepts_writes(cluster, tmp_path):
    expected_entries = json.loads((cluster.directory / "manifest.json").read_text())
    cluster.start()
    (mount,) = cluster.mounts
    assert describe_tree(cluster) == expected_entries
    cluster.run_command("fsck")
    backup_path = cluster.directory / "backup"
    result = cluster.run_command("admin", "restore", backup_path, "--allow-expired", check=False)
    assert "is intact" in result.stderr
    assert_replicas_equal(cluster, tmp_path / "backup")

    # Without 4 nodes and without a cache, reads decode the stored parity.
    cluster.kill_mount(0)
    cluster.start()
    cluster.kill_nodes(range(4))
    cluster.get_leader_indexes()
    assert describe_tree(cluster) == expected_entries

    cluster.start()
    assert cluster.get_report("status")["cluster_version"] == 1
    cluster.run_command("admin", "upgrade", "finalize", "--yes")
    write_files(mount / "new")
    cluster.run_command("gc", "run")
    cluster.run_command("fsck")
    assert describe_tree(cluster).items() >= expected_entries.items()
    wait_until(lambda: cluster.run_command("volume", "usage", "/", check=False).returncode == 0)
    (recount,) = cluster.get_report("fsck")["volumes"]
    usage = cluster.get_report("volume", "usage", "/")
    assert usage == recount | {"path": "/", "preserved_bytes": 0}


@pytest.mark.parametrize("cluster", ARCHIVE_NAMES[1:] + FEATURED_ARCHIVE_NAMES, indirect=True)
def test_interrupted_appends_and_renames_are_recovered(cluster):
    cluster.start()
    directory = cluster.mounts[0] / "interrupted"
    assert (directory / "log").read_bytes() == b"".join(OPEN_LOG_LINES)
    # Each further rename waits for the transaction that holds its entry.
    for name in MOVED_NAMES:
        wait_until(lambda: try_move(directory.glob(f"*/{name}"), directory / name))
        assert (directory / name).read_text() == name
    assert not list(directory.glob("*/*"))
    cluster.run_command("fsck")


@pytest.mark.parametrize("cluster", ["0.5.0-partly-flushed.tar.xz"], indirect=True)
def test_replicas_that_replay_write_leases_equal_those_that_had_flushed(cluster, tmp_path):
    cluster.start()
    assert_replicas_equal(cluster, tmp_path / "backup")
    for path in LEASED_PATHS:
        assert cluster.run_command("get", path, "-").stdout.encode() == b"".join(LEASED_RECORDS)


def finalize_and_check_volumes(cluster):
    """Snapshots need a later cluster version than most archives have."""
    cluster.run_command("fsck")
    cluster.run_command("admin", "upgrade", "finalize", "--yes")
    check_snapshots_and_mirrors(cluster)


def test_stored_backup_is_restored(cluster):
    cluster.start()
    (cluster.mounts[0] / "journaled/frame").unlink()
    cluster.run_command("gc", "run")
    cluster.run_command("admin", "restore", cluster.directory / "backup", "--allow-expired",
                        "--yes")
    cluster.kill_mount(0)
    cluster.start()
    expected_entries = json.loads((cluster.directory / "manifest.json").read_text())
    assert describe_tree(cluster) == expected_entries
    finalize_and_check_volumes(cluster)


def assert_features_are_intact(cluster):
    (mount,) = cluster.mounts
    expected_entries = json.loads((cluster.directory / "manifest.json").read_text())
    assert describe_tree(cluster) == expected_entries
    for name in VOLUME_NAMES:
        root = mount / name
        assert (root / "write-once/frame").read_bytes() == FROZEN_CONTENTS
        assert (root / ".snapshots/first/write-once/frame").read_bytes() == OLD_FRAME_CONTENTS
        for path, attribute in [("write-once/frame", "frozen"), ("write-once", "write_once"),
                                ("buffering", "buffered"), ("published", "published"),
                                ("temporary-files", "temporary_files")]:
            assert os.getxattr(root / path, f"quorumfs.{attribute}") == b"1"
        assert os.getxattr(root / "acl", "system.posix_acl_default")
        assert str(BYTE_LIMIT) in cluster.run_command("volume", "list", "--json").stdout
    credentials = cluster.run_command("credential", "list").stdout
    assert "vendor" in credentials and "former" not in credentials
    cluster.run_command("fsck")


@pytest.mark.parametrize("cluster, version", FEATURED_ARCHIVES.items(), indirect=["cluster"])
def test_stored_features_work_before_and_after_the_finalization(cluster, version, tmp_path):
    cluster.start()
    assert cluster.get_report("status")["cluster_version"] == version
    assert_features_are_intact(cluster)
    assert_replicas_equal(cluster, tmp_path / "before")
    cluster.run_command("admin", "upgrade", "finalize", "--yes")
    cluster.run_command("gc", "run")
    assert_features_are_intact(cluster)
    for name in VOLUME_NAMES:
        (cluster.mounts[0] / name / "write-once/frame").write_text("third rendering")
        (cluster.mounts[0] / name / "converted/added").write_text(name)
        cluster.run_command("mirror", f"/{name}/converted", "--name", "copy", "--to-config",
                            cluster.config_path, "--to-volume", f"/{name}-copy")
        assert (cluster.mounts[0] / f"{name}-copy/added").read_text() == name
    assert_replicas_equal(cluster, tmp_path / "after")


@pytest.mark.parametrize("cluster", FEATURED_ARCHIVE_NAMES, indirect=True)
def test_stored_incremental_backup_restores_all_features(cluster):
    cluster.start()
    cluster.run_command("admin", "upgrade", "finalize", "--yes")
    (cluster.mounts[0] / "journaled/write-once/frame").unlink()
    cluster.run_command("admin", "restore", cluster.directory / "backup.incremental",
                        "--allow-expired", "--yes")
    cluster.kill_mount(0)
    cluster.start()
    assert_features_are_intact(cluster)
    finalize_and_check_volumes(cluster)


def write_version_1_header(backup_path, encoded_fields):
    """Append encoded_fields to the header, where they override the earlier values."""
    contents = backup_path.read_bytes()
    header_end = 16 + int.from_bytes(contents[8:12], "big")
    header = contents[16:header_end] + encoded_fields
    prefix = struct.pack(">4s3I", b"QFSB", 1, len(header), compute_crc32c(header))
    backup_path.write_bytes(prefix + header + contents[header_end:])


def convert_to_version_1(backup_path):
    """Also make the header pass all checks, as a wrong wall clock can."""
    # retention_seconds = map_version = 16,383 and backup_id = 0.
    write_version_1_header(backup_path, b"\x20\xff\x7f\x28\xff\x7f\x31" + bytes(8))


def try_reclaim_data(cluster, backup_path):
    cluster.run_command("gc", "run")
    result = cluster.run_command("admin", "restore", backup_path, check=False)
    return "were reclaimed" in result.stderr


@pytest.mark.parametrize("cluster", ["0.4.0.tar.xz"], indirect=True)
def test_version_1_backup_is_refused_once_its_data_is_reclaimed(cluster, tmp_path):
    cluster.start()
    cluster.run_command("put", "-", "/file", input="data")
    backup_path = tmp_path / "backup"
    cluster.run_command("admin", "backup", backup_path)
    convert_to_version_1(backup_path)
    assert "is intact" in cluster.run_command("admin", "restore", backup_path, check=False).stderr

    def discard_backup():
        cluster.run_command("admin", "restore", cluster.directory / "backup", "--allow-expired",
                            "--yes")

    # Until its fragments are deleted, the backup may be accepted, and must then stay readable.
    discard_backup()
    result = cluster.run_command("admin", "restore", backup_path, "--yes", check=False)
    if result.returncode == 0:
        cluster.run_command("gc", "run")
        assert cluster.run_command("get", "/file", "-").stdout == "data"
        discard_backup()
    else:
        assert "were reclaimed" in result.stderr
    wait_until(lambda: try_reclaim_data(cluster, backup_path))
    result = cluster.run_command("admin", "restore", backup_path, "--yes", check=False)
    assert result.returncode == 1 and "were reclaimed" in result.stderr
    finalize_and_check_volumes(cluster)


def wait_for_fifo_reader(fifo_path):
    """Return the write end once a reader has opened the FIFO, and replace it for the next one."""

    def try_open_fifo():
        with contextlib.suppress(OSError):
            return open(os.open(fifo_path, os.O_WRONLY | os.O_NONBLOCK), "wb")

    fifo = wait_until(try_open_fifo)
    os.set_blocking(fifo.fileno(), True)
    fifo_path.unlink()
    os.mkfifo(fifo_path)
    return fifo


@pytest.mark.parametrize("cluster", ["0.4.0-restored.tar.xz"], indirect=True)
def test_version_1_backup_is_refused_if_its_data_is_reclaimed_during_the_restore(cluster, tmp_path):
    cluster.start()
    store_name(cluster, "file")
    backup_path, fifo_path = tmp_path / "backup", tmp_path / "fifo"
    cluster.run_command("admin", "backup", backup_path)
    convert_to_version_1(backup_path)
    os.mkfifo(fifo_path)
    with start_restore(cluster, fifo_path) as restore:
        # The command reads the file twice for its checks, and then for the import.
        for read_index in range(3):
            with wait_for_fifo_reader(fifo_path) as fifo:
                if read_index == 2:
                    cluster.run_command("admin", "restore", cluster.directory / "backup.later",
                                        "--allow-expired", "--yes")
                    wait_until(lambda: try_reclaim_data(cluster, backup_path))
                fifo.write(backup_path.read_bytes())
        _, errors = restore.communicate(timeout=120)
    assert restore.returncode == 1 and "were reclaimed" in errors
    assert_stored_names(cluster, ["later", "restored"])
    finalize_and_check_volumes(cluster)


def assert_stored_names(cluster, expected_names):
    assert cluster.run_command("ls", "/").stdout.split() == expected_names
    for name in expected_names:
        assert cluster.run_command("get", f"/{name}", "-").stdout == name


@pytest.mark.parametrize("cluster", ["0.4.0-restored.tar.xz"], indirect=True)
def test_cluster_that_was_restored_is_upgraded_and_restored_again(cluster):
    """Its lineages are Unix seconds, which those of later restores must exceed."""
    for backup_path in cluster.directory.glob("backup.*"):
        # retention_seconds = 2^35 - 1, so that the age of the archive does not matter.
        write_version_1_header(backup_path, b"\x20\xff\xff\xff\xff\x7f")
    cluster.start()
    cluster.run_command("backfill", "wait")
    assert_stored_names(cluster, ["later", "restored"])
    result = cluster.run_command("admin", "restore", cluster.directory / "backup.discarded",
                                 "--yes", check=False)
    assert result.returncode == 1 and "a restore has discarded" in result.stderr
    store_name(cluster, "upgraded")
    cluster.run_command("admin", "backup", cluster.directory / "backup.upgraded")
    cluster.run_command("rm", "/restored")

    # This member returns with the lineage of 0.4.0.
    member_name = cluster.get_report("status")["partitions"][0]["members"][-1]
    cluster.kill_nodes([int(member_name.removeprefix("node."))])
    for name, expected_names in [("upgraded", ["later", "restored", "upgraded"]),
                                 ("later", ["later", "restored"])]:
        cluster.run_command("admin", "restore", cluster.directory / f"backup.{name}", "--yes")
        assert_stored_names(cluster, expected_names)
    cluster.run_command("admin", "restore", cluster.directory / "backup.restored", "--yes")
    store_name(cluster, "written")
    cluster.stop()
    cluster.start()
    cluster.run_command("backfill", "wait")
    assert_stored_names(cluster, ["restored", "written"])
    finalize_and_check_volumes(cluster)


@pytest.mark.parametrize("cluster", ["0.5.0-restored.tar.xz"], indirect=True)
def test_retained_backups_of_a_restored_cluster_survive_the_upgrade(cluster):
    cluster.start()
    cluster.run_command("backfill", "wait")
    assert_stored_names(cluster, ["later", "restored"])
    cluster.run_command("rm", "/later", "/restored")
    cluster.run_command("gc", "run")
    for name, expected_names in [("later", ["later", "restored"]), ("restored", ["restored"])]:
        cluster.run_command("admin", "restore", cluster.directory / f"backup.{name}",
                            "--allow-expired", "--yes")
        assert_stored_names(cluster, expected_names)
    cluster.run_command("backfill", "wait")
    finalize_and_check_volumes(cluster)


def test_node_refuses_unknown_versions_and_leaves_the_file_unchanged(cluster):
    cluster.start()
    cluster.stop()
    for name, old_prefix, new_prefix, expected_message in [
        ("node.0/identity", b"QFSR\0\0\0\3", b"QFSR\0\0\0\x63", "version 99"),
        ("node.0/cluster_map", b"QFSR\0\0\0\3", b"QFSR\0\0\0\x63", "version 99"),
        ("node.key", b"quorumfs-node-key-v1", b"quorumfs-node-key-v99", "quorumfs-node-key-v1"),
    ]:
        path = cluster.directory / name
        contents = path.read_bytes()
        assert contents.startswith(old_prefix)
        edited_contents = new_prefix + contents.removeprefix(old_prefix)
        if new_prefix.startswith(b"QFSR"):
            # The checksum covers the version, so that a damaged one is not taken for a new one.
            checksum = compute_crc32c(new_prefix[4:] + contents[12:])
            edited_contents = new_prefix + checksum.to_bytes(4, "big") + contents[12:]
        path.write_bytes(edited_contents)
        config_path = cluster.directory / "config/node.0.toml"
        result = run_quorumfs("node", "--config", config_path, check=False, timeout=60)
        assert result.returncode == 1
        assert path.name in result.stderr and expected_message in result.stderr
        assert path.read_bytes() == edited_contents
        path.write_bytes(contents)
