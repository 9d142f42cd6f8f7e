"""Statements of docs/nfs.md."""

import contextlib
import ctypes
import errno
import os
import struct
import uuid
from pathlib import Path

import pytest

from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
from mount_support import expect_errno
from nfs_support import REQUIRES_GANESHA, add_gateway

pytestmark = REQUIRES_GANESHA

USER_ID = 5001


@pytest.fixture(scope="module")
def gateway(shared_cluster, tmp_path_factory):
    with add_gateway(shared_cluster, tmp_path_factory.mktemp("nfs")) as gateway:
        yield gateway


@pytest.fixture
def directory(shared_directories):
    shared_directories[0].chmod(0o777)
    return shared_directories[0]


@pytest.mark.skipif(Path("/proc/sys/fs/protected_hardlinks").read_text() != "1\n",
                    reason="needs fs.protected_hardlinks=1")
@pytest.mark.parametrize("directory_owner, directory_mode, file_owner, file_mode, is_allowed", [
    ((0, 0), 0o777, (0, 0), 0o600, False),
    ((0, 0), 0o777, (0, 0), 0o646, False),
    ((0, 0), 0o777, (0, 0), 0o4666, False),
    ((0, 0), 0o777, (0, 0), 0o666, True),
    ((USER_ID, USER_ID), 0o755, (0, 0), 0o644, False),
    ((USER_ID, USER_ID), 0o755, (USER_ID, USER_ID), 0o400, True),
    ((0, USER_ID), 0o775, (0, USER_ID), 0o644, False),
    ((0, USER_ID), 0o775, (0, 0), 0o664, False),
    ((0, USER_ID), 0o775, (0, USER_ID), 0o2674, False),
    ((0, USER_ID), 0o775, (0, USER_ID), 0o664, True),
])
def test_workstation_links_only_what_every_writer_of_the_directory_may_link(
    gateway, directory, directory_owner, directory_mode, file_owner, file_mode, is_allowed
):
    (directory / "file").touch()
    for path, owner, mode in [(directory, directory_owner, directory_mode),
                              (directory / "file", file_owner, file_mode)]:
        os.chown(path, *owner)
        path.chmod(mode)
    paths = [f"/{directory.name}/{name}".encode() for name in ("file", "link")]
    with contextlib.nullcontext() if is_allowed else expect_errno(errno.EPERM):
        gateway.connect_client(USER_ID).call_function("link", *paths)
    assert (directory / "link").exists() == is_allowed


@pytest.mark.skipif(Path("/proc/sys/fs/protected_hardlinks").read_text() != "1\n",
                    reason="needs fs.protected_hardlinks=1")
@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="known issue nfs-owner-cannot-link")
def test_owner_links_a_file_in_a_shared_directory(gateway, directory):
    client = gateway.connect_client(USER_ID)
    client.create_file(f"/{directory.name}/file")
    paths = [f"/{directory.name}/{name}".encode() for name in ("file", "link")]
    with contextlib.suppress(PermissionError):
        client.call_function("link", *paths)
    check_known_issue((directory / "link").exists(), "the link was refused")


def test_workstation_does_not_keep_a_deleted_temporary_file(gateway, directory):
    def is_read_refused():
        try:
            client.read_bytes(file)
        except OSError:
            return True
        return False

    os.setxattr(directory, "quorumfs.temporary_files", b"1")
    (directory / "file").write_bytes(b"data")
    client = gateway.connect_client(USER_ID)
    file = client.open_file(f"/{directory.name}/file", os.O_RDONLY)
    assert not is_read_refused()
    (directory / "file").unlink()
    wait_until(is_read_refused)


def test_new_snapshot_changes_the_timestamps_of_its_list(shared_cluster, gateway):
    def get_timestamps():
        status = ctypes.create_string_buffer(256)
        client.call_function("stat64", f"{volume}/.snapshots".encode(), status)
        return struct.unpack_from("17Q", status)[10:16]

    volume, client = f"/{uuid.uuid4().hex}", gateway.connect_client(USER_ID)
    shared_cluster.run_command("volume", "create", volume)
    shared_cluster.run_command("snapshot", "create", volume, "first")
    old_timestamps = get_timestamps()
    shared_cluster.run_command("snapshot", "create", volume, "second")
    wait_until(lambda: get_timestamps() != old_timestamps)


def test_gateway_reports_the_current_times_of_a_directory(gateway, directory):
    exported_directory = gateway.mount_point / directory.name
    for index in range(5):
        old_mtime_ns = exported_directory.stat().st_mtime_ns
        (directory / str(index)).touch()
        assert exported_directory.stat().st_mtime_ns > old_mtime_ns
