"""The kernel's size includes another client's write although a local write has not yet returned."""

import mmap
import os
import time

from mount_support import FORK_CONTEXT, join_processes, open_descriptor, start_process
from test_file_watches import LONG_TIMEOUT_SETTINGS, count_readable_bytes

RECORD = b"record\n"
ROUND_COUNT = 200


def read_mapping(path, is_finished):
    """Its page faults delay the kernel between the reply to a write and the update of the size."""
    with open_descriptor(path, os.O_RDONLY) as descriptor, \
            mmap.mmap(descriptor, 1, prot=mmap.PROT_READ) as mapping:
        while not is_finished.value:
            assert mapping[:] == RECORD[:1]
            time.sleep(0.0001)


def write_records(path, flags, barrier, sizes):
    with open_descriptor(path, flags) as descriptor:
        for index in range(ROUND_COUNT):
            barrier.wait(60)
            time.sleep(index % 20 * 0.0002)
            os.pwrite(descriptor, RECORD, sizes[index])
            os.fsync(descriptor)
            barrier.wait(60)


def list_short_sizes(start_cluster, is_buffered, append_flag):
    """Extend a file through two mounts at once. List each short size and the write's duration."""
    cluster = start_cluster(node_count=14, mount_count=2, settings=LONG_TIMEOUT_SETTINGS)
    os.setxattr(cluster.mounts[0], "quorumfs.buffered", b"%d" % is_buffered)
    local, remote = (mount / "log" for mount in cluster.mounts)
    local.write_bytes(RECORD)
    round_bytes = len(RECORD) * (2 if append_flag else 1)
    sizes = [len(RECORD) + index * round_bytes for index in range(ROUND_COUNT)]
    barrier, is_finished = FORK_CONTEXT.Barrier(2), FORK_CONTEXT.RawValue("b")
    processes = [start_process(read_mapping, local, is_finished),
                 start_process(write_records, local, os.O_WRONLY | append_flag, barrier, sizes)]
    short_sizes = []
    try:
        with open_descriptor(local, os.O_RDONLY) as reader, \
                open_descriptor(remote, os.O_WRONLY | os.O_SYNC | append_flag) as writer:
            for size in sizes:
                barrier.wait(60)
                start_time = time.monotonic()
                os.pwrite(writer, RECORD, size)
                duration = time.monotonic() - start_time
                if (kernel_size := count_readable_bytes(reader)) < size + len(RECORD):
                    short_sizes.append((kernel_size, duration))
                barrier.wait(60)
    finally:
        is_finished.value = True
    join_processes(*processes)
    return short_sizes


def test_size_includes_an_append_beside_a_buffered_one_of_equal_length(start_cluster):
    short_sizes = list_short_sizes(start_cluster, is_buffered=True, append_flag=os.O_APPEND)
    assert short_sizes == []


def test_size_includes_a_write_beside_an_unbuffered_one_of_the_same_range(start_cluster):
    short_sizes = list_short_sizes(start_cluster, is_buffered=False, append_flag=0)
    assert short_sizes == []
