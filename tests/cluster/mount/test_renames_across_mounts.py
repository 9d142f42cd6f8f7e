"""Calls on names and directories that another mount has renamed."""

import ctypes
import errno
import fcntl
import os
import socket
import stat
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from history_checker import system_calls
from known_issue import KnownIssue, check_known_issue
from mount_support import open_descriptor
from mount_variants import mount_directory, repeat_in_background
from test_system_calls import requires_io_uring

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD = -100
RENAME_NOREPLACE = 1
VARIANTS = ["rw", "attribute_timeout_ms=60000"]


@pytest.fixture(params=VARIANTS)
def directories(request, shared_cluster, shared_directories):
    """A directory with the subdirectories "old" and "new", on a new mount and on a default one."""
    for name in ("old", "new"):
        (shared_directories[1] / name).mkdir()
    with mount_directory(shared_cluster, shared_directories[0], request.param) as directory:
        yield directory, shared_directories[1]


def rename_without_replacing(source, target):
    if LIBC.renameat2(AT_FDCWD, bytes(source), AT_FDCWD, bytes(target), RENAME_NOREPLACE) != 0:
        raise OSError(ctypes.get_errno(), "renameat2")


def check_competing_renames(directories, create, rename):
    """The first mount starts late by a varying part of a round, to overlap the other commit."""
    barrier = threading.Barrier(2)

    def claim_job(directory, index, delay):
        barrier.wait(60)
        time.sleep(delay)
        try:
            rename(directory / f"old/{index}", directory / f"new/{index}")
        except OSError as error:
            return error.errno
        return 0

    with ThreadPoolExecutor(2) as executor:
        round_duration = 0
        for index in range(100):
            create(directories[1] / f"old/{index}")
            start_time, delay = time.monotonic(), round_duration * (index % 10) / 10
            results = list(executor.map(claim_job, directories, [index] * 2, [delay, 0]))
            round_duration = time.monotonic() - start_time
            assert sorted(results) == [0, errno.ENOENT]


def test_one_of_two_renames_of_a_source_succeeds(directories):
    check_competing_renames(directories, os.mknod, os.rename)


@pytest.mark.parametrize("directories", ["rw"], indirect=True)
def test_one_of_two_renames_of_a_directory_succeeds(directories):
    check_competing_renames(directories, os.mkdir, os.rename)


@pytest.mark.parametrize("directories", ["rw"], indirect=True)
def test_one_of_two_renames_of_a_hard_link_succeeds(directories):
    def create_with_two_links(path):
        os.mknod(path)
        os.link(path, path.with_suffix(".link"))

    check_competing_renames(directories, create_with_two_links, os.rename)


@pytest.mark.parametrize("directories", ["rw"], indirect=True)
def test_one_of_two_renames_of_a_hard_link_to_an_earlier_name_succeeds(directories):
    def create_under_target_name(path):
        target = directories[1] / "new" / path.name
        os.mknod(target)
        os.link(target, path.with_suffix(".link"))
        (directories[0] / "new" / path.name).stat()
        target.rename(path)
        (directories[0] / "old" / path.name).stat()

    check_competing_renames(directories, create_under_target_name, os.rename)


@pytest.mark.parametrize("directories", ["rw"], indirect=True)
def test_one_of_two_renames_of_a_fifo_succeeds(directories):
    check_competing_renames(directories, os.mkfifo, os.rename)


@pytest.mark.parametrize("directories", ["rw"], indirect=True)
@pytest.mark.parametrize("rename", [
    os.rename, pytest.param(system_calls.rename_with_io_uring, marks=requires_io_uring),
])
def test_one_of_two_renames_of_a_socket_succeeds(directories, rename):
    check_competing_renames(directories, lambda path: os.mknod(path, stat.S_IFSOCK), rename)


@pytest.mark.parametrize("directories", ["rw"], indirect=True)
def test_path_descriptor_of_a_renamed_fifo_has_attributes(directories):
    local, remote = directories
    os.mkfifo(local / "old/fifo")
    (remote / "old/fifo").rename(remote / "new/fifo")
    with open_descriptor(local / "new/fifo", os.O_PATH) as descriptor:
        assert stat.S_ISFIFO(os.fstat(descriptor).st_mode)


def test_renamed_fifo_and_socket_reach_their_earlier_descriptors(directories):
    local, remote = directories
    os.mkfifo(local / "old/fifo")
    # The path of a socket has at most 107 bytes.
    with open_descriptor(local, os.O_PATH) as directory, \
            open_descriptor(local / "old/fifo", os.O_RDONLY | os.O_NONBLOCK) as reader, \
            socket.socket(socket.AF_UNIX) as server, socket.socket(socket.AF_UNIX) as client:
        server.bind(f"/proc/self/fd/{directory}/old/socket")
        server.listen()
        for name in ("fifo", "socket"):
            (remote / "old" / name).rename(remote / "new" / name)
        with open_descriptor(local / "new/fifo", os.O_WRONLY | os.O_NONBLOCK) as writer:
            os.write(writer, b"data")
        assert os.read(reader, 10) == b"data"
        client.connect(f"/proc/self/fd/{directory}/new/socket")


@pytest.mark.parametrize("directories", ["rw"], indirect=True)
def test_one_of_two_renames_over_a_cached_target_succeeds(directories):
    def create_with_target(path):
        os.mknod(path)
        os.mknod(directories[0] / "new" / path.name)

    check_competing_renames(directories, create_with_target, os.rename)


@pytest.mark.parametrize("directories", ["rw"], indirect=True)
def test_second_rename_without_replacing_finds_no_source(directories):
    check_competing_renames(directories, os.mknod, rename_without_replacing)


def test_renamed_file_opens_and_shares_its_inode_with_earlier_descriptors(directories):
    local, remote = directories
    with open_descriptor(local / "old/file", os.O_RDONLY | os.O_CREAT) as earlier_descriptor:
        (remote / "old/file").rename(remote / "new/file")
        with open_descriptor(local / "new/file", os.O_WRONLY) as descriptor:
            os.write(descriptor, b"data")
            # The kernel limits the copy to the size in the source's inode.
            assert os.copy_file_range(earlier_descriptor, descriptor, 4) == 4


def test_moved_directories_are_usable_while_their_old_parent_is_busy(directories):
    local, remote = directories

    def create_and_remove_file():
        os.mknod(local / f"old/{os.getpid()}")
        os.unlink(local / f"old/{os.getpid()}")

    with repeat_in_background(create_and_remove_file, 2):
        for index in range(10):
            for name in (f"outer{index}", f"inner{index}"):
                (local / "old" / name).mkdir()
            (remote / f"old/inner{index}/file").write_text("data")
            (remote / f"old/outer{index}").rename(remote / f"new/{index}")
            (remote / f"old/inner{index}").rename(remote / f"new/{index}/inner")
            assert (local / f"new/{index}/inner/file").read_text() == "data"


def test_moved_directory_can_be_moved_again(directories):
    local, remote = directories
    (local / "old/job").mkdir()
    (remote / "old/job").rename(remote / "new/job")
    (local / "new/job").rename(local / "job")
    assert sorted(os.listdir(remote)) == ["job", "new", "old"]


def check_kernel_inode_after_renames(directories, remote_target, rename_locally):
    """rename_locally() returns the final path of the directory that the other mount has renamed."""
    local, remote = directories
    (local / "old/job").mkdir()
    os.mknod(local / "old/job/source")
    with open_descriptor(local / "old/job", os.O_RDONLY) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        (remote / "old/job").rename(remote / remote_target)
        path = rename_locally(local / remote_target)
        check_known_issue(os.readlink(f"/proc/self/fd/{descriptor}") == str(path),
                          "the descriptor kept its old path")
        with open_descriptor(path, os.O_RDONLY) as second, pytest.raises(BlockingIOError):
            fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)


def mark_second_inode(value, reason):
    mark = pytest.mark.xfail(raises=KnownIssue, strict=True, reason=reason)
    return pytest.param(value, marks=mark)


@pytest.mark.parametrize("directories", ["rw"], indirect=True)
@pytest.mark.parametrize("remote_target", ["old/renamed", "new/job"])
@pytest.mark.parametrize("rename", [os.rename, rename_without_replacing])
def test_ancestor_of_a_rename_keeps_its_kernel_inode(directories, remote_target, rename):
    def rename_file(directory):
        rename(directory / "source", directory / "target")
        return directory

    check_kernel_inode_after_renames(directories, remote_target, rename_file)


@pytest.mark.parametrize("directories", ["rw"], indirect=True)
@pytest.mark.parametrize("remote_target", ["old/renamed", "new/job"])
def test_source_of_a_rename_keeps_its_kernel_inode(directories, remote_target):
    check_kernel_inode_after_renames(directories, remote_target,
                                     lambda path: path.rename(path.with_name("final")))


@pytest.mark.parametrize("directories", [
    mark_second_inode("rw", "the rename holds the mutex that the move of a dentry needs"),
], indirect=True)
def test_directory_that_is_moved_again_keeps_its_kernel_inode(directories):
    check_kernel_inode_after_renames(directories, "new/job",
                                     lambda path: path.rename(directories[0] / "final"))


@pytest.mark.parametrize("directories", ["rw"], indirect=True)
def test_one_of_two_renames_of_a_directory_within_its_parent_succeeds(directories):
    check_competing_renames(directories, os.mkdir,
                            lambda source, _: os.rename(f"{source}/", f"{source}.claimed//"))


def test_directory_is_found_below_its_former_child(directories):
    local, remote = directories
    (local / "old/child").mkdir()
    with open_descriptor(local / "old/child", os.O_RDONLY) as descriptor:
        (remote / "old/child").rename(remote / "child")
        (remote / "old").rename(remote / "child/old")
        assert os.stat("old", dir_fd=descriptor).st_ino == (remote / "child/old").stat().st_ino


def test_parent_of_a_moved_directory_is_the_new_one_on_a_slow_network(start_cluster):
    cluster = start_cluster(node_count=14)
    root, new_path = cluster.mounts[0], "/".join("n" * 50)
    for name, path in (("old", "old"), ("new", new_path)):
        (root / path).mkdir(parents=True)
        (root / path / "state").symlink_to(name)
    (root / "old/job").mkdir()
    with open_descriptor(root / "old/job", os.O_PATH) as descriptor:
        cluster.run_command("mv", "/old/job", f"/{new_path}/job")
        for index in range(14):
            cluster.run_command("fault", f"node.{index}", "--network-delay-ms", 15)
        assert os.readlink("../state", dir_fd=descriptor) == "new"


@pytest.mark.parametrize("directories", ["rw"], indirect=True)
@pytest.mark.parametrize("is_new_path_used", [False, True])
def test_parent_of_a_moved_directory_is_the_new_one(directories, is_new_path_used):
    local, remote = directories
    (local / "old/job/child").mkdir(parents=True)
    for name in ("old", "new"):
        (remote / name / "state").symlink_to(name)
    with open_descriptor(local / "old/job/child", os.O_PATH) as descriptor:
        for source, target in [("old", "new"), ("new", "old")] * 2:
            (remote / source / "job").rename(remote / target / "job")
            if is_new_path_used:
                assert not (local / source / "job").exists()
                assert os.listdir(local / target / "job") == ["child"]
            assert os.readlink("../../state", dir_fd=descriptor) == target
            assert os.readlink(f"/proc/self/fd/{descriptor}") == str(local / target / "job/child")
