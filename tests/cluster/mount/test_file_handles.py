"""The handles of name_to_handle_at(2), which NFS servers pass to their clients."""

import contextlib
import ctypes
import errno
import os
import struct
import subprocess
import time
from pathlib import Path

import pytest

from known_issue import KnownIssue, check_known_issue
from library_support import quorumfs
from local_cluster import wait_until
from mount_support import add_mount, expect_errno, open_descriptor
from mount_variants import repeat_in_background
from test_kernel_attributes import requires_root

pytestmark = requires_root
LIBC = ctypes.CDLL(None, use_errno=True)


def get_handle(path):
    handle = ctypes.create_string_buffer(struct.pack("I", 128), 136)
    assert LIBC.name_to_handle_at(-1, bytes(path), handle, ctypes.byref(ctypes.c_int()), 0) == 0
    return handle.raw


@contextlib.contextmanager
def open_handle(mount_point, handle, flags=os.O_RDONLY):
    with open_descriptor(mount_point, os.O_RDONLY) as root:
        descriptor = LIBC.open_by_handle_at(root, handle, flags)
    if descriptor < 0:
        if ctypes.get_errno() == errno.EPERM:
            pytest.skip("open_by_handle_at needs CAP_DAC_READ_SEARCH")
        raise OSError(ctypes.get_errno(), "open_by_handle_at")
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def test_handles_of_moved_entries_are_valid_on_a_new_mount(shared_cluster, shared_directories):
    directory = shared_directories[0]
    (directory / "show/shot/frames").mkdir(parents=True)
    (directory / "show/shot/frames/file").write_text("old")
    file_handle = get_handle(directory / "show/shot/frames/file")
    directory_handle = get_handle(directory / "show/shot/frames")
    (directory / "show/shot").rename(directory / "moved")
    with add_mount(shared_cluster) as (root, _):
        with open_handle(root, file_handle, os.O_RDWR | os.O_APPEND) as file:
            os.write(file, b" new")
            assert os.pread(file, 10, 0) == b"old new"
        expected_path = root / directory.name / "moved/frames"
        with open_handle(root, directory_handle) as descriptor:
            assert os.listdir(descriptor) == ["file"]
            assert Path(f"/proc/self/fd/{descriptor}").readlink() == expected_path
        assert get_handle(expected_path / "file") == file_handle


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="known issue handle-of-moving-directory")
def test_handle_of_a_directory_is_valid_during_its_moves(shared_cluster, shared_directories):
    def move_directory():
        (directory / "first/shot").rename(directory / "second/shot")
        (directory / "second/shot").rename(directory / "first/shot")

    directory, stale_count = shared_directories[0], 0
    (directory / "first/shot").mkdir(parents=True)
    (directory / "second").mkdir()
    handle = get_handle(directory / "first/shot")
    with add_mount(shared_cluster) as (root, _), repeat_in_background(move_directory):
        deadline = time.monotonic() + 2
        while time.monotonic() < deadline:
            # It evicts the unused inodes of this mount.
            subprocess.run(["mount", "-i", "-o", "remount", "--options-source", "disable", "none",
                            root], check=True)
            try:
                with open_handle(root, handle):
                    pass
            except OSError as error:
                assert error.errno == errno.ESTALE
                stale_count += 1
    check_known_issue(stale_count == 0, f"{stale_count} opens gave ESTALE")


def test_handles_of_ended_generations_and_invalid_handles_are_stale(
    shared_cluster, shared_directories
):
    directory = shared_directories[0]
    (directory / "removed").mkdir()
    for name in ("deleted", "recreated"):
        (directory / name).touch()
    handles = [get_handle(path) for path in directory.iterdir()]
    (directory / "removed").rmdir()
    (directory / "deleted").unlink()
    file_system = quorumfs.FileSystem(shared_cluster.config_path)
    # The node id repeats after 7 generations.
    for _ in range(7):
        handles.append(get_handle(directory / "recreated"))
        file_system.recreate(f"/{directory.name}/recreated").close()
    for node_id in (2, 4096, 4095 + 4096, 1 << 59, 7 << 60, (1 << 63) + 5, (1 << 64) - 1):
        handles.append(handles[0][:8] + struct.pack("III", node_id >> 32, node_id % 2**32, 1))
    with add_mount(shared_cluster) as (root, _):
        for handle in handles:
            with expect_errno(errno.ESTALE), open_handle(root, handle):
                pass
        with open_handle(root, get_handle(directory / "recreated")):
            pass


def test_handle_is_not_reported_as_stale_in_an_outage(start_cluster):
    cluster = start_cluster(node_count=14, settings={"client.operation_timeout_ms": 3000})
    cluster.run_command("mkdir", "/directory")
    handle = get_handle(cluster.mounts[0] / "directory")
    with add_mount(cluster, "-o", "attribute_timeout_ms=600000") as (root, _):
        root.stat()
        cluster.kill_nodes(range(14))
        with expect_errno(errno.ENOMEM), open_handle(root, handle):
            pass


@pytest.mark.parametrize("rewrite_count", [6, 7, 14, 112])
def test_handle_is_valid_beside_an_open_earlier_generation(
    shared_cluster, shared_directories, rewrite_count
):
    writer, reader = shared_directories[:2]
    shared_cluster.run_command("write-once", "on", f"/{writer.name}")
    (writer / "frame").write_text("old")
    file_system = quorumfs.FileSystem(shared_cluster.config_path)
    with open(reader / "frame"):
        for _ in range(rewrite_count):
            file_system.recreate(f"/{writer.name}/frame").close()
        with open_handle(reader, get_handle(writer / "frame")) as file:
            assert os.fstat(file).st_size == 0


def test_handle_of_a_frame_that_is_rendered_again_after_a_restore(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2)
    writer, reader = cluster.mounts
    cluster.run_command("write-once", "on", "/")
    cluster.run_command("put", "-", "/frame", input="old")
    cluster.run_command("admin", "backup", cluster.directory / "backup")
    cluster.run_command("admin", "restore", cluster.directory / "backup", "--yes")
    wait_until(lambda: os.getxattr(writer / "frame", "quorumfs.frozen") == b"1")
    with open_descriptor(writer / "frame", os.O_WRONLY | os.O_TRUNC | os.O_DSYNC) as descriptor:
        os.write(descriptor, b"new")
        for source, target in [(writer, reader), (reader, writer)]:
            with open_handle(target, get_handle(source / "frame")) as file:
                assert os.pread(file, 9, 0) == b"new"
