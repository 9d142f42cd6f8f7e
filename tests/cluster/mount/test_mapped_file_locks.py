"""Lock calls on mapped files, beside a kernel lease and the termination of the mount."""

import errno
import fcntl
import mmap
import os
import signal
import time

import pytest

from history_checker import system_calls
from mount_support import FORK_CONTEXT, add_mount, start_process

pytestmark = pytest.mark.skipif(
    not system_calls.has_kernel_version(6, 6), reason="MAP_SHARED needs Linux 6.6"
)


def create_mapped_file(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 3)
    mapping = mmap.mmap(descriptor, 0)
    mapping[:] = b"old"
    return descriptor, mapping


def test_lock_calls_keep_the_kernel_lease_of_the_caller(shared_directories):
    def store_under_lease():
        descriptor, mapping = create_mapped_file(shared_directories[0] / "file")
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        for set_lock, data in [(fcntl.flock, b"one"), (fcntl.lockf, b"two")]:
            set_lock(descriptor, fcntl.LOCK_EX)
            mapping[:] = data
            set_lock(descriptor, fcntl.LOCK_UN)
            assert (shared_directories[1] / "file").read_bytes() == data
        assert fcntl.fcntl(descriptor, fcntl.F_GETLEASE) == fcntl.F_WRLCK

    process = start_process(store_under_lease)
    process.join(60)
    assert process.exitcode != -signal.SIGIO, "SIGIO terminated the caller"
    assert process.exitcode == 0


def test_sigterm_finishes_the_lock_calls_in_progress(shared_cluster, shared_directories):
    process_count = 8
    barrier = FORK_CONTEXT.Barrier(process_count + 1, timeout=60)

    def repeat_locked_stores(path):
        descriptor, mapping = create_mapped_file(path)
        barrier.wait()
        try:
            while True:
                fcntl.flock(descriptor, fcntl.LOCK_EX)
                mapping[:] = b"new"
                fcntl.flock(descriptor, fcntl.LOCK_UN)
        except OSError as error:
            os._exit(error.errno)

    with add_mount(shared_cluster) as (mount_point, _):
        directory = mount_point / shared_directories[0].name
        processes = [
            start_process(repeat_locked_stores, directory / str(index))
            for index in range(process_count)
        ]
        barrier.wait()
        time.sleep(0.5)
    for process in processes:
        process.join(60)
    exit_codes = {process.exitcode for process in processes}
    assert errno.ETIMEDOUT not in exit_codes, "a lock call gave ETIMEDOUT"
    # The results of a call or page fault that began after the signal.
    assert exit_codes <= {errno.ENOTCONN, errno.ECONNABORTED, -signal.SIGBUS}
