"""A mount that cannot create a thread."""

import contextlib
import fcntl
import mmap
import os
import resource
from pathlib import Path

import pytest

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


def test_mount_survives_a_thread_limit(start_cluster):
    """Root is exempt from RLIMIT_NPROC, so the address space is limited to less than one stack."""
    if resource.getrlimit(resource.RLIMIT_STACK)[1] != resource.RLIM_INFINITY:
        pytest.skip("the hard RLIMIT_STACK is finite")
    cluster = start_cluster(node_count=14, mount_count=2)
    (cluster.mounts[0] / "file").write_bytes(b"data")
    cluster.kill_mount(0)
    with set_soft_limit(0, resource.RLIMIT_STACK, STACK_BYTES):
        cluster.start()
    pid = cluster.get_pid(0, "client")
    used_bytes = int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * mmap.PAGESIZE
    with set_soft_limit(pid, resource.RLIMIT_AS, used_bytes + STACK_BYTES // 2), \
            open_descriptor(cluster.mounts[0] / "file", os.O_RDWR) as descriptor:
        assert os.write(descriptor, bytes(8 << 20)) == 8 << 20
        os.truncate(cluster.mounts[1] / "file", 4)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        assert os.lseek(descriptor, 0, os.SEEK_END) == 4
