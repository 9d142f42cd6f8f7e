"""A file's first append on a hard mount, while the kernel has an inflated size."""

import contextlib
import ctypes
import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor

from history_checker import system_calls
from local_cluster import wait_until
from mount_support import add_mount, open_descriptor
from test_cut_off_mounts import read_kernel_size
from test_file_watches import count_readable_bytes

LARGE_DATA = os.urandom(3 << 20)


def append_with_explicit_offset(descriptor, data):
    """Unlike os.pwrite(), it does not repeat the call after EINTR."""
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    length = ctypes.CDLL(None).pwrite(descriptor, data, len(data), ctypes.c_long(0))
    assert os.lseek(descriptor, 0, os.SEEK_CUR) == len(b"first")
    return length


def append_with_file_offset(descriptor, data):
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    length = os.write(descriptor, data)
    assert os.lseek(descriptor, 0, os.SEEK_CUR) == len(b"first") + length
    return length


def append_with_aio(descriptor, data):
    while True:
        try:
            return system_calls.write_with_aio(descriptor, data, 0, os.RWF_APPEND)
        except InterruptedError:
            assert not system_calls.has_kernel_version(7, 3)


def test_append_waits_and_leaves_the_exact_size_and_offset(start_cluster):
    def append_twice(append, descriptor, data):
        assert append(descriptor, data) == len(data)
        size = len(b"first") + len(data)
        assert system_calls.read_with_aio(descriptor, 99, size - 2) == data[-2:]
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        os.write(descriptor, b"third")
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == os.fstat(descriptor).st_size == size + 5
        os.fsync(descriptor)

    cluster = start_cluster(node_count=14)
    (cluster.mounts[0] / "buffered").mkdir()
    os.setxattr(cluster.mounts[0] / "buffered", "quorumfs.buffered", b"1")
    cases = [(f"{directory}/{append.__name__}{len(data)}", append, data)
             for append in (append_with_explicit_offset, append_with_file_offset, append_with_aio)
             for data in (b"second", LARGE_DATA) for directory in (".", "buffered")]
    with add_mount(cluster, "-o", "hard") as (root, _), contextlib.ExitStack() as stack, \
            ThreadPoolExecutor(len(cases)) as executor:
        descriptors = [stack.enter_context(open_descriptor(root / name, os.O_RDWR | os.O_CREAT))
                       for name, _, _ in cases]
        for descriptor in descriptors:
            os.write(descriptor, b"first")
            os.fsync(descriptor)
        cluster.pause_nodes(range(cluster.node_count))
        try:
            wait_until(lambda: min(map(read_kernel_size, descriptors)) > len(b"first"))
            appends = [executor.submit(append_twice, append, descriptor, data)
                       for descriptor, (_, append, data) in zip(descriptors, cases)]
            # Longer than the deadline of a write.
            time.sleep(2.5)
        finally:
            cluster.resume_nodes(range(cluster.node_count))
        for append, descriptor, (name, _, data) in zip(appends, descriptors, cases):
            append.result(60)
            contents = b"first" + data + b"third"
            assert (cluster.mounts[0] / name).read_bytes() == contents
            os.lseek(descriptor, 0, os.SEEK_SET)
            assert count_readable_bytes(descriptor) == len(contents)
