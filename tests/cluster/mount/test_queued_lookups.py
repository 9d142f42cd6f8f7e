"""Calls that wait in the kernel for a directory's lock while some entries are unavailable."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from known_issue import KnownIssue, check_known_issue
from test_lost_locks import start_cluster_with_two_partitions

TIMEOUT_SECONDS = 4


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="each queued lookup takes 1 s")
def test_queued_calls_on_unavailable_entries_meet_the_deadline(start_cluster):
    def measure_mkdir(path):
        with contextlib.suppress(OSError):
            path.mkdir()
        return time.monotonic() - start_time

    cluster, directory, victims = start_cluster_with_two_partitions(lambda **options: start_cluster(
        settings={"client.operation_timeout_ms": TIMEOUT_SECONDS * 1000}, **options))
    paths = [cluster.mounts[0] / str(index) for index in range(5)]
    (directory / "file").touch()
    for path in paths:
        path.hardlink_to(directory / "file")
    cluster.kill_nodes(victims)
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(paths)) as executor:
        seconds = max(executor.map(measure_mkdir, paths, timeout=120))
    assert seconds < len(paths) * TIMEOUT_SECONDS
    check_known_issue(seconds < TIMEOUT_SECONDS + 1, f"a call took {seconds:.1f} s")


def test_lookup_does_not_wait_for_an_unavailable_entry_of_its_directory(start_cluster):
    cluster, directory, victims = start_cluster_with_two_partitions(lambda **options: start_cluster(
        mount_count=2, settings={"client.operation_timeout_ms": 30_000}, **options))
    root = cluster.mounts[1]
    cluster.pause_nodes(victims)
    with ThreadPoolExecutor(1) as executor:
        blocked_lookup = executor.submit((root / directory.name).stat)
        for _ in range(20):
            assert not (root / "absent").exists()
            time.sleep(0.05)
        assert not blocked_lookup.done()
        cluster.resume_nodes(victims)
