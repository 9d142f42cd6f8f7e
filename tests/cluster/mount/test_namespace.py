"""Namespace operations on one mount, observed from another."""

import ctypes
import errno
import os
import stat

import pytest

from mount_support import expect_errno, join_processes, open_descriptor, start_process

AT_FDCWD = -100
RENAME_NOREPLACE = 1
RENAME_EXCHANGE = 2


def rename_with_flags(source, target, flags):
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.renameat2(AT_FDCWD, bytes(source), AT_FDCWD, bytes(target), flags) != 0:
        raise OSError(ctypes.get_errno(), "renameat2")


def create_directories_in_two_partitions(parent):
    """Return the names of two new subdirectories whose inodes are in different partitions."""
    names_by_partition = {}
    for index in range(100):
        (parent / f"d{index}").mkdir()
        names_by_partition[(parent / f"d{index}").stat().st_ino & 0xFFF] = f"d{index}"
        if len(names_by_partition) == 2:
            return names_by_partition.values()
    pytest.fail("100 directories were assigned to one partition")


def test_exclusive_create_has_one_winner_across_mounts(shared_directories):
    def create_files(directory, index):
        for file_index in range(100):
            try:
                flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND
                with open_descriptor(directory / str(file_index), flags) as descriptor:
                    os.write(descriptor, b"%d" % index)
            except FileExistsError:
                pass

    join_processes(*(start_process(create_files, shared_directories[index % 2], index)
                     for index in range(4)))
    assert [path.stat().st_size for path in shared_directories[0].iterdir()] == [1] * 100


def test_concurrent_creates_open_the_same_file(shared_directories):
    def append_to_files(directory):
        for file_index in range(100):
            with open(directory / str(file_index), "ab") as file:
                file.write(b"x")

    join_processes(*(start_process(append_to_files, directory)
                     for directory in shared_directories * 2))
    assert [path.read_bytes() for path in shared_directories[1].iterdir()] == [b"xxxx"] * 100


def test_invalid_operations_return_posix_errors(shared_directories):
    first, second = shared_directories
    (first / "directory/child").mkdir(parents=True)
    (first / "empty").mkdir()
    (first / "file").touch()
    for expected, operation in [
        (errno.ENOENT, lambda: (second / "absent").stat()),
        (errno.EEXIST, lambda: (second / "file").mkdir()),
        (errno.ENOTEMPTY, lambda: (second / "directory").rmdir()),
        (errno.ENOTEMPTY, lambda: (second / "empty").rename(second / "directory")),
        (errno.ENOTDIR, lambda: (second / "file").rmdir()),
        (errno.EISDIR, lambda: (second / "file").rename(second / "empty")),
        (errno.EINVAL, lambda: (second / "directory").rename(second / "directory/child/loop")),
        (errno.ENAMETOOLONG, lambda: (second / ("n" * 256)).touch()),
        (errno.EEXIST,
         lambda: rename_with_flags(second / "empty", second / "file", RENAME_NOREPLACE)),
        (errno.EINVAL,
         lambda: rename_with_flags(second / "empty", second / "file", RENAME_EXCHANGE)),
    ]:
        with expect_errno(expected):
            operation()
    rename_with_flags(second / "file", second / "renamed", RENAME_NOREPLACE)
    assert sorted(os.listdir(first)) == ["directory", "empty", "renamed"]


def test_names_are_arbitrary_bytes(shared_directories):
    first, second = map(bytes, shared_directories)
    names = [b"\xff\xfe", b"line\nbreak", b" ", "é".encode(), b"n" * 255]
    for name in names:
        os.mknod(first + b"/" + name)
    assert sorted(os.listdir(second)) == sorted(names)


def test_listing_spans_pages_and_tolerates_removal(shared_directories):
    first, second = shared_directories
    names = [f"{index:05}" for index in range(2200)]
    join_processes(*(
        start_process(lambda part: [os.mknod(first / name) for name in part], names[index::2])
        for index in range(2)
    ))
    listed_names = []
    with os.scandir(second) as entries:
        for entry in entries:
            assert entry.is_file()
            listed_names.append(entry.name)
            if len(listed_names) % 10 == 0:
                os.unlink(entry.path)
    assert listed_names == names
    assert len(os.listdir(first)) == 1980


def test_rename_and_hard_link_cross_partitions(shared_directories):
    first, second = shared_directories
    source, target = create_directories_in_two_partitions(first)
    (first / source / "file").write_bytes(b"new")
    (first / target / "file").write_bytes(b"old")
    inode_number = (first / source / "file").stat().st_ino
    (first / source / "file").rename(first / target / "file")
    assert os.listdir(second / source) == []
    assert (second / target / "file").stat().st_ino == inode_number

    os.link(second / target / "file", second / source / "link")
    assert (first / target / "file").stat().st_nlink == 2
    with open_descriptor(first / target / "file", os.O_WRONLY | os.O_APPEND) as descriptor:
        (second / target / "file").unlink()
        os.write(descriptor, b"er")
        assert (second / source / "link").read_bytes() == b"newer"
        (second / source / "link").unlink()
        with expect_errno(errno.ESTALE):
            os.write(descriptor, b"!")


def test_symlinks_and_special_files(shared_directories):
    first, second = shared_directories
    (first / "target").write_bytes(b"contents")
    (first / "link").symlink_to("target")
    os.mkfifo(first / "fifo")
    assert os.readlink(second / "link") == "target"
    assert (second / "link").read_bytes() == b"contents"
    assert (second / "link").lstat().st_size == len("target")
    assert stat.S_ISFIFO((second / "fifo").stat().st_mode)


def test_mode_and_timestamps_are_stored(shared_directories):
    first, second = shared_directories
    (first / "file").touch()
    (first / "file").chmod(0o640)
    os.utime(first / "file", ns=(-1_500_000_001, 1_234_567_890_123_456_789))
    status = (second / "file").stat()
    assert stat.S_IMODE(status.st_mode) == 0o640
    assert (status.st_atime_ns, status.st_mtime_ns) == (-1_500_000_001, 1_234_567_890_123_456_789)


def test_own_create_updates_the_directory_mtime_at_once(shared_directories):
    directory = shared_directories[0]
    os.utime(directory, (1, 1))
    assert directory.stat().st_mtime == 1
    os.mknod(directory / "file")
    assert directory.stat().st_mtime_ns == (directory / "file").stat().st_ctime_ns


def test_extended_attributes(shared_directories):
    first, second = (directory / "file" for directory in shared_directories)
    first.touch()
    os.setxattr(first, "user.shot", b"\x00\xff" * 1000)
    os.setxattr(first, "user.empty", b"")
    assert os.getxattr(second, "user.shot") == b"\x00\xff" * 1000
    assert os.getxattr(second, "user.empty") == b""
    assert sorted(os.listxattr(second)) == ["user.empty", "user.shot"]
    os.removexattr(second, "user.empty")
    for expected, operation in [
        (errno.ENODATA, lambda: os.getxattr(first, "user.empty")),
        (errno.ENODATA, lambda: os.removexattr(first, "user.empty")),
        (errno.ENODATA, lambda: os.setxattr(first, "user.empty", b"", os.XATTR_REPLACE)),
        (errno.EEXIST, lambda: os.setxattr(first, "user.shot", b"", os.XATTR_CREATE)),
        (errno.EOPNOTSUPP, lambda: os.setxattr(first, "security.label", b"")),
    ]:
        with expect_errno(expected):
            operation()


def test_statfs_reports_capacity(shared_cluster):
    usage = os.statvfs(shared_cluster.mounts[0])
    assert 0 < usage.f_bavail <= usage.f_blocks
    assert usage.f_namemax == 255
