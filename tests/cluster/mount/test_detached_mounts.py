"""A mount that its path no longer leads to, while processes still use it."""

import contextlib
import errno
import fcntl
import mmap
import os
import struct
import subprocess
import termios
import time

import pytest

from mount_support import expect_errno, open_descriptor
from mount_variants import mount_directory

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mount and umount need root")


@pytest.fixture(params=["detached", "covered"])
def hide_mount(request, shared_cluster, shared_directories):
    """Return a function that takes a new mount from its path, and returns a directory of it."""
    def open_directory_and_hide_mount():
        directory = stack.enter_context(
            mount_directory(shared_cluster, shared_directories[0], "rw"))
        descriptor = os.open(directory, os.O_PATH)
        if request.param == "detached":
            subprocess.run(["umount", "--lazy", directory.parent], check=True, timeout=60)
        else:
            command = ["mount", "-t", "tmpfs", "tmpfs", directory.parent]
            subprocess.run(command, check=True, timeout=60)
            stack.callback(subprocess.run, ["umount", "--lazy", directory.parent], timeout=60)
        return descriptor

    (shared_directories[1] / "file").write_bytes(b"old")
    with contextlib.ExitStack() as stack:
        yield open_directory_and_hide_mount


def check_lock_of_mapped_file(descriptor, remote_path):
    with mmap.mmap(descriptor, 0) as mapping:
        assert mapping[:] == b"old"
        with open_descriptor(remote_path, os.O_WRONLY) as writer:
            os.write(writer, b"new")
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        assert mapping[:] == b"new"


@pytest.mark.parametrize("directory_use", ["descriptor", "working_directory", None])
def test_mapped_file_of_a_hidden_mount_can_be_locked(hide_mount, shared_directories, directory_use):
    with contextlib.ExitStack() as stack:
        directory = hide_mount()
        descriptor = os.open("file", os.O_RDWR, dir_fd=directory)
        stack.callback(os.close, descriptor)
        if directory_use == "working_directory":
            stack.enter_context(contextlib.chdir(directory))
        if directory_use == "descriptor":
            stack.callback(os.close, directory)
        else:
            os.close(directory)
        check_lock_of_mapped_file(descriptor, shared_directories[1] / "file")


def check_size_follows_a_truncation(descriptor, remote_path):
    os.truncate(remote_path, 1)
    assert fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)) == struct.pack("i", 1)


def test_file_of_a_hidden_mount_stays_current_without_a_directory(hide_mount, shared_directories):
    directory = hide_mount()
    with open_descriptor(f"/proc/self/fd/{directory}/file", os.O_RDONLY) as descriptor:
        os.close(directory)
        check_size_follows_a_truncation(descriptor, shared_directories[1] / "file")


def test_file_stays_current_after_a_lazy_unmount_without_a_bind_mount(
    shared_cluster, shared_directories
):
    """A user's mount cannot create a bind mount either."""
    (shared_directories[1] / "file").write_bytes(b"old")
    with mount_directory(shared_cluster, shared_directories[0], "rw") as directory:
        subprocess.run(["mount", "--make-unbindable", directory.parent], check=True, timeout=60)
        with open_descriptor(directory / "file", os.O_RDONLY) as descriptor:
            subprocess.run(["umount", "--lazy", directory.parent], check=True, timeout=60)
            check_size_follows_a_truncation(descriptor, shared_directories[1] / "file")


def test_open_is_refused_if_no_directory_of_the_mount_is_reachable(hide_mount):
    directory = hide_mount()
    with open_descriptor(f"/proc/self/fd/{directory}/file", os.O_PATH) as descriptor:
        os.close(directory)
        with expect_errno(errno.ENOTCONN):
            os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY)


@pytest.mark.parametrize("hide_mount, is_refused", [("detached", False), ("covered", True)],
                         indirect=["hide_mount"])
def test_parent_in_a_hidden_mount_follows_a_move(hide_mount, shared_directories, is_refused):
    remote = shared_directories[1]
    for name in ("old", "new"):
        (remote / name).mkdir()
        (remote / name / "state").symlink_to(name)
    (remote / "old/job").mkdir()
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, directory := hide_mount())
        stack.callback(os.close, job := os.open("old/job", os.O_PATH, dir_fd=directory))
        (remote / "old/job").rename(remote / "new/job")
        # The kernel caches attributes only under a lease, which a move suspends for 2 s.
        deadline = time.monotonic() + (3 if is_refused else 0.1)
        while time.monotonic() < deadline:
            with expect_errno(errno.ENOTCONN) if is_refused else contextlib.nullcontext():
                assert os.readlink("../state", dir_fd=job) == "new"
