"""A mount that cannot create a thread."""

import contextlib
import fcntl
import mmap
import os
import resource
from pathlib import Path

import pytest

from known_issue import KnownIssue, check_known_issue
from mount_support import open_descriptor

STACK_BYTES = 1 << 30


@contextlib.contextmanager
def set_soft_limit(pid, resource_id, soft_limit):
    limits = resource.prlimit(pid, resource_id)
    resource.prlimit(pid, resource_id, (soft_limit, limits[1]))
    try:
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            resource.prlimit(pid, resource_id, limits)


@pytest.mark.xfail(raises=KnownIssue, strict=False,
                   reason="each refresh of the kernel's caches needs a new thread")
def test_mount_survives_a_thread_limit(start_cluster):
    """Root is exempt from RLIMIT_NPROC, so the address space is limited to less than one stack."""
    if resource.getrlimit(resource.RLIMIT_STACK)[1] != resource.RLIM_INFINITY:
        pytest.skip("the hard RLIMIT_STACK is finite")
    cluster = start_cluster(node_count=14)
    (cluster.mounts[0] / "file").write_bytes(b"data")
    cluster.kill_mount(0)
    with set_soft_limit(0, resource.RLIMIT_STACK, STACK_BYTES):
        cluster.start()
    pid = cluster.get_pid(0, "client")
    used_bytes = int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * mmap.PAGESIZE
    with set_soft_limit(pid, resource.RLIMIT_AS, used_bytes + STACK_BYTES // 2), \
            contextlib.suppress(OSError), \
            open_descriptor(cluster.mounts[0] / "file", os.O_RDWR) as descriptor:
        os.write(descriptor, bytes(8 << 20))
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    cluster.stop()
    log = cluster.read_log(0, "client")
    has_crashed = "fatal system error" in log or "terminate called" in log
    if has_crashed:
        # The fixture fails for a crash in any log.
        (cluster.directory / "log/client.0.log").unlink()
    check_known_issue(not has_crashed, "the mount exited")
