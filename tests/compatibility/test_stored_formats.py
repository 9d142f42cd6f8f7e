"""Every release must open the archives of the earlier ones. Never regenerate an archive."""

import contextlib
import fcntl
import json
import struct
import tarfile
import tempfile
from pathlib import Path

import pytest

from checksum import compute_crc32c
from local_cluster import LocalCluster, run_quorumfs, wait_until
from stored_cluster import CLUSTER_SIZE, MOVED_NAMES, OPEN_LOG_LINES, describe_tree, write_files

ARCHIVE_NAMES = ["0.1.0.tar.xz", "0.3.0.tar.xz", "0.4.0.tar.xz"]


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


def try_move(source_paths, target_path):
    for source_path in source_paths:
        with contextlib.suppress(FileNotFoundError):
            return source_path.rename(target_path)


def test_stored_cluster_keeps_its_files_and_accepts_writes(cluster):
    expected_entries = json.loads((cluster.directory / "manifest.json").read_text())
    cluster.start()
    (mount,) = cluster.mounts
    assert describe_tree(mount) == expected_entries
    cluster.run_command("fsck")
    backup_path = cluster.directory / "backup"
    result = cluster.run_command("admin", "restore", backup_path, "--allow-expired", check=False)
    assert "is intact" in result.stderr

    # Without 4 nodes and without a cache, reads decode the stored parity.
    cluster.kill_mount(0)
    cluster.start()
    cluster.kill_nodes(range(4))
    cluster.get_leader_indexes()
    assert describe_tree(mount) == expected_entries

    cluster.start()
    write_files(mount / "new")
    cluster.run_command("gc", "run")
    cluster.run_command("fsck")
    assert describe_tree(mount).items() >= expected_entries.items()


@pytest.mark.parametrize("cluster", ARCHIVE_NAMES[1:], indirect=True)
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


def test_stored_backup_is_restored(cluster):
    cluster.start()
    (cluster.mounts[0] / "journaled/frame").unlink()
    cluster.run_command("gc", "run")
    cluster.run_command("admin", "restore", cluster.directory / "backup", "--allow-expired",
                        "--yes")
    cluster.kill_mount(0)
    cluster.start()
    expected_entries = json.loads((cluster.directory / "manifest.json").read_text())
    assert describe_tree(cluster.mounts[0]) == expected_entries


def convert_to_version_1(backup_path):
    """Also make the header pass all checks, as a wrong wall clock can."""
    contents = backup_path.read_bytes()
    header_end = 16 + int.from_bytes(contents[8:12], "big")
    # Later fields override others: retention_seconds = map_version = 16,383 and backup_id = 0.
    header = contents[16:header_end] + b"\x20\xff\x7f\x28\xff\x7f\x31" + bytes(8)
    prefix = struct.pack(">4s3I", b"QFSB", 1, len(header), compute_crc32c(header))
    backup_path.write_bytes(prefix + header + contents[header_end:])


@pytest.mark.parametrize("cluster", ["0.4.0.tar.xz"], indirect=True)
def test_version_1_backup_is_refused_once_its_data_is_reclaimed(cluster, tmp_path):
    cluster.start()
    cluster.run_command("put", "-", "/file", input="data")
    backup_path = tmp_path / "backup"
    cluster.run_command("admin", "backup", backup_path)
    convert_to_version_1(backup_path)
    assert "is intact" in cluster.run_command("admin", "restore", backup_path, check=False).stderr

    cluster.run_command("admin", "restore", cluster.directory / "backup", "--allow-expired",
                        "--yes")
    result = cluster.run_command("admin", "restore", backup_path, "--yes", check=False)
    assert result.returncode == 1 and "were reclaimed" in result.stderr


def test_node_refuses_unknown_versions_and_leaves_the_file_unchanged(cluster):
    cluster.start()
    cluster.stop()
    for name, old_prefix, new_prefix, expected_message in [
        ("node.0/identity", b"QFSR\0\0\0\2", b"QFSR\0\0\0\x63", "version 99"),
        ("node.0/cluster_map", b"QFSR\0\0\0\2", b"QFSR\0\0\0\x63", "version 99"),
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
