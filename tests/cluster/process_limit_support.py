"""Keeps a running process from creating threads."""

import contextlib
import mmap
import resource
from pathlib import Path

import pytest

REQUIRES_UNLIMITED_STACK = pytest.mark.skipif(
    resource.getrlimit(resource.RLIMIT_STACK)[1] != resource.RLIM_INFINITY,
    reason="the hard RLIMIT_STACK is finite")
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


def prevent_new_threads(pid):
    """Root is exempt from RLIMIT_NPROC, so the address space is limited to less than one stack."""
    used_bytes = int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * mmap.PAGESIZE
    return set_soft_limit(pid, resource.RLIMIT_AS, used_bytes + STACK_BYTES // 2)
