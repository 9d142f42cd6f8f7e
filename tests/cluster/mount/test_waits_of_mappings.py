"""How long the calls on a mapping wait during an outage of the whole cluster, without `hard`."""

import contextlib
import errno
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
from mount_support import FORK_CONTEXT, join_processes, start_process
from test_cut_off_mounts import read_kernel_size
from test_kernel_cache_limits import get_errno
from test_lost_locks import PARTITION_MASK
from test_page_writes import map_file, pytestmark  # noqa: F401

NODE_COUNT = 14
PARTITION_COUNT = 8
# The limit of a mount's page writes in flight.
FILE_LENGTH = 4 << 20
# Two attempts of 10 s, and a margin.
MAX_FAILURE_SECONDS = 25
# Each further partition adds 4 s.
MAX_LATE_FAILURE_SECONDS = MAX_FAILURE_SECONDS + 2 * 4 * PARTITION_COUNT
MAX_STORE_SECONDS = 5


def create_file_per_partition(root):
    paths = {}
    for index in range(1000):
        (directory := root / str(index)).mkdir()
        (path := directory / "file").touch()
        paths.setdefault(path.stat().st_ino & PARTITION_MASK, path)
        if len(paths) == PARTITION_COUNT:
            break
    assert len(paths) == PARTITION_COUNT
    for path in paths.values():
        os.truncate(path, FILE_LENGTH)
    return paths.values()


@contextlib.contextmanager
def store_to_file(path):
    """Yield the descriptor of a mapping whose pages are dirty."""
    descriptor = os.open(path, os.O_RDWR)
    try:
        with mmap.mmap(descriptor, FILE_LENGTH) as mapping:
            mapping[:] = b"x" * FILE_LENGTH
            yield descriptor
    finally:
        # It reports the dropped pages too.
        with contextlib.suppress(OSError):
            os.close(descriptor)


# An early expiry of a watch lease can write the pages before the outage.
@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="known issue late-msync-failure")
def test_page_writes_of_many_partitions_fail_in_time(start_cluster):
    cluster = start_cluster(node_count=NODE_COUNT, arguments=["--partitions", PARTITION_COUNT])
    paths = create_file_per_partition(cluster.mounts[0])
    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(store_to_file(path)) for path in paths]
        executor = stack.enter_context(ThreadPoolExecutor(PARTITION_COUNT))
        cluster.pause_nodes(range(NODE_COUNT))
        outage_time_ns = time.time_ns()
        try:
            calls = [executor.submit(get_errno, os.fsync, descriptor) for descriptor in descriptors]
            late_calls = wait(calls, MAX_FAILURE_SECONDS).not_done
            assert not wait(calls, MAX_LATE_FAILURE_SECONDS - MAX_FAILURE_SECONDS).not_done
        finally:
            cluster.resume_nodes(range(NODE_COUNT))
    for path, call in zip(paths, calls):
        if call.result() != errno.EIO:
            # Only a file whose pages were all written before the outage needs no leader.
            assert call.result() == 0
            assert path.stat().st_mtime_ns < outage_time_ns
            assert path.read_bytes().count(b"x") == FILE_LENGTH
    check_known_issue(not late_calls, f"{len(late_calls)} calls exceeded {MAX_FAILURE_SECONDS} s")


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="known issue mapping-waits-in-outage")
def test_store_to_a_cached_page_returns_during_an_outage(start_cluster):
    """The store must be written after the outage, also while this test is expected to fail."""
    def store_to_mapping():
        mapping[:] = b"new"
        is_stored.set()

    is_stored = FORK_CONTEXT.Event()
    cluster = start_cluster(node_count=NODE_COUNT, arguments=["--partitions", 1])
    (path := cluster.mounts[0] / "file").write_bytes(b"old")
    with map_file(path) as (descriptor, mapping):
        assert mapping[:] == b"old"
        cluster.pause_nodes(range(NODE_COUNT))
        try:
            wait_until(lambda: read_kernel_size(descriptor) > 3)
            process = start_process(store_to_mapping)
            is_in_time = is_stored.wait(MAX_STORE_SECONDS)
        finally:
            cluster.resume_nodes(range(NODE_COUNT))
        join_processes(process)
        mapping.flush()
    assert path.read_bytes() == b"new"
    check_known_issue(is_in_time, "the store waited for the end of the outage")
