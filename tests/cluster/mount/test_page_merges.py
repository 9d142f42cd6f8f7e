"""A page write commits the bytes that a program has stored, and keeps those of other clients."""

import errno
import mmap
import os
import random
import time

import pytest

from conftest import run_cluster
from local_cluster import wait_until
from mount_support import add_mount, expect_errno, join_processes, open_descriptor, start_process
from test_file_watches import LONG_TIMEOUT_SETTINGS
from test_kernel_cache_limits import get_errno
from test_mappings_beside_calls import clear_range
from test_page_writes import map_file, pytestmark  # noqa: F401
from test_takeover import ReplaceableMount

PAGE_SIZE = mmap.PAGESIZE


@pytest.fixture(scope="module")
def shared_cluster():
    """No mount misses a change in this cluster, even on a loaded machine."""
    with run_cluster(node_count=14, mount_count=2, settings=LONG_TIMEOUT_SETTINGS) as cluster:
        yield cluster


@pytest.fixture
def paths(shared_directories):
    return [directory / "file" for directory in shared_directories]


@pytest.mark.parametrize("size", [100, 2 * PAGE_SIZE])
def test_store_survives_a_write_to_other_bytes_of_its_page(paths, size):
    paths[0].write_bytes(b"." * size)
    with map_file(paths[0]) as (_, mapping), open_descriptor(paths[1], os.O_WRONLY) as writer:
        mapping[0:3] = b"a.a"
        os.pwrite(writer, b"b", 1)
    assert paths[1].read_bytes() == b"aba".ljust(size, b".")


def test_store_survives_a_truncation_of_other_bytes_of_its_page(paths):
    paths[0].write_bytes(b"." * 2 * PAGE_SIZE)
    with map_file(paths[0]) as (_, mapping):
        mapping[:1] = b"a"
        os.truncate(paths[1], 2)
    assert paths[1].read_bytes() == b"a."


def test_mappings_of_two_mounts_keep_each_others_bytes(paths):
    paths[0].write_bytes(bytes(PAGE_SIZE))
    with map_file(paths[0]) as (_, first), map_file(paths[1]) as (_, second):
        first[0:4:2] = b"aa"
        second[1:4:2] = b"bb"
        first.flush()
        second.flush()
    assert paths[0].read_bytes() == b"abab".ljust(PAGE_SIZE, b"\0")


@pytest.mark.parametrize("is_rewritten", [False, True])
def test_store_is_merged_after_the_eviction_of_its_page_copy(paths, is_rewritten):
    size = 260 << 20
    paths[0].write_bytes(b"." * PAGE_SIZE)
    os.truncate(paths[0], size)
    with map_file(paths[0]) as (_, mapping), open_descriptor(paths[1], os.O_WRONLY) as writer:
        mapping[2:3] = b"c"
        if is_rewritten:
            mapping.flush()
        assert not any(mapping[PAGE_SIZE::PAGE_SIZE])
        mapping[:1] = b"a"
        os.pwrite(writer, b"b", 1)
    with paths[1].open("rb") as file:
        assert file.read(4) == b"abc."


def test_store_is_merged_after_a_takeover(shared_cluster, paths):
    paths[0].write_bytes(b"." * PAGE_SIZE)
    with add_mount(shared_cluster) as (root, _), open_descriptor(paths[1], os.O_WRONLY) as writer:
        mount = ReplaceableMount(shared_cluster, root, paths[0].parent.name, None)
        with map_file(mount.directory / "file") as (_, mapping):
            assert mapping[:1] == b"."
            mount.replace_process()
            mapping[:1] = b"a"
            os.pwrite(writer, b"b", 1)
    assert paths[1].read_bytes()[:3] == b"ab."


def test_stores_of_two_mounts_to_one_page_never_conflict(paths):
    def increment_byte(index):
        with map_file(paths[index % 2]) as (_, mapping):
            for value in range(1, 61):
                mapping[index] = value
                mapping.flush()

    paths[0].write_bytes(bytes(PAGE_SIZE))
    join_processes(*[start_process(increment_byte, index) for index in range(4)], timeout=180)
    assert paths[0].read_bytes()[:5] == bytes([60, 60, 60, 60, 0])


def test_msync_keeps_the_concurrent_appends_of_another_mount(shared_directories):
    records = [b"%07d\n" % index for index in range(400)]

    def append_records(path):
        with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor:
            for record in records:
                os.write(descriptor, record)
                time.sleep(random.choice([0, 0.002, 0.005]))

    def update_header(name):
        local, remote = (directory / name for directory in shared_directories)
        local.write_bytes(bytes(8))
        appender = start_process(append_records, remote)
        counter = 0
        with open_descriptor(local, os.O_RDWR) as descriptor, mmap.mmap(descriptor, 8) as mapping:
            while counter == 0 or appender.is_alive():
                counter += 1
                mapping[:] = b"%08d" % counter
                mapping.flush()
                time.sleep(random.choice([0, 0.0002, 0.002]))
        join_processes(appender)
        assert remote.read_bytes() == b"%08d" % counter + b"".join(records)

    for name in ("first", "second"):
        update_header(name)


def test_zeros_are_stored_over_the_acknowledged_append_of_another_mount(paths):
    paths[0].write_bytes(b"..")
    with open_descriptor(paths[0], os.O_RDWR) as descriptor, \
            open_descriptor(paths[1], os.O_WRONLY | os.O_APPEND) as appender:
        for size in range(4, 40, 2):
            os.write(appender, b"bb")
            with mmap.mmap(descriptor, size) as mapping:
                assert mapping[-2:] == b"bb"
                mapping[-2:] = bytes(2)
                mapping.flush()
    assert paths[1].read_bytes() == b"..".ljust(38, b"\0")


def test_conflict_fails_only_the_calls_that_acknowledge_stores(paths):
    paths[0].write_bytes(b"old")
    descriptor = os.open(paths[0], os.O_RDWR)
    with mmap.mmap(descriptor, 0) as mapping, open_descriptor(paths[0], os.O_RDONLY) as reader, \
            open_descriptor(paths[1], os.O_WRONLY) as writer:
        mapping[:] = b"aaa"
        os.pwrite(writer, b"bbb", 0)
        assert os.pread(reader, 3, 0) == b"bbb"
        with expect_errno(errno.EIO):
            mapping.flush()
    with expect_errno(errno.EIO):
        os.close(descriptor)


def test_store_is_merged_after_a_leader_failure(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2, arguments=["--partitions", 1],
                            settings={"metadata.watch_timeout_ms": 1000})
    local, remote = (mount / "file" for mount in cluster.mounts)
    local.write_bytes(b"..")
    status = cluster.get_report("status")["partitions"][0]
    storage_indexes = [index for index in range(14) if f"node.{index}" not in status["members"]][:3]
    with map_file(local) as (_, mapping), open_descriptor(remote, os.O_WRONLY) as writer:
        mapping[1:] = b"a"
        # A hole punch needs no shards, so only the page write waits for the next leader.
        cluster.pause_nodes(storage_indexes)
        wait_until(lambda: get_errno(clear_range, writer, 0, 1) == 0)
        cluster.kill_nodes([int(status["leader"].removeprefix("node."))])
        # The attempt that the former leader has verified fails meanwhile.
        time.sleep(3)
        cluster.resume_nodes(storage_indexes)
    assert remote.read_bytes() == b"\0a"
