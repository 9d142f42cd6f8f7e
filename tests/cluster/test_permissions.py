"""Permission checks for unprivileged users."""

import errno
import os
import stat

import pytest

from mount_support import expect_errno, run_as_user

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
