"""Two mounts append to one buffered file, and read it through mappings."""

import mmap
import os
import time

import pytest

from mount_support import FORK_CONTEXT, join_processes, open_descriptor, start_process
from test_file_watches import LONG_TIMEOUT_SETTINGS
from test_page_writes import pytestmark  # noqa: F401

WATCH_TIMEOUT_SECONDS = 20


def append_and_read(path, barrier, max_seconds):
    with open_descriptor(path, os.O_RDWR | os.O_APPEND) as descriptor:
        for _ in range(20):
            barrier.wait(60)
            if max_seconds.value >= WATCH_TIMEOUT_SECONDS:
                return
            barrier.wait(60)
            start_time = time.monotonic()
            with mmap.mmap(descriptor, 1, prot=mmap.PROT_READ) as mapping:
                os.write(descriptor, b"record\n")
                assert mapping[:] == b"h"
            os.fsync(descriptor)
            max_seconds.value = max(max_seconds.value, time.monotonic() - start_time)


@pytest.mark.parametrize("is_buffered", [False, True])
def test_page_reads_of_two_appending_mounts_do_not_deadlock(start_cluster, is_buffered):
    settings = LONG_TIMEOUT_SETTINGS | {"metadata.watch_timeout_ms": WATCH_TIMEOUT_SECONDS * 1000}
    cluster = start_cluster(node_count=14, mount_count=2, settings=settings)
    os.setxattr(cluster.mounts[0], "quorumfs.buffered", b"%d" % is_buffered)
    (cluster.mounts[0] / "log").write_bytes(b"header\n")
    barrier, max_seconds = FORK_CONTEXT.Barrier(2), FORK_CONTEXT.Value("d")
    join_processes(*[start_process(append_and_read, mount / "log", barrier, max_seconds)
                     for mount in cluster.mounts])
    assert max_seconds.value < WATCH_TIMEOUT_SECONDS, "a watch has timed out"
