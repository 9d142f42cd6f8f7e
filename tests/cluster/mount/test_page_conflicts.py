"""A page write replaces only the bytes that its page was read from."""

import contextlib
import errno
import mmap
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from mount_support import expect_errno, open_descriptor, pause_mount
from mount_variants import repeat_in_background
from test_mappings_beside_calls import clear_range
from test_page_writes import map_file, pytestmark  # noqa: F401

PAGE_SIZE = mmap.PAGESIZE


@contextlib.contextmanager
def map_with_lost_stores(path):
    """Yield a mapping whose msync, fsync and close must fail after the block."""
    descriptor = os.open(path, os.O_RDWR)
    with mmap.mmap(descriptor, 0) as mapping:
        yield mapping
        with expect_errno(errno.EIO):
            mapping.flush()
    for call in (os.fsync, os.close):
        with expect_errno(errno.EIO):
            call(descriptor)


@pytest.mark.parametrize("size", [2 * PAGE_SIZE - 1, 3 * PAGE_SIZE])
@pytest.mark.parametrize("change_file", [
    lambda descriptor: os.pwrite(descriptor, b"b", PAGE_SIZE + 1),
    lambda descriptor: clear_range(descriptor, PAGE_SIZE + 1, 1),
    lambda descriptor: os.ftruncate(descriptor, PAGE_SIZE + 1),
], ids=["write", "punch", "truncation"])
def test_store_keeps_the_change_of_another_mount_to_its_page(shared_directories, change_file, size):
    local, remote = (directory / "file" for directory in shared_directories)
    local.write_bytes(b"." * size)
    expected_path = remote.with_name("expected")
    expected_path.write_bytes((b"a" * PAGE_SIZE + b"." * PAGE_SIZE + b"a" * PAGE_SIZE)[:size])
    with map_with_lost_stores(local) as mapping:
        mapping[:] = b"a" * size
        for path in (remote, expected_path):
            with open_descriptor(path, os.O_WRONLY) as descriptor:
                change_file(descriptor)
    assert remote.read_bytes() == expected_path.read_bytes()
    with map_file(local) as (_, mapping):
        mapping[PAGE_SIZE] = 1
        mapping.flush()
    assert remote.read_bytes()[PAGE_SIZE] == 1


def test_store_of_a_paused_mount_keeps_an_acknowledged_write(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2)
    local, remote = (mount / "file" for mount in cluster.mounts)
    local.write_bytes(b"..")
    with map_with_lost_stores(local) as mapping, open_descriptor(remote, os.O_WRONLY) as writer:
        mapping[:1] = b"a"
        with pause_mount(cluster.get_pid(0, "client")):
            os.pwrite(writer, b"b", 1)
    assert remote.read_bytes() == local.read_bytes() == b".b"


def test_constant_page_writes_undo_no_write_of_another_mount(shared_directories):
    def store_first_byte():
        try:
            with map_file(local) as (_, mapping):
                mapping[0] ^= 1
        except OSError as error:
            assert error.errno == errno.EIO

    local, remote = (directory / "file" for directory in shared_directories)
    local.write_bytes(bytes(PAGE_SIZE))
    with open_descriptor(remote, os.O_WRONLY) as writer, repeat_in_background(store_first_byte):
        for offset in range(1, 100):
            os.pwrite(writer, b"w", offset)
    assert remote.read_bytes()[1:100] == b"w" * 99


def test_store_succeeds_after_its_page_gets_other_extents(shared_directories):
    """Compaction has the same effect as this rewrite."""
    local, remote = (directory / "file" for directory in shared_directories)
    data = random.randbytes(PAGE_SIZE)
    local.write_bytes(data * 2)
    with map_file(local) as (_, mapping), open_descriptor(remote, os.O_WRONLY) as writer:
        mapping[:3] = b"new"
        os.pwrite(writer, data + b"other", 0)
        mapping.flush()
    assert remote.read_bytes() == b"new" + data[3:] + b"other" + data[5:]


def test_store_survives_a_truncation_of_its_mount_within_its_page(shared_directories):
    local, remote = (directory / "file" for directory in shared_directories)
    local.write_bytes(b"." * 2 * PAGE_SIZE)
    with map_file(local) as (descriptor, mapping):
        mapping[::PAGE_SIZE] = b"aa"
        os.ftruncate(descriptor, 2)
        os.fsync(descriptor)
    assert remote.read_bytes() == b"a."


def test_mapping_of_more_extents_than_one_commit_compares_is_stored(shared_directories):
    local, remote = (directory / "file" for directory in shared_directories)
    size = 2 * 4200
    with open_descriptor(remote, os.O_WRONLY | os.O_CREAT) as writer, \
            ThreadPoolExecutor(32) as executor:
        os.ftruncate(writer, size)
        list(executor.map(lambda offset: os.pwrite(writer, b".", offset), range(0, size, 2)))
    with map_file(local) as (_, mapping):
        mapping[:] = b"a" * size
        mapping.flush()
    assert remote.read_bytes() == b"a" * size
