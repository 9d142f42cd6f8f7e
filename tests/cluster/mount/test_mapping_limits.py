"""Known issues of shared mappings, where the kernel acts without a request."""

import contextlib
import ctypes
import errno
import mmap
import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from history_checker import system_calls
from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
from mount_support import (
    FORK_CONTEXT, add_mount, join_processes, open_descriptor, pause_mount, start_process,
)
from mount_variants import repeat_with_scheduling_delays
from test_file_watches import (  # noqa: F401
    read_with_sendfile, three_mounts, write_until_acknowledged,
)
from test_kernel_cache_limits import get_errno
from test_mappings_beside_calls import clear_range, delay_change
from test_page_writes import PAUSED_NODES, map_file, pytestmark  # noqa: F401

MNT_FORCE = 1


def wait_for_request(process):
    wait_until(lambda: Path(f"/proc/{process.pid}/wchan").read_text().startswith(
        ("request_wait", "fuse_", "__fuse_")), description="a FUSE request")


def map_without_fstat(descriptor):
    """mmap.mmap() calls fstat, which would wait for a paused mount."""
    ctypes.CDLL(None).mmap(None, ctypes.c_size_t(1), mmap.PROT_READ, mmap.MAP_SHARED, descriptor,
                           ctypes.c_long(0))


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="fuse_file_mmap drops pinned pages")
def test_asynchronous_read_into_a_mapping_is_stored(shared_cluster, shared_directories):
    """The read and the mmap must return, although the completion of the read locks the page."""
    def read_into_mapping():
        buffer = (ctypes.c_char * 3).from_buffer(mapping)
        buffer.raw = b"old"
        barrier.wait(60)
        barrier.wait(60)
        with system_calls.start_aio(system_calls.IOCB_CMD_PREAD, source,
                                    [(buffer, 0, 0)]) as results:
            barrier.wait(60)
        assert results == [3]

    barrier = FORK_CONTEXT.Barrier(2)
    (shared_directories[0] / "source").write_bytes(b"new")
    (target_path := shared_directories[0] / "target").write_bytes(b"old")
    with add_mount(shared_cluster, "-o", "async_dio") as (mount_point, pid):
        directory = mount_point / shared_directories[0].name
        with map_file(directory / "target") as (target, mapping), \
                open_descriptor(directory / "source", os.O_RDONLY) as source:
            reader = start_process(read_into_mapping)
            barrier.wait(60)
            with pause_mount(pid):
                barrier.wait(60)
                barrier.wait(60)
                mapper = start_process(map_without_fstat, target)
                wait_until(lambda: any(name in Path(f"/proc/{mapper.pid}/wchan").read_text()
                                       for name in ("folio", "writeback")))
            reader.join(30)
            if reader.is_alive():
                ctypes.CDLL(None).umount2(bytes(mount_point), MNT_FORCE)
                pytest.fail("the mount is deadlocked")
            join_processes(reader, mapper)
            mapping.flush()
    assert target_path.read_bytes() in (b"old", b"new")
    check_known_issue(target_path.read_bytes() == b"new", "the data of the read is lost")


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="fuse_file_fallocate clears pages late")
def test_store_to_the_hole_of_an_unfinished_punch_is_stored(shared_directories):
    """Only a store that overlaps the call, in time and in range, may be lost."""
    path, is_punch_pending = shared_directories[0] / "file", FORK_CONTEXT.RawValue("b")

    def punch_on_demand():
        if is_punch_pending.value:
            clear_range(descriptor, 0, 1)
            is_punch_pending.value = False

    lost_count = 0
    path.write_bytes(bytes(2))
    with map_file(path) as (descriptor, mapping), repeat_with_scheduling_delays(punch_on_demand):
        for _ in range(10):
            os.pwrite(descriptor, b"..", 0)
            is_punch_pending.value = True
            deadline = time.monotonic() + 60
            while mapping[0] != 0:
                assert time.monotonic() < deadline
            mapping[:] = b"xx"
            overlaps_call = is_punch_pending.value
            wait_until(lambda: not is_punch_pending.value)
            mapping.flush()
            if (stored := os.pread(descriptor, 2, 0)) != b"xx":
                assert overlaps_call and stored == b"\0x"
                lost_count += 1
    check_known_issue(lost_count == 0, f"{lost_count} stores were lost")


@pytest.mark.skipif(not system_calls.has_kernel_version(6, 9), reason="Linux 6.9 added the wait")
@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="fuse_file_cached_io_open deadlocks")
def test_first_mapping_returns_beside_an_overwrite_from_an_absent_page(
    shared_cluster, shared_directories
):
    path = shared_directories[0] / "file"

    def wait_for_page_lock(thread_id):
        wait_until(lambda: "folio" in Path(f"/proc/{thread_id}/wchan").read_text())

    def map_during_write():
        writer = threading.Thread(target=os.pwrite, args=(descriptor, mmap.mmap(-1, 1), 0))
        writer.start()
        wait_for_page_lock(writer.native_id)
        map_without_fstat(descriptor)

    path.write_bytes(b".")
    with open_descriptor(path, os.O_RDWR) as descriptor, \
            mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE) as private_mapping:
        # This page read holds the page's lock, and so makes both calls start together.
        with pause_mount(shared_cluster.get_pid(0, "client")):
            wait_for_request(reader := start_process(private_mapping.read))
            process = start_process(map_during_write)
            wait_for_page_lock(process.pid)
        process.join(2)
        has_returned = not process.is_alive()
        process.kill()
        process.join(10)
        assert not process.is_alive(), "SIGKILL did not end the deadlock"
        join_processes(reader)
    check_known_issue(has_returned, "pwrite and mmap did not return")


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="the order of the store is unknown")
def test_store_of_a_paused_mount_survives_a_write_to_other_bytes(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2)
    local, remote = (mount / "file" for mount in cluster.mounts)
    local.write_bytes(b"..")
    with contextlib.suppress(OSError), map_file(local) as (_, mapping), \
            open_descriptor(remote, os.O_WRONLY) as writer:
        mapping[1:] = b"a"
        with pause_mount(cluster.get_pid(0, "client")):
            write_until_acknowledged(writer, b"b")
    assert remote.read_bytes() in (b"b.", b"ba")
    check_known_issue(remote.read_bytes() == b"ba", "the store was discarded")


def test_sendfile_of_a_dirty_page_returns_an_acknowledged_change(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2)
    local, remote = (mount / "file" for mount in cluster.mounts)
    local.write_bytes(b"old")
    descriptor = os.open(local, os.O_RDWR)
    with mmap.mmap(descriptor, 0) as mapping, open_descriptor(remote, os.O_WRONLY) as writer:
        mapping[:1] = b"O"
        # A hole punch needs no shards, but the page write does.
        cluster.pause_nodes(PAUSED_NODES)
        wait_until(lambda: get_errno(clear_range, writer, 1, 2) == 0)
        data = read_with_sendfile(descriptor)
        cluster.resume_nodes(PAUSED_NODES)
    assert get_errno(os.close, descriptor) in (0, errno.EIO)
    assert data is None or data[1:] == bytes(2)


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="a truncation holds page writes back")
def test_sendfile_during_a_truncation_returns_an_acknowledged_change(three_mounts):  # noqa: F811
    local, remote, watched, watcher_pid = three_mounts
    local.write_bytes(b"old")
    sender, receiver = socket.socketpair()
    descriptor = os.open(local, os.O_RDWR)
    with sender, receiver, mmap.mmap(descriptor, 0) as mapping, open(watched), \
            open_descriptor(remote, os.O_WRONLY) as writer, ThreadPoolExecutor(1) as executor:
        mapping[:1] = b"O"
        with delay_change(watcher_pid, os.ftruncate, descriptor, 3):
            os.pwrite(writer, b"D", 2)
            send = executor.submit(os.sendfile, sender.fileno(), descriptor, 2, 1)
            time.sleep(0.5)
        data = receiver.recv(send.result(60))
    assert get_errno(os.close, descriptor) in (0, errno.EIO)
    assert data in (b"d", b"D")
    check_known_issue(data == b"D", f"sendfile returned {data!r}")
