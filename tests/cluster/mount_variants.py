"""Mounts that run under other conditions, and background processes that compete with a test."""

import contextlib
import os
import subprocess
import tempfile
from pathlib import Path

import pytest

from known_issue import KnownIssue
from local_cluster import BINARY, wait_until
from mount_support import FORK_CONTEXT, join_processes, start_process


def mark_known_race(value, reason):
    """Return a test parameter with which a known issue shows, depending on timing."""
    mark = pytest.mark.xfail(raises=KnownIssue, strict=False, reason=reason)
    return pytest.param(value, marks=mark)


@contextlib.contextmanager
def mount_directory(cluster, directory, options, prefix=()):
    """Yield `directory` on a new mount. `prefix` is the command that runs the mount."""
    if prefix and subprocess.run([*prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip(f"{prefix[0]} is not permitted")
    mount_point = Path(tempfile.mkdtemp(dir=cluster.directory))
    process = subprocess.Popen([
        *prefix, BINARY, "mount", mount_point, "--foreground", "--config", cluster.config_path,
        "--log-file", cluster.directory / "log" / f"{mount_point.name}.log",
        "-o", options,
    ])
    try:
        wait_until(mount_point.is_mount)
        yield mount_point / directory.name
    finally:
        subprocess.run(["fusermount3", "-uz", mount_point])
        # A mount namespace that was created meanwhile keeps the mount alive.
        process.kill()
        process.wait(60)


@contextlib.contextmanager
def repeat_in_background(function, process_count=1, prepare=lambda: None):
    """Call function() in a loop in each of `process_count` processes, after prepare()."""
    should_stop, barrier = FORK_CONTEXT.RawValue("b"), FORK_CONTEXT.Barrier(process_count + 1)

    def repeat_calls():
        function()
        barrier.wait(60)
        prepare()
        while not should_stop.value:
            function()

    processes = [start_process(repeat_calls) for _ in range(process_count)]
    try:
        barrier.wait(60)
        yield
    finally:
        should_stop.value = True
        join_processes(*processes)


@contextlib.contextmanager
def repeat_with_scheduling_delays(function, process_count=1):
    """The same with a low priority on a busy CPU, so that the kernel applies each reply late."""
    def use_last_cpu():
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])

    def lower_priority():
        use_last_cpu()
        os.nice(19)

    with repeat_in_background(function, process_count, lower_priority), \
            repeat_in_background(lambda: None, 1, use_last_cpu):
        yield
