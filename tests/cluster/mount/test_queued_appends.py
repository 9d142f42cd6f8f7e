"""The deadline of appends to one file, which the kernel sends to the mount one at a time."""

import contextlib
import errno
import os
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from known_issue import KnownIssue, check_known_issue
from mount_support import FORK_CONTEXT, open_descriptor
from test_quorum import WRITE_DEADLINE_SECONDS, time_write
from test_system_calls import APPEND_FLAGS

WRITER_COUNT = 16


def set_disk_delay(cluster, delay_ms):
    for index in range(cluster.node_count):
        cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", delay_ms)


@pytest.fixture
def slow_cluster(start_cluster):
    cluster = start_cluster(node_count=14)
    (cluster.mounts[0] / "first").write_bytes(b"opens a segment")
    set_disk_delay(cluster, 200)
    return cluster


def append_lines(descriptor_or_path, writer_index):
    """Return the line, the errno and the duration of each append."""
    with contextlib.ExitStack() as stack:
        descriptor = descriptor_or_path
        if not isinstance(descriptor, int):
            descriptor = stack.enter_context(open_descriptor(descriptor_or_path, APPEND_FLAGS))
        lines = [f"{writer_index} {index}\n".encode() for index in range(3)]
        return [(line, *time_write(descriptor, line)) for line in lines]


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="an append is slower than predicted")
@pytest.mark.parametrize("shares_descriptor", [True, False])
def test_concurrent_appends_on_slow_disks_meet_the_deadline(slow_cluster, shares_descriptor):
    path = slow_cluster.mounts[0] / "log"
    with open_descriptor(path, APPEND_FLAGS) as descriptor:
        if shares_descriptor:
            with ThreadPoolExecutor(WRITER_COUNT) as executor:
                result_lists = list(
                    executor.map(append_lines, [descriptor] * WRITER_COUNT, range(WRITER_COUNT)))
        else:
            with FORK_CONTEXT.Pool(WRITER_COUNT) as pool:
                result_lists = pool.starmap(
                    append_lines, [(path, index) for index in range(WRITER_COUNT)], chunksize=1)
    results = [result for results in result_lists for result in results]
    assert {error_number for _, error_number, _ in results} == {0, errno.EIO}
    assert sorted(path.read_bytes().splitlines(keepends=True)) == sorted(
        line for line, error_number, _ in results if error_number == 0)
    max_seconds = max(seconds for _, _, seconds in results)
    assert max_seconds <= 2 * WRITE_DEADLINE_SECONDS
    check_known_issue(max_seconds <= WRITE_DEADLINE_SECONDS, f"an append took {max_seconds:.2f} s")


def append_line(descriptor):
    return time_write(descriptor, b"line\n")


def measure_slowest_acknowledgement(path, first_calls):
    """Start `first_calls` in order, and return the longest successful append behind them."""
    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(path, APPEND_FLAGS))
                       for _ in range(WRITER_COUNT)]
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            futures = []
            for call in first_calls:
                futures.append(executor.submit(call, descriptors.pop()))
                time.sleep(0.03)
            results = list(executor.map(append_line, descriptors))
    for future in futures:
        future.result()
    assert {error_number for error_number, _ in results} <= {0, errno.EIO}
    return max((seconds for error_number, seconds in results if error_number == 0), default=0)


def assert_queued_appends_meet_the_deadline(cluster, first_calls):
    """Use the median of three files, because a stall of this process delays any one call."""
    durations = [measure_slowest_acknowledgement(cluster.mounts[0] / f"log{index}", first_calls)
                 for index in range(3)]
    assert max(durations) > 0, "all queued appends were refused"
    assert statistics.median(durations) <= WRITE_DEADLINE_SECONDS, durations
    assert max(durations) <= 2 * WRITE_DEADLINE_SECONDS, durations


def test_queued_appends_keep_their_age_while_no_write_runs(slow_cluster):
    calls = [append_line, append_line, lambda descriptor: os.fchmod(descriptor, 0o600)]
    assert_queued_appends_meet_the_deadline(slow_cluster, calls)


def test_age_of_queued_appends_covers_two_writes_of_the_first_thread(slow_cluster):
    # Each append waits for two syncs, so the fifth would end after 2.1 s.
    set_disk_delay(slow_cluster, 210)
    calls = [lambda descriptor: [append_line(descriptor) for _ in range(2)]]
    assert_queued_appends_meet_the_deadline(slow_cluster, calls)


def test_appends_that_wait_for_a_mutex_of_their_program_do_not_count_as_queued(slow_cluster):
    mutex = threading.Lock()

    def append_with_mutex(descriptor):
        with mutex, contextlib.suppress(OSError):
            return os.write(descriptor, b"line\n")

    with open_descriptor(slow_cluster.mounts[0] / "log", APPEND_FLAGS) as descriptor, \
            ThreadPoolExecutor(WRITER_COUNT) as executor:
        assert any(list(executor.map(append_with_mutex, [descriptor] * 8)))
    assert "wait for this file in the kernel" not in slow_cluster.read_log(0, role="client")
