"""Statements of docs/nfs.md."""

import contextlib
import ctypes
import os
import struct
import uuid
from pathlib import Path

import pytest

from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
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
@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="known issue nfs-unprotected-hard-links")
def test_workstation_cannot_link_a_private_file(gateway, directory):
    (directory / "private").touch(0o600)
    paths = [f"/{directory.name}/{name}".encode() for name in ("private", "link")]
    with contextlib.suppress(PermissionError):
        gateway.connect_client(USER_ID).call_function("link", *paths)
    check_known_issue(not (directory / "link").exists(), "the link was created")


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
