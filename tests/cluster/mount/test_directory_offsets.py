"""Listings that continue at an offset, as those of a file server do."""

import ctypes
import errno
import os
import struct

import pytest

from known_issue import KnownIssue, check_known_issue
from mount_support import expect_errno, open_descriptor
from mount_variants import mount_directory
from nfs_support import run_as_server

LIBC = ctypes.CDLL(None, use_errno=True)


def read_entry(descriptor, offset):
    """Return the name at `offset` and the next offset, or None. Names have at most 4 bytes."""
    os.lseek(descriptor, offset, os.SEEK_SET)
    buffer = ctypes.create_string_buffer(24)
    length = LIBC.getdents64(descriptor, buffer, len(buffer))
    if length < 0:
        raise OSError(ctypes.get_errno(), "getdents64")
    _, next_offset, _, _, name = struct.unpack("=QqHB5s", buffer.raw)
    return (name.partition(b"\0")[0].decode(), next_offset) if length else None


@pytest.mark.parametrize("variant", ["rw", "attribute_timeout_ms=60000"])
@pytest.mark.parametrize("reopens_directory", [False, True])
def test_listing_returns_each_name_once_during_changes(
    shared_cluster, shared_directories, variant, reopens_directory
):
    remote = shared_directories[1]
    names = [f"f{index:02}" for index in range(12)]
    for name in names:
        os.mknod(remote / name)
    with mount_directory(shared_cluster, shared_directories[0], variant) as directory, \
            open_descriptor(directory, os.O_RDONLY) as first_descriptor:
        offset = 0
        for expected_name in [".", "..", *names]:
            with open_descriptor(directory, os.O_RDONLY) as new_descriptor:
                descriptor = new_descriptor if reopens_directory else first_descriptor
                name, offset = read_entry(descriptor, offset)
            assert name == expected_name and offset < 2**31
            if name in names[:6]:
                os.unlink(remote / name)
            elif name in names:
                os.mknod(remote / f"a{name}")
        assert read_entry(first_descriptor, offset) is None


SERVER_PROGRAM = """
import ctypes, os, struct, sys
descriptor, buffer = os.open(sys.argv[1], os.O_RDONLY), ctypes.create_string_buffer(24)
os.lseek(descriptor, int(sys.argv[2]), os.SEEK_SET)
length = ctypes.CDLL(None).getdents64(descriptor, buffer, len(buffer))
_, offset, _, _, name = struct.unpack("=QqHB5s", buffer.raw)
print(name.partition(b"\\0")[0].decode() if length > 0 else length, offset)
"""


def read_entry_as_server(tmp_path, directory, offset):
    """Like read_entry(), but the name is "0" at the end, and "-1" after an error."""
    name, next_offset = run_as_server(tmp_path, SERVER_PROGRAM, directory, str(offset)).split()
    return name, int(next_offset)


@pytest.fixture
def gateway_directories(shared_cluster, shared_directories):
    if os.geteuid() != 0:
        pytest.skip("a server runs as root")
    for name in "abc":
        os.mknod(shared_directories[0] / name)
    with mount_directory(shared_cluster, shared_directories[0], "rw") as first, \
            mount_directory(shared_cluster, shared_directories[0], "rw") as second:
        yield first, second


def test_listing_continues_on_another_gateway(gateway_directories, tmp_path):
    offset = 0
    for index, expected_name in enumerate([".", "..", "a", "b", "c", "0"]):
        name, offset = read_entry_as_server(tmp_path, gateway_directories[index % 2], offset)
        assert name == expected_name


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="nfs-failover-ends-listings")
def test_listing_continues_on_another_gateway_after_a_removed_entry(gateway_directories, tmp_path):
    first, second = gateway_directories
    offset = 0
    for _ in range(3):
        name, offset = read_entry_as_server(tmp_path, first, offset)
    (first / name).unlink()
    next_name, _ = read_entry_as_server(tmp_path, second, offset)
    check_known_issue(next_name != "-1", "the second gateway refuses the offset")
    assert next_name == "b"


def test_offset_of_another_directory_is_refused(shared_directories):
    with open_descriptor(shared_directories[0], os.O_RDONLY) as first, \
            open_descriptor(shared_directories[0].parent, os.O_RDONLY) as second:
        _, offset = read_entry(first, 0)
        with expect_errno(errno.EINVAL):
            read_entry(second, offset)
