"""Released backups without a run of rows, as a scan of a damaged store could write them."""

import itertools
import struct
import tarfile
from pathlib import Path

import pytest

from checksum import compute_crc32c
from known_issue import KnownIssue, check_known_issue

ARCHIVE_DIRECTORY = Path(__file__).parents[2] / "compatibility"
# The field tag of BackupPage.records.
RECORDS_FIELD_TAG = 3 << 3 | 2
# Entries, extents, inodes, references, extended attributes and segments.
REQUIRED_KEY_TAGS = b"DEIRXs"


def read_varint(data, offset):
    value = 0
    for index in itertools.count():
        value |= (data[offset + index] & 127) << 7 * index
        if data[offset + index] < 128:
            return value, offset + index + 1


def remove_rows(backup, key_tags):
    """Returns `backup` without the rows whose keys start with a byte in `key_tags`."""
    offset = 16 + int.from_bytes(backup[8:12], "big")
    output = backup[:offset]
    while offset < len(backup):
        page_end = offset + 8 + int.from_bytes(backup[offset:offset + 4], "big")
        offset += 8
        page = bytearray()
        while offset < page_end:
            field_start = offset
            value, offset = read_varint(backup, offset + 1)
            if backup[field_start] == RECORDS_FIELD_TAG:
                _, key_start = read_varint(backup, offset + 1)
                offset += value
                if backup[key_start] in key_tags:
                    continue
            page += backup[field_start:offset]
        output += struct.pack(">II", len(page), compute_crc32c(page)) + page
    return output


def read_released_backups(archive_path):
    with tarfile.open(archive_path) as archive:
        return [archive.extractfile(name).read() for name in archive.getnames()
                if name.startswith("backup")]


def test_only_intact_backups_pass_the_verification(shared_cluster, tmp_path):
    def verify_backup(contents):
        (tmp_path / "backup").write_bytes(contents)
        return shared_cluster.run_command("admin", "restore", tmp_path / "backup",
                                          check=False).stderr

    (backup,) = read_released_backups(ARCHIVE_DIRECTORY / "0.5.0.tar.xz")
    assert remove_rows(backup, b"") == backup
    for tag in REQUIRED_KEY_TAGS:
        for key_tags in (range(tag, 256), [tag], range(tag + 1)):
            assert "is incomplete" in verify_backup(remove_rows(backup, key_tags)), key_tags

    for archive_path in ARCHIVE_DIRECTORY.glob("*.tar.xz"):
        with tarfile.open(archive_path) as archive:
            # An incremental backup needs its base in the same directory.
            archive.extractall(tmp_path, [member for member in archive
                                          if member.name == "backup.base"])
        for backup in read_released_backups(archive_path):
            # The cluster id is compared after the verification.
            assert "the backup is of cluster" in verify_backup(backup), archive_path


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="backup-check-misses-rows")
def test_backup_without_its_sessions_is_refused(shared_cluster, tmp_path):
    (backup,) = read_released_backups(ARCHIVE_DIRECTORY / "0.5.0.tar.xz")
    assert (tmp_path / "backup").write_bytes(remove_rows(backup, b"S")) < len(backup)
    result = shared_cluster.run_command("admin", "restore", tmp_path / "backup", check=False)
    check_known_issue("is incomplete" in result.stderr, result.stderr)


def test_backup_of_an_unused_namespace_with_a_long_log_is_complete(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0)
    path = tmp_path / "backup"
    # Each backup extends the log of partition 0, which must have its header after 32 entries.
    for _ in range(34):
        cluster.run_command("admin", "backup", path)
        cluster.run_command("admin", "backup", "--release", path)
        path.unlink()
