"""Less common system calls that take a directory and a path, beside replacements of the file."""

import ctypes
import errno
import os
import struct

import pytest

from mount_support import expect_errno, open_descriptor
from mount_variants import mount_directory, repeat_in_background
from test_concurrent_replacements import AT_FDCWD, count_errors

FUTIMESAT, SETXATTRAT, REMOVEXATTRAT = 261, 463, 466
AT_EMPTY_PATH = 0x1000
ATTRIBUTE_NAME = b"user.tag"


def call_kernel(number, *arguments):
    if number == FUTIMESAT and os.uname().machine != "x86_64":
        pytest.skip("the number of futimesat is for x86")
    words = [ctypes.c_long(value) if isinstance(value, int) else value for value in arguments]
    if ctypes.CDLL(None, use_errno=True).syscall(number, *words) < 0:
        if ctypes.get_errno() == errno.ENOSYS:
            pytest.skip(f"system call {number} needs Linux 6.13")
        raise OSError(ctypes.get_errno(), f"system call {number}")


def call_futimesat(descriptor, path):
    call_kernel(FUTIMESAT, descriptor, path or None, None)


def call_setxattrat(descriptor, path):
    value = ctypes.create_string_buffer(1)
    arguments = struct.pack("QII", ctypes.addressof(value), len(value), 0)
    call_kernel(SETXATTRAT, descriptor, path, 0 if path else AT_EMPTY_PATH, ATTRIBUTE_NAME,
                arguments, len(arguments))


def call_removexattrat(descriptor, path):
    call_kernel(REMOVEXATTRAT, descriptor, path, 0 if path else AT_EMPTY_PATH, ATTRIBUTE_NAME)


CHANGES = [call_futimesat, call_setxattrat, call_removexattrat]


def replace_file(directory):
    path = directory / str(os.getpid())
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor:
        os.setxattr(descriptor, ATTRIBUTE_NAME, b"1")
    path.rename(directory / "file")


@pytest.mark.parametrize("options", ["rw", "attribute_timeout_ms=1000"])
@pytest.mark.parametrize("change", CHANGES)
def test_change_by_path_gives_no_estale_during_replacements(
    shared_cluster, shared_directories, change, options
):
    remote = shared_directories[1]
    with mount_directory(shared_cluster, remote, options) as local, \
            repeat_in_background(lambda: replace_file(remote), 4):
        counts = count_errors(lambda: change(AT_FDCWD, bytes(local / "file")), duration=2)
    if change is call_removexattrat:
        # The second removal from one file finds no attribute.
        del counts["ENODATA"]
    assert set(counts) == {"success"}, counts


@pytest.mark.parametrize("change", CHANGES)
def test_change_by_descriptor_does_not_reach_the_replacement(shared_directories, change):
    local, remote = shared_directories
    replace_file(remote)
    with open_descriptor(local / "file", os.O_WRONLY) as descriptor:
        replace_file(remote)
        change_time = (remote / "file").stat().st_ctime_ns
        with expect_errno(errno.ESTALE):
            change(descriptor, b"")
    assert (remote / "file").stat().st_ctime_ns == change_time
