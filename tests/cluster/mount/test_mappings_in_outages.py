"""A mount without `hard` keeps a mapping usable through an outage that exceeds its timeouts."""

import contextlib
import ctypes
import errno
import mmap
import os
import signal
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from history_checker import system_calls
from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
from mount_support import FORK_CONTEXT, add_mount, join_processes, open_descriptor, start_process
from test_blocked_writes import MAX_WRITE_SECONDS
from test_cut_off_mounts import SETTINGS, read_kernel_size
from test_lost_locks import start_cluster_with_two_partitions
from test_mapping_limits import wait_for_request
from test_page_writes import map_file, pytestmark  # noqa: F401

NODE_COUNT = 14
# The kernel repeats a failed page read, and each attempt of a page read or write has 10 s.
OUTAGE_SECONDS = 23


def test_stores_and_reads_of_a_mapping_outlast_an_outage(start_cluster):
    cluster = start_cluster(node_count=NODE_COUNT, arguments=["--partitions", 1])
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"old")
    # The kernel's read of its header must not count as an asynchronous read.
    (script_path := path.with_name("script")).write_text("#!/bin/sh\n")
    script_path.chmod(0o755)
    subprocess.run([script_path], check=True)
    read_end, write_end = os.pipe()
    readers = [os.open(path, os.O_RDONLY) for _ in range(2)]
    with map_file(path) as (_, mapping), ThreadPoolExecutor(3) as executor, \
            open(read_end, "rb", 0) as pipe_reader, open(write_end, "wb", 0) as pipe_writer:
        mapping[:] = b"new"
        cluster.pause_nodes(range(NODE_COUNT))
        time.sleep(1)
        write = executor.submit(pipe_writer.write, mapping)
        # The calls of another descriptor must not start the timeout of the page write.
        read = executor.submit(os.pread, readers[0], 3, 0)
        close = executor.submit(os.close, readers[1])
        time.sleep(OUTAGE_SECONDS)
        cluster.resume_nodes(range(NODE_COUNT))
        assert pipe_reader.read(write.result(60)) == b"new"
        mapping.flush()
        close.result(60)
        assert read.exception(60).errno == errno.EIO
        os.close(readers[0])
    assert path.read_bytes() == b"new"


def test_hard_mount_survives_the_kill_of_a_process_with_uncommitted_pages(start_cluster):
    """The process's last FLUSH is answered early, so its RELEASE waits for the same page write."""
    def store_to_mapping():
        with map_file(root / "file") as (descriptor, mapping):
            mapping[:] = b"new"
            is_stored.set()
            wait_until(lambda: is_paused.value and read_kernel_size(descriptor) > 3)
            os.kill(os.getpid(), signal.SIGKILL)

    # The longer lease keeps the page dirty until the outage.
    cluster = start_cluster(node_count=NODE_COUNT, settings=SETTINGS, arguments=["--partitions", 1])
    (path := cluster.mounts[0] / "file").write_bytes(b"old")
    is_stored, is_paused = FORK_CONTEXT.Event(), FORK_CONTEXT.RawValue("b")
    with add_mount(cluster, "-o", "hard") as (root, _):
        process = start_process(store_to_mapping)
        assert is_stored.wait(60)
        cluster.pause_nodes(range(NODE_COUNT))
        try:
            is_paused.value = True
            process.join(60)
            # The kernel sends the RELEASE in the background.
            time.sleep(0.5)
        finally:
            cluster.resume_nodes(range(NODE_COUNT))
        assert process.exitcode == -signal.SIGKILL
        wait_until(lambda: (root / "file").read_bytes() == b"new")
    assert path.read_bytes() == b"new"


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="the page fault must not fail")
def test_write_is_refused_in_time_behind_the_fault_of_a_dropped_page(start_cluster):
    """The fault's process must survive, also while this test is expected to fail."""
    cluster = start_cluster(node_count=NODE_COUNT, arguments=["--partitions", 1])
    (path := cluster.mounts[0] / "file").write_bytes(b"old")
    with open_descriptor(path, os.O_WRONLY) as writer, \
            open_descriptor(path, os.O_RDONLY) as reader, \
            mmap.mmap(reader, 0, mmap.MAP_PRIVATE) as mapping, ThreadPoolExecutor(1) as executor:
        assert mapping[:] == b"old"
        cluster.pause_nodes(range(NODE_COUNT))
        try:
            wait_until(lambda: read_kernel_size(reader) > 3)
            process = start_process(lambda: mapping[0])
            wait_for_request(process)
            write = executor.submit(os.pwrite, writer, b"new", 0)
            is_in_time = bool(wait([write], MAX_WRITE_SECONDS).done)
        finally:
            cluster.resume_nodes(range(NODE_COUNT))
        join_processes(process)
    check_known_issue(is_in_time, "the write waited for the end of the outage")


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="a failed fault would split the write")
def test_write_from_a_dropped_page_is_refused_in_time(start_cluster):
    cluster = start_cluster(node_count=NODE_COUNT, arguments=["--partitions", 1])
    (path := cluster.mounts[0] / "source").write_bytes(b"old")
    with open_descriptor(path.with_name("log"), os.O_WRONLY | os.O_CREAT) as writer, \
            open_descriptor(path, os.O_RDONLY) as reader, \
            mmap.mmap(reader, 0, mmap.MAP_PRIVATE) as mapping, ThreadPoolExecutor(1) as executor:
        assert mapping[:] == b"old"
        cluster.pause_nodes(range(NODE_COUNT))
        try:
            wait_until(lambda: read_kernel_size(reader) > 3)
            write = executor.submit(os.writev, writer, [b"header", mapping])
            is_in_time = bool(wait([write], MAX_WRITE_SECONDS).done)
        finally:
            cluster.resume_nodes(range(NODE_COUNT))
        error = write.exception(60)
        assert error is None or error.errno in (errno.EIO, errno.ETIMEDOUT)
    assert path.with_name("log").read_bytes() in (b"", b"headerold")
    check_known_issue(is_in_time, "the write waited for the end of the outage")


def wait_in_sleep():
    time.sleep(0.5)


def wait_in_read():
    reader, writer = socket.socketpair()
    with reader, writer, contextlib.suppress(BlockingIOError):
        reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 0, 500_000))
        os.read(reader.fileno(), 1)


@pytest.mark.parametrize("options, wait_in_call", [
    ("rw", wait_in_sleep), ("async_dio", wait_in_sleep), ("async_dio", wait_in_read),
])
def test_asynchronous_read_into_a_mapping_outlasts_an_outage(start_cluster, options, wait_in_call):
    def read_into_mapping():
        requests = [((ctypes.c_char * 3).from_buffer(mapping), 0, 0)]
        with system_calls.start_aio(system_calls.IOCB_CMD_PREAD, source, requests) as results:
            # With async_dio, the mount finds the thread in this call, as in a wait for an eventfd.
            wait_in_call()
        return results

    # The longer lease lets the read pin the page before the expiry.
    cluster = start_cluster(node_count=NODE_COUNT, settings=SETTINGS, arguments=["--partitions", 1])
    (cluster.mounts[0] / "source").write_bytes(b"new")
    (path := cluster.mounts[0] / "target").write_bytes(b"old")
    with add_mount(cluster, "-o", options) as (root, _), \
            map_file(root / "target") as (_, mapping), \
            open_descriptor(root / "source", os.O_RDONLY) as source, \
            ThreadPoolExecutor(1) as executor:
        assert read_into_mapping() == [3]
        mapping[:] = b"old"
        mapping.flush()
        cluster.pause_nodes(range(NODE_COUNT))
        try:
            read = executor.submit(read_into_mapping)
            wait_until(lambda: read_kernel_size(source) > 3)
            time.sleep(0.3)
        finally:
            cluster.resume_nodes(range(NODE_COUNT))
        assert read.result(60) == [3]
        mapping.flush()
    assert path.read_bytes() == b"new"


def test_page_write_succeeds_beside_those_of_an_unavailable_partition(start_cluster):
    cluster, directory, victims = start_cluster_with_two_partitions(start_cluster)
    (blocked_path := directory / "file").write_bytes(bytes(16 << 20))
    (path := cluster.mounts[0] / "file").write_bytes(b"old")
    with map_file(blocked_path) as (blocked_descriptor, blocked_mapping), \
            map_file(path) as (_, mapping), ThreadPoolExecutor(1) as executor:
        blocked_mapping[:] = b"x" * len(blocked_mapping)
        cluster.pause_nodes(victims)
        try:
            blocked_call = executor.submit(os.fsync, blocked_descriptor)
            time.sleep(1)
            mapping[:] = b"new"
            mapping.flush()
            assert not blocked_call.done()
        finally:
            cluster.resume_nodes(victims)
        blocked_call.result(60)
    assert path.read_bytes() == b"new"
