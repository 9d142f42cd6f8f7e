"""Calls that use the kernel's size directly after the expiry of a watch's lease."""

import contextlib
import errno
import fcntl
import mmap
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
from mount_support import expect_errno, open_descriptor, pause_mount
from test_cut_off_mounts import read_kernel_size
from test_file_watches import write_until_acknowledged
from test_page_writes import pytestmark  # noqa: F401

FILE_COUNT = 16
FILE_SIZE = 100


def test_page_fault_during_a_pause_does_not_expose_the_inflated_size(start_cluster):
    def fault_and_send_file(descriptor, mapping):
        sender, receiver = socket.socketpair()
        with sender, receiver:
            # Unlike a subscript, it releases the interpreter's lock during the page fault.
            sender.send(mapping)
            return os.sendfile(sender.fileno(), descriptor, 0, mmap.PAGESIZE)

    cluster = start_cluster(node_count=14, mount_count=2, arguments=["--partitions", 1])
    directory = cluster.mounts[0]
    for iteration in range(4):
        names = [f"{iteration}.{index}" for index in range(FILE_COUNT)]
        for name in names:
            (cluster.mounts[1] / name).write_bytes(b"x" * FILE_SIZE)
        with contextlib.ExitStack() as stack, ThreadPoolExecutor(FILE_COUNT) as executor:
            descriptors = [stack.enter_context(open_descriptor(directory / name, os.O_RDONLY))
                           for name in names]
            mappings = [stack.enter_context(mmap.mmap(descriptor, 0, prot=mmap.PROT_READ))
                        for descriptor in descriptors]
            with pause_mount(cluster.get_pid(0, "client")):
                sizes = executor.map(fault_and_send_file, descriptors, mappings, timeout=60)
                time.sleep(0.5)
            assert list(sizes) == [FILE_SIZE] * FILE_COUNT


def test_size_of_a_writer_that_seeks_to_the_end_is_never_inflated(start_cluster):
    cluster = start_cluster(node_count=14, arguments=["--partitions", 1])
    with open_descriptor(cluster.mounts[0] / "log", os.O_RDWR | os.O_CREAT) as writer, \
            open_descriptor(cluster.mounts[0] / "other", os.O_RDWR | os.O_CREAT) as other:
        os.lseek(writer, 0, os.SEEK_END)
        cluster.pause_nodes(range(14))
        wait_until(lambda: read_kernel_size(other) > 0)
        time.sleep(0.5)
        size = read_kernel_size(writer)
        cluster.resume_nodes(range(14))
    assert size == 0


def test_lock_relative_to_an_inflated_size_is_refused(start_cluster):
    def lock_last_byte():
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, -1, os.SEEK_END)

    cluster = start_cluster(node_count=14, arguments=["--partitions", 1])
    (path := cluster.mounts[0] / "file").write_bytes(b"x")
    with open_descriptor(path, os.O_RDWR) as descriptor, ThreadPoolExecutor(1) as executor:
        cluster.pause_nodes(range(14))
        wait_until(lambda: read_kernel_size(descriptor) > 1)
        lock = executor.submit(lock_last_byte)
        wait([lock], timeout=5)
        cluster.resume_nodes(range(14))
        with expect_errno(errno.EIO):
            lock.result(60)
        wait_until(lambda: read_kernel_size(descriptor) == 1)
        lock_last_byte()
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 1 << 62)


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="known issue refusals-at-inflated-size")
def test_copy_within_a_file_succeeds_during_an_outage(start_cluster):
    cluster = start_cluster(node_count=14, arguments=["--partitions", 1])
    (path := cluster.mounts[0] / "file").write_bytes(b"x" * mmap.PAGESIZE)
    with open_descriptor(path, os.O_RDWR) as descriptor, ThreadPoolExecutor(1) as executor:
        cluster.pause_nodes(range(14))
        wait_until(lambda: read_kernel_size(descriptor) > mmap.PAGESIZE)
        copy = executor.submit(
            os.copy_file_range, descriptor, descriptor, 1 << 30, 0, 2 * mmap.PAGESIZE)
        wait([copy], timeout=0.3)
        cluster.resume_nodes(range(14))
        error = copy.exception(60)
    assert error is None or error.errno in (errno.EINVAL, errno.EIO, errno.ETIMEDOUT)
    check_known_issue(error is None, str(error))


def test_late_heartbeats_do_not_renew_a_lease(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2, arguments=["--partitions", 1])
    with open_descriptor(cluster.mounts[1] / "log", os.O_WRONLY | os.O_CREAT) as writer, \
            open_descriptor(cluster.mounts[0] / "log", os.O_RDONLY) as reader:
        # A heartbeat and its read barrier take three such delays, which exceed the lease.
        for index in range(14):
            cluster.run_command("fault", index, "--network-delay-ms", 90)
        time.sleep(1)
        wait_until(lambda: read_kernel_size(reader) > FILE_SIZE, timeout=10)
        for size in range(1, 6):
            write_until_acknowledged(writer, b"x" * size)
            assert read_kernel_size(reader) > FILE_SIZE
        for index in range(14):
            cluster.run_command("fault", index, "--clear")
        wait_until(lambda: read_kernel_size(reader) == 5)
