"""Calls whose entry another mount changes between the kernel's lookup and its request."""

import ctypes
import errno
import os
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from mount_support import FORK_CONTEXT, join_processes, open_descriptor, start_process
from mount_variants import repeat_in_background
from test_write_once_trees import render_frame

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD = -100
AT_SYMLINK_FOLLOW = 0x400
ROUND_COUNT = 100
OWNER_UID, OTHER_UID = 1001, 1002

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")


def get_errno(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return error.errno
    return 0


def run_overlapping_calls(first_call, second_call, first_delay):
    """Return both errors. With a negative `first_delay`, the second call starts late instead."""
    barrier = threading.Barrier(2)

    def run_call(call, delay):
        barrier.wait(60)
        time.sleep(max(delay, 0))
        return get_errno(call)

    with ThreadPoolExecutor(2) as executor:
        return list(executor.map(run_call, [first_call, second_call], [first_delay, -first_delay]))


def adjust_delay(delay, has_first_call_won):
    """Return a delay that is nearer to the one at which the order of the two calls changes."""
    step = max(abs(delay) / 5, 0.0001)
    return delay + step if has_first_call_won else delay - step


def remove_directory(path):
    os.rmdir(path / "current")


def replace_directory(path):
    os.rename(path / "next", path / "current")


@pytest.mark.parametrize("remove", [remove_directory, replace_directory])
def test_directory_that_is_moved_during_its_removal_stays_usable(shared_directories, remove):
    delay = 0
    for index in range(ROUND_COUNT):
        first, second = (directory / str(index) for directory in shared_directories)
        for name in ("current", "next"):
            (second / name).mkdir(parents=True)
        (second / "current/frame").touch()

        def rotate_directory():
            os.rename(second / "current", second / "previous")
            if remove is remove_directory:
                os.mkdir(second / "current")

        with open_descriptor(first / "current", os.O_RDONLY) as directory:
            errors = run_overlapping_calls(lambda: remove(first), rotate_directory, delay)
            delay = adjust_delay(delay, errors[0] != 0)
            assert errors[0] in (0, errno.ENOENT, errno.ENOTEMPTY) and errors[1] == 0
            assert os.listdir(directory) == os.listdir(first / "previous") == ["frame"]


def test_rename_onto_a_directory_that_is_moved_repeatedly_succeeds(shared_directories):
    first, second = shared_directories
    moved_names = iter(range(10**9))

    def rotate_directory():
        get_errno(os.mkdir, second / "current")
        os.rename(second / "current", second / f"previous.{next(moved_names)}")

    with repeat_in_background(rotate_directory):
        for _ in range(3 * ROUND_COUNT):
            (first / "next").mkdir()
            replace_directory(first)


def run_as_two_users(owner_call, other_call):
    """Return the two users' errors in each round. The other user's call overlaps the owner's."""
    barrier = FORK_CONTEXT.Barrier(2)
    round_count = 3 * ROUND_COUNT
    errors = [FORK_CONTEXT.RawArray("i", round_count) for _ in range(2)]

    def run_rounds(uid, call, call_errors, delay_sign):
        os.setuid(uid)
        for index in range(round_count):
            def wait_for_start():
                barrier.wait(60)
                time.sleep(max(delay_sign * (index % 20 - 5) * 0.0001, 0))

            call_errors[index] = get_errno(call, index, wait_for_start)

    join_processes(start_process(run_rounds, OWNER_UID, owner_call, errors[0], -1),
                   start_process(run_rounds, OTHER_UID, other_call, errors[1], 1), timeout=300)
    return list(zip(*errors))


@pytest.fixture
def sticky_directories(shared_directories):
    shared_directories[0].chmod(0o1777)
    return shared_directories


@requires_root
def test_rename_does_not_replace_a_new_file_of_another_user(sticky_directories):
    first, second = sticky_directories

    def create_file(index, wait_for_start):
        wait_for_start()
        os.mknod(first / str(index))

    def rename_file(index, wait_for_start):
        os.mknod(second / f"{index}.new")
        wait_for_start()
        os.rename(second / f"{index}.new", second / str(index))

    assert set(run_as_two_users(create_file, rename_file)) <= {(0, errno.EPERM), (errno.EEXIST, 0)}


@requires_root
@pytest.mark.parametrize("remove", [os.unlink, lambda path: os.rename(path, f"{path}.moved")],
                         ids=["unlink", "rename"])
def test_call_does_not_take_the_name_from_a_file_of_another_user(sticky_directories, remove):
    """The directory's owner may replace any entry."""
    first, second = sticky_directories
    os.chown(first, OWNER_UID, OWNER_UID)

    def replace_file(index, wait_for_start):
        os.mknod(first / f"{index}.new")
        wait_for_start()
        os.rename(first / f"{index}.new", first / str(index))

    def remove_file(index, wait_for_start):
        os.mknod(second / str(index))
        wait_for_start()
        remove(second / str(index))

    errors = run_as_two_users(replace_file, remove_file)
    assert set(errors) <= {(0, 0), (0, errno.EPERM)}
    assert all((first / str(index)).exists() for index in range(len(errors)))


@requires_root
def test_user_replaces_an_own_file_in_a_sticky_directory_from_two_mounts(sticky_directories):
    def publish_files(directory, name):
        os.setuid(OWNER_UID)
        for _ in range(3 * ROUND_COUNT):
            os.mknod(directory / name)
            os.rename(directory / name, directory / "current")

    join_processes(*(start_process(publish_files, directory, f"new.{index}")
                     for index, directory in enumerate(sticky_directories)), timeout=300)


@pytest.mark.parametrize("keep_file", [os.link, os.rename])
def test_file_that_gets_another_name_during_its_unlink_can_be_linked(shared_directories, keep_file):
    delay = round_duration = 0
    for index in range(ROUND_COUNT):
        first, second = (directory / str(index) for directory in shared_directories)
        # The lock of a common directory would order the calls.
        (first / "other").mkdir(parents=True)

        def add_name():
            keep_file(second / "frame", second / "kept")
            if keep_file is os.rename:
                os.mknod(second / "frame")

        def link_by_descriptor():
            time.sleep(link_delay)
            return LIBC.linkat(AT_FDCWD, f"/proc/self/fd/{file}".encode(), AT_FDCWD,
                               bytes(first / "other/link"), AT_SYMLINK_FOLLOW)

        with open_descriptor(first / "frame", os.O_RDWR | os.O_CREAT) as file, \
                ThreadPoolExecutor(1) as executor:
            start_time, link_delay = time.monotonic(), round_duration * (index % 10) / 10
            link_result = executor.submit(link_by_descriptor)
            errors = run_overlapping_calls(lambda: os.unlink(first / "frame"), add_name, delay)
            round_duration = time.monotonic() - start_time
            delay = adjust_delay(delay, errors[1] != 0)
            assert link_result.result() == 0 or errors[1] != 0


@pytest.mark.parametrize("change, is_changed", [
    (lambda path: os.truncate(path, 3), lambda status: status.st_size == 3),
    (lambda path: os.chmod(path, 0o640), lambda status: status.st_mode & 0o777 == 0o640),
    (lambda path: os.utime(path, (1, 1)), lambda status: status.st_mtime == 1),
], ids=["truncate", "chmod", "utime"])
def test_change_by_path_beside_a_deletion_applies_or_fails(shared_directories, change, is_changed):
    first, second = (directory / "file" for directory in shared_directories)
    delay = 0
    for _ in range(ROUND_COUNT // 2):
        with open_descriptor(second, os.O_RDONLY | os.O_CREAT, 0o600) as reader:
            errors = run_overlapping_calls(lambda: change(first), second.unlink, delay)
            delay = adjust_delay(delay, errors[0] == 0)
            assert errors == [0 if is_changed(os.fstat(reader)) else errno.ENOENT, 0]


def bind_socket(path):
    with socket.socket(socket.AF_UNIX) as server:
        server.bind(str(path))


@pytest.mark.parametrize("create", [
    os.mkdir, os.mknod, lambda path: os.symlink("target", path),
    lambda path: os.link(path.parent / "file", path), bind_socket,
], ids=["mkdir", "mknod", "symlink", "link", "bind"])
def test_creation_at_the_new_name_of_a_moved_directory_gives_eexist(shared_directories, create):
    first, second = shared_directories
    for name in ("old", "new"):
        (second / name).mkdir()
    (second / "new/file").touch()

    def lock_old_parent():
        os.mknod(first / "old/file")
        os.unlink(first / "old/file")

    for index in range(20):
        (first / f"old/{index}").mkdir()
    with repeat_in_background(lock_old_parent):
        for index in range(20):
            os.rename(second / f"old/{index}", second / f"new/{index}")
            assert get_errno(create, first / f"new/{index}") in (errno.EEXIST, errno.EADDRINUSE)


def test_link_succeeds_after_a_reply_for_a_rewritten_frame(shared_directories):
    """link(2) can wait for the inode's lock after its own GETATTR, and then uses this count."""
    os.setxattr(shared_directories[0], "quorumfs.write_once", b"1")
    first, second = (directory / "frame" for directory in shared_directories)
    render_frame(second, b"first")
    with open_descriptor(first, os.O_RDONLY) as reader:
        render_frame(second, b"second")
        path = f"/proc/{os.getpid()}/fd/{reader}"
        os.chmod(path, 0o640)
        command = ["stat", "--dereference", "--cached=always", "--format=%h", path]
        assert subprocess.check_output(command, timeout=60) == b"1\n"
        second.unlink()
        assert os.fstat(reader).st_nlink == 0
