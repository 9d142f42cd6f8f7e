"""Readers of frozen, published and snapshot files through an NFS gateway."""

import contextlib
import ctypes
import errno
import fcntl
import os
import struct
import time
import uuid

import pytest

from local_cluster import wait_until
from mount_support import open_descriptor
from mount_variants import repeat_in_background
from nfs_support import REQUIRES_GANESHA, add_gateway

pytestmark = REQUIRES_GANESHA

NFS4_F_SETLK = 0


@pytest.fixture(scope="module")
def gateway(shared_cluster, tmp_path_factory):
    with add_gateway(shared_cluster, tmp_path_factory.mktemp("nfs")) as gateway:
        yield gateway


def write_frozen_file(path, contents):
    path.write_bytes(contents)
    wait_until(lambda: os.getxattr(path, "quorumfs.frozen") == b"1")


def get_link_count(client, file):
    """Send a GETATTR for the handle of `file`."""
    status = ctypes.create_string_buffer(256)
    client.call_function("fstat64", file, status)
    return struct.unpack_from("4Q", status)[3]


@pytest.mark.parametrize("kind", ["ordinary", "frozen", "published", "snapshot"])
def test_workstation_takes_a_shared_lock(shared_cluster, gateway, kind):
    volume = f"/{uuid.uuid4().hex}"
    shared_cluster.run_command("volume", "create", volume)
    directory = shared_cluster.mounts[0] / volume[1:] / "caches"
    directory.mkdir()
    path = f"{volume}/caches/file"
    if kind == "frozen":
        os.setxattr(directory, "quorumfs.write_once", b"1")
        write_frozen_file(directory / "file", b"data")
    else:
        (directory / "file").write_bytes(b"data")
    if kind == "published":
        shared_cluster.run_command("publish", "--yes", f"{volume}/caches")
    if kind == "snapshot":
        shared_cluster.run_command("snapshot", "create", volume, "first")
        path = f"{volume}/.snapshots/first/caches/file"
    client = gateway.connect_client(5001, version=4)
    lock = ctypes.create_string_buffer(struct.pack("iiIQQ", fcntl.F_RDLCK, os.SEEK_SET, 1, 0, 4))
    client.call_function("fcntl", client.open_file(path, os.O_RDONLY), NFS4_F_SETLK, lock)


@pytest.mark.parametrize("has_viewer", [False, True])
def test_handle_of_a_frame_has_no_links_once_it_is_rendered_again(
    gateway, shared_directories, has_viewer
):
    """A workstation keeps a handle while its directory is unchanged and its file has links."""
    directory = shared_directories[0]
    directory.chmod(0o755)
    os.setxattr(directory, "quorumfs.write_once", b"1")
    write_frozen_file(directory / "frame", b"old")
    client = gateway.connect_client(5001)
    file = client.open_file(f"/{directory.name}/frame", os.O_RDONLY)
    assert client.read_bytes(file) == b"old" and get_link_count(client, file) == 1
    with contextlib.ExitStack() as stack:
        if has_viewer:
            stack.enter_context(open_descriptor(shared_directories[1] / "frame", os.O_RDONLY))
        write_frozen_file(directory / "frame", b"new frame")
        try:
            assert get_link_count(client, file) == 0
        except OSError as error:
            assert error.errno == errno.ESTALE
        assert client.read_file(f"/{directory.name}/frame") == b"new frame"


def test_listing_succeeds_while_frames_are_rendered_again(gateway, shared_directories):
    def render_frames():
        for name in names:
            (directory / name).write_bytes(b"data")

    directory, names = shared_directories[0], {f"frame{index}" for index in range(20)}
    directory.chmod(0o755)
    os.setxattr(directory, "quorumfs.write_once", b"1")
    client = gateway.connect_client(5001, version=4)
    with repeat_in_background(render_frames):
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            assert names <= client.list_directory(f"/{directory.name}")
