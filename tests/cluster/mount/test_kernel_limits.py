"""Known issues of writes, where the kernel withholds a call or its details from the mount."""

import os
import signal
import time
from pathlib import Path

import pytest

from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
from mount_support import FORK_CONTEXT, start_process
from test_system_calls import APPEND_FLAGS


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="the inode's lock ignores signals")
def test_process_that_is_queued_behind_an_append_can_be_killed(shared_cluster, shared_directories):
    barrier = FORK_CONTEXT.Barrier(3, timeout=60)
    mount_pid = shared_cluster.get_pid(0, role="client")

    def append_line():
        descriptor = os.open(shared_directories[0] / "log", APPEND_FLAGS)
        barrier.wait()
        barrier.wait()
        os.write(descriptor, b"line\n")

    def read_status(pid):
        return Path(f"/proc/{pid}/status").read_text()

    def list_queued_processes():
        return [process for process in processes if "State:\tD" in read_status(process.pid)]

    processes = [start_process(append_line) for _ in range(2)]
    barrier.wait()
    os.kill(mount_pid, signal.SIGSTOP)
    try:
        wait_until(lambda: "State:\tT" in read_status(mount_pid))
        barrier.wait()
        queued_process = wait_until(list_queued_processes)[0]
        queued_process.kill()
        time.sleep(1)
        # An exiting process releases its memory before it closes its files.
        is_exiting = "VmSize:" not in read_status(queued_process.pid)
    finally:
        os.kill(mount_pid, signal.SIGCONT)
    for process in processes:
        process.join(60)
    check_known_issue(is_exiting, "the process ignored SIGKILL for 1 s")
