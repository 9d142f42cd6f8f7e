"""One mount moves directories back and forth, while an often paused mount replaces them."""

import collections
import errno
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

DIRECTORY_COUNT = 4


def move_directory(directory, end_time):
    while time.monotonic() < end_time:
        os.rename(directory / "current", directory / "previous")
        os.rename(directory / "previous", directory / "current")


def replace_directory(directory, end_time):
    results = collections.Counter()
    while time.monotonic() < end_time:
        (directory / "next").mkdir(exist_ok=True)
        try:
            os.rename(directory / "next", directory / "current")
            results["success"] += 1
        except OSError as error:
            results[errno.errorcode[error.errno]] += 1
    return results


def test_rename_onto_a_moving_directory_gives_no_estale(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2,
                            settings={"client.use_read_leases": False})
    names = [str(index) for index in range(DIRECTORY_COUNT)]
    for name in names:
        (cluster.mounts[0] / name / "current").mkdir(parents=True)
    pid, end_time = cluster.get_pid(1, "client"), time.monotonic() + 35
    with ThreadPoolExecutor(2 * DIRECTORY_COUNT) as executor:
        moves, replacements = (
            [executor.submit(function, mount / name, end_time) for name in names]
            for function, mount in zip((move_directory, replace_directory), cluster.mounts))
        while time.monotonic() < end_time:
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.01)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.0003)
        results = sum((future.result() for future in replacements), collections.Counter())
        for future in moves:
            future.result()
    assert set(results) == {"success"}, results
