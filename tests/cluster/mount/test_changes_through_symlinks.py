"""Changes by path of a file that another mount keeps replacing by rename."""

import collections
import ctypes
import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from mount_support import expect_errno, open_descriptor
from mount_variants import repeat_in_background


def test_change_by_path_of_a_replaced_file_succeeds(shared_directories):
    def replace_file():
        temporary_path = remote / str(os.getpid())
        temporary_path.touch()
        temporary_path.rename(remote / "file")

    local, remote = shared_directories
    (local / "link").symlink_to("file")
    changes = {"chmod": lambda path: path.chmod(0o644), "utime": lambda path: os.utime(path),
               "truncate": lambda path: os.truncate(path, 1)}
    error_counts, round_count, end_time = collections.Counter(), 0, time.monotonic() + 15
    with repeat_in_background(replace_file, 3):
        while time.monotonic() < end_time:
            round_count += 1
            for call_name, change in changes.items():
                for name in ("file", "link"):
                    try:
                        change(local / name)
                    except OSError as error:
                        error_counts[call_name, name, errno.errorcode[error.errno]] += 1
    assert not error_counts, f"round_count={round_count}"


@pytest.mark.parametrize("has_equal_name", [False, True])
@pytest.mark.parametrize("change", [
    lambda path: os.truncate(path, 0), lambda path: os.truncate(path, 1),
    lambda path: os.chmod(path, 0o666), lambda path: os.setxattr(path, "user.tag", b"1"),
], ids=["truncate_to_0", "truncate_to_1", "chmod", "setxattr"])
def test_change_through_a_descriptor_path_spares_the_replacement(
    shared_directories, change, has_equal_name
):
    """Like a bind mount, such a path reaches the replaced file without a lookup."""
    local, remote = shared_directories
    with open_descriptor("/dev/null", os.O_RDONLY) as descriptor:
        name = str(descriptor) if has_equal_name else "file"
        (remote / name).write_bytes(b"old")
        for _ in range(4):
            with open_descriptor(local / name, os.O_RDWR) as file:
                os.dup2(file, descriptor)
            (remote / "next").write_bytes(b"new")
            (remote / "next").chmod(0o644)
            (remote / "next").rename(remote / name)
            with expect_errno(errno.ESTALE):
                change(f"/proc/self/fd/{descriptor}")
            assert (remote / name).read_bytes() == b"new"


def test_equal_call_in_another_directory_spares_the_replacement(
    shared_directories, tmp_path, monkeypatch
):
    def truncate_file():
        # The mount also compares the registers of the unused arguments.
        number = {"x86_64": 76, "aarch64": 45}[os.uname().machine]
        result = ctypes.CDLL(None, use_errno=True).syscall(number, path, 1, 0, 0, 0, 0)
        return ctypes.get_errno() if result < 0 else 0

    local, remote = shared_directories
    for name in ("file", "next"):
        (remote / name).write_bytes(b"data")
    path, errors = b"file", []
    with open_descriptor(local / "file", os.O_PATH) as descriptor, \
            ThreadPoolExecutor(1) as executor:
        (tmp_path / "file").symlink_to(f"/proc/self/fd/{descriptor}")
        for directory in (local, tmp_path):
            monkeypatch.chdir(directory)
            errors.append(executor.submit(truncate_file).result())
            if directory == local:
                (remote / "next").rename(remote / "file")
    assert errors == [0, errno.ESTALE]
    assert (remote / "file").read_bytes() == b"data"
