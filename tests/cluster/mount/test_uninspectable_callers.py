"""The mount refuses the callers whose system calls it cannot read."""

import contextlib
import ctypes
import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from local_cluster import wait_until
from mount_support import add_mount, expect_errno, open_descriptor
from mount_variants import mount_directory

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000


@pytest.mark.parametrize("prefix, expected_remedy", [
    (["unshare", "--pid", "--fork", "--kill-child"], "PID namespace"),
    (["setpriv", "--bounding-set=-sys_ptrace"], "CAP_SYS_PTRACE"),
], ids=["pid_namespace", "no_ptrace"])
def test_uninspectable_caller_is_refused_and_the_log_names_the_remedy(
    shared_cluster, shared_directories, prefix, expected_remedy
):
    (shared_directories[1] / "file").write_bytes(b"data")
    with mount_directory(shared_cluster, shared_directories[0], "rw", prefix) as directory:
        path = directory / "file"
        for call in (
            path.stat, path.read_bytes, path.unlink, lambda: path.write_bytes(b"new"),
            lambda: path.rename(directory / "renamed"), lambda: os.listdir(directory.parent),
        ):
            with expect_errno(errno.EACCES):
                call()
        assert os.statvfs(directory.parent).f_blocks > 0
        log_path = shared_cluster.directory / "log" / f"{directory.parent.name}.log"
        wait_until(lambda: expected_remedy in log_path.read_text())
    assert (shared_directories[1] / "file").read_bytes() == b"data"


@contextlib.contextmanager
def stop_thread(thread_id):
    call_ptrace = ctypes.CDLL(None).ptrace
    if call_ptrace(PTRACE_SEIZE, thread_id, None, None) != 0:
        pytest.skip("ptrace is not permitted")
    try:
        assert call_ptrace(PTRACE_INTERRUPT, thread_id, None, None) == 0
        os.waitpid(thread_id, WAIT_FOR_THREADS)
        yield
    finally:
        call_ptrace(PTRACE_DETACH, thread_id, None, None)


def test_slow_inspection_neither_tears_nor_refuses_a_write(shared_cluster, shared_directories):
    length, remote_path = 5 << 20, shared_directories[1] / "file"
    remote_path.write_bytes(b"a" * length)
    with add_mount(shared_cluster) as (mount_point, pid), ThreadPoolExecutor(1) as executor, \
            open_descriptor(mount_point / remote_path.parent.name / "file", os.O_WRONLY) as writer:
        os.pwrite(writer, b"a", 0)
        with contextlib.ExitStack() as stack:
            reader_ids = [int(path.parent.name) for path in Path(f"/proc/{pid}").glob("task/*/comm")
                          if path.read_text() == "caller-reader\n"]
            assert reader_ids
            for reader_id in reader_ids:
                stack.enter_context(stop_thread(reader_id))
            write = executor.submit(os.pwrite, writer, b"b" * length, 0)
            time.sleep(2.5)
            assert remote_path.read_bytes().count(b"b") in (0, length)
        assert write.result(60) == length
    assert remote_path.read_bytes().count(b"b") == length
