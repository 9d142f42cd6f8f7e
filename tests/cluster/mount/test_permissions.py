"""Permission checks for unprivileged users."""

import errno
import os
import stat

import pytest

from mount_support import expect_errno, open_descriptor, run_as_user
from mount_variants import mount_directory

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="switching users needs root")

OWNER_ID = 5001
OTHER_ID = 5002
GROUP_ID = 6000


@pytest.fixture
def directories(shared_directories):
    shared_directories[0].chmod(0o777)
    return shared_directories


def expect_user_error(uid, expected, function):
    def call_and_check():
        with expect_errno(expected):
            function()

    run_as_user(uid, call_and_check)


def test_change_of_file_mode_applies_on_another_mount_at_once(directories):
    first, second = (directory / "file" for directory in directories)
    run_as_user(OWNER_ID, lambda: first.write_bytes(b"contents"))
    assert (second.stat().st_uid, second.stat().st_gid) == (OWNER_ID, OWNER_ID)
    first.chmod(0o644)
    run_as_user(OTHER_ID, second.read_bytes)
    expect_user_error(OTHER_ID, errno.EACCES, lambda: second.write_bytes(b""))
    expect_user_error(OTHER_ID, errno.EPERM, lambda: second.chmod(0o777))
    first.chmod(0o600)
    expect_user_error(OTHER_ID, errno.EACCES, second.read_bytes)


def test_change_of_directory_mode_applies_on_another_mount_at_once(directories):
    first, second = directories
    (first / "file").touch()
    run_as_user(OTHER_ID, (second / "file").stat)
    first.chmod(0o700)
    expect_user_error(OTHER_ID, errno.EACCES, (second / "file").stat)


def test_sticky_directory_protects_the_files_of_other_users(directories):
    first, second = directories
    first.chmod(0o1777)
    run_as_user(OWNER_ID, (first / "file").touch)
    expect_user_error(OTHER_ID, errno.EPERM, (second / "file").unlink)
    run_as_user(OWNER_ID, (second / "file").unlink)


def test_setgid_directory_passes_on_its_group(directories):
    first, second = directories
    os.chown(first, 0, GROUP_ID)
    first.chmod(0o2770)
    run_as_user(OWNER_ID, (first / "child").mkdir, groups=[GROUP_ID])
    run_as_user(OWNER_ID, (first / "child/file").touch, groups=[GROUP_ID])
    assert (second / "child").stat().st_mode & stat.S_ISGID
    assert (second / "child/file").stat().st_gid == GROUP_ID


@pytest.mark.parametrize("flags, data", [(0, b"data"), (os.O_TRUNC, b"")])
def test_unprivileged_modification_clears_set_id_bits(directories, flags, data):
    first, second = (directory / "file" for directory in directories)
    first.write_bytes(b"program")
    first.chmod(0o6777)
    run_as_user(OTHER_ID, lambda: os.write(os.open(first, os.O_WRONLY | flags), data))
    assert stat.S_IMODE(second.stat().st_mode) == 0o777


@pytest.mark.parametrize("groups, expected_mode", [([], 0o666), ([GROUP_ID], 0o2666)])
@pytest.mark.parametrize("change", [
    lambda path: os.write(os.open(path, os.O_WRONLY), b"data"),
    lambda path: os.truncate(path, 1),
    lambda path: os.posix_fallocate(os.open(path, os.O_WRONLY), 0, 500),
    lambda path: os.copy_file_range(*[os.open(path, os.O_RDWR)] * 2, 3, 0, 4),
], ids=["write", "truncate", "fallocate", "copy_file_range"])
def test_only_a_member_keeps_a_setgid_bit_without_group_execution(
    directories, change, groups, expected_mode
):
    first, second = (directory / "file" for directory in directories)
    first.write_bytes(b"program")
    os.chown(first, OWNER_ID, GROUP_ID)
    first.chmod(0o2666)
    run_as_user(OTHER_ID, lambda: change(first), groups)
    assert stat.S_IMODE(second.stat().st_mode) == expected_mode


@pytest.mark.parametrize("create, flags", [
    (os.mknod, os.O_RDONLY), (os.mknod, os.O_WRONLY), (os.mkdir, os.O_RDONLY),
])
@pytest.mark.parametrize("change", [
    lambda descriptor: os.fchmod(descriptor, 0o4777),
    lambda descriptor: os.fchown(descriptor, OWNER_ID, -1),
    lambda descriptor: os.fchown(descriptor, -1, OWNER_ID),
    lambda descriptor: os.utime(descriptor, (1, 1)),
], ids=["chmod", "chown", "chgrp", "utime"])
def test_former_owner_cannot_change_attributes(directories, create, flags, change):
    first, second = (directory / "entry" for directory in directories)
    run_as_user(OWNER_ID, lambda: create(first))
    with open_descriptor(first, flags) as descriptor:
        os.chown(second, OTHER_ID, OTHER_ID)
        expected_status = second.stat()
        expect_user_error(OWNER_ID, errno.EPERM, lambda: change(descriptor))
    assert second.stat() == expected_status


def test_owner_cannot_set_the_setgid_bit_for_a_new_foreign_group(directories):
    first, second = (directory / "file" for directory in directories)
    run_as_user(OWNER_ID, first.touch)
    # The kernel keeps the old group only if the file is not open for reading.
    with open_descriptor(first, os.O_WRONLY) as descriptor:
        os.chown(second, -1, GROUP_ID)
        expect_user_error(OWNER_ID, errno.EPERM, lambda: os.fchmod(descriptor, 0o2755))
    assert not second.stat().st_mode & stat.S_ISGID


@pytest.mark.parametrize("is_mode_cached", [False, True])
@pytest.mark.parametrize("change, flags", [
    (lambda descriptor: os.ftruncate(descriptor, 5), os.O_RDWR),
    (lambda descriptor: os.ftruncate(descriptor, 5), os.O_WRONLY),
    (lambda descriptor: os.posix_fallocate(descriptor, 0, 500), os.O_RDWR),
    (lambda descriptor: os.posix_fallocate(descriptor, 0, 500), os.O_WRONLY),
    (lambda descriptor: os.copy_file_range(descriptor, descriptor, 3, 0, 4), os.O_RDWR),
], ids=["ftruncate", "ftruncate-O_WRONLY", "fallocate", "fallocate-O_WRONLY", "copy_file_range"])
def test_change_of_contents_clears_set_id_bits_from_another_mount(
    directories, change, flags, is_mode_cached
):
    first, second = (directory / "file" for directory in directories)
    run_as_user(OWNER_ID, lambda: first.write_bytes(b"program"))
    with open_descriptor(first, flags) as descriptor:
        os.chown(second, OTHER_ID, OTHER_ID)
        second.chmod(0o6755)
        if is_mode_cached:
            os.fstat(descriptor)
        run_as_user(OWNER_ID, lambda: change(descriptor))
    assert stat.S_IMODE(second.stat().st_mode) == 0o755


def test_chown_clears_set_id_bits_from_another_mount(directories):
    first, second = (directory / "file" for directory in directories)
    with open_descriptor(first, os.O_RDONLY | os.O_CREAT) as descriptor:
        second.chmod(0o4755)
        os.fchown(descriptor, OTHER_ID, -1)
    assert stat.S_IMODE(second.stat().st_mode) == 0o755


def test_truncation_does_not_restore_a_cached_mode(shared_cluster, directories):
    variant = "attribute_timeout_ms=600000"
    with mount_directory(shared_cluster, directories[0], variant) as cached_directory:
        (cached_directory / "file").touch()
        (cached_directory / "file").chmod(0o2777)
        (directories[1] / "file").chmod(0o666)
        run_as_user(OTHER_ID, lambda: (cached_directory / "file").write_bytes(b""))
    assert stat.S_IMODE((directories[1] / "file").stat().st_mode) == 0o666


def test_fchown_keeps_the_mode_and_size_that_another_mount_has_set(shared_directories):
    local, remote = (directory / "file" for directory in shared_directories)
    with open(local, "ab", 0) as file:
        for size, uid in ((2, OWNER_ID), (4, -1)):
            file.write(b"a")
            os.fchmod(file.fileno(), 0o4700)
            os.truncate(remote, size)
            remote.chmod(0o4755)
            os.fchown(file.fileno(), uid, -1)
            for status in remote.stat(), os.fstat(file.fileno()):
                assert (status.st_mode & 0o7777, status.st_size) == (0o755, size)


def test_directory_mode_applies_at_once_on_the_mount_that_sets_it(shared_directories):
    def change_mode_and_search():
        for _ in range(20):
            os.fchmod(descriptor, 0o700)
            os.stat("file", dir_fd=descriptor)
            os.fchmod(descriptor, 0o600)
            with pytest.raises(PermissionError):
                os.stat("file", dir_fd=descriptor)

    (shared_directories[0] / "file").touch()
    os.chown(shared_directories[0], OWNER_ID, OWNER_ID)
    with open_descriptor(shared_directories[0], os.O_RDONLY) as descriptor:
        run_as_user(OWNER_ID, change_mode_and_search)
