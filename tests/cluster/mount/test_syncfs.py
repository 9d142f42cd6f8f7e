"""syncfs(2) waits for buffered writes, and reports their loss and that of stores."""

import contextlib
import ctypes
import errno
import mmap
import os
import signal
import subprocess
from pathlib import Path

import pytest

from history_checker import system_calls
from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
from mount_support import add_mount, expect_errno, open_descriptor
from test_system_calls import APPEND_FLAGS

requires_syncfs_request = pytest.mark.skipif(
    os.geteuid() != 0 or not system_calls.has_kernel_version(6, 18)
    or not (system_calls.has_kernel_version(7, 4) or os.path.exists("/dev/loop-control")),
    reason="the kernel sends no FUSE_SYNCFS")


def call_syncfs(descriptor):
    """Return 0 or the errno."""
    return ctypes.CDLL(None, use_errno=True).syncfs(descriptor) and ctypes.get_errno()


def has_running_thread(pid):
    try:
        return any("\nState:\tZ" not in path.read_text()
                   for path in Path(f"/proc/{pid}/task").glob("*/status"))
    except (FileNotFoundError, ProcessLookupError):
        return False


def call_syncfs_after_a_dropped_write(mount_point, directory):
    descriptor = os.open(mount_point / directory.name / "file", APPEND_FLAGS)
    (directory / "file").unlink()
    os.write(descriptor, b"dropped")
    result = call_syncfs(descriptor)
    with expect_errno(errno.ESTALE):
        os.close(descriptor)
    return result


@requires_syncfs_request
def test_syncfs_reports_a_dropped_buffered_write(shared_cluster, shared_directories):
    with add_mount(shared_cluster, "-o", "writeback") as (mount_point, _):
        assert call_syncfs_after_a_dropped_write(mount_point, shared_directories[0]) == errno.ESTALE


@pytest.mark.xfail(not system_calls.has_kernel_version(7, 4) or os.geteuid() != 0,
                   raises=KnownIssue, strict=True, reason="the kernel sends no FUSE_SYNCFS")
def test_syncfs_reports_a_dropped_write_to_a_buffered_tree(shared_cluster, shared_directories):
    os.setxattr(shared_directories[0], "quorumfs.buffered", b"1")
    result = call_syncfs_after_a_dropped_write(shared_cluster.mounts[1], shared_directories[0])
    check_known_issue(result != 0, "syncfs succeeded")


@requires_syncfs_request
def test_syncfs_reports_a_write_to_a_deleted_file_once(shared_cluster, shared_directories):
    with add_mount(shared_cluster, "-o", "writeback") as (root, _), \
            open_descriptor(root, os.O_RDONLY) as directory:
        writer = os.open(root / shared_directories[0].name / "file", APPEND_FLAGS)
        (shared_directories[0] / "file").unlink()
        os.write(writer, b"dropped")
        results = [call_syncfs(descriptor) for descriptor in (directory, directory, writer, writer)]
        with expect_errno(errno.ESTALE):
            os.close(writer)
    assert results == [errno.ESTALE, 0, errno.EIO, 0]


@requires_syncfs_request
def test_syncfs_waits_for_buffered_writes(start_cluster):
    cluster = start_cluster(node_count=14)
    for index in range(14):
        cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 150)
    with add_mount(cluster, "-o", "writeback") as (mount_point, _), \
            open_descriptor(mount_point / "file", APPEND_FLAGS) as descriptor:
        os.write(descriptor, b"frame")
        assert call_syncfs(descriptor) == 0
        assert (cluster.mounts[0] / "file").read_bytes() == b"frame"


@pytest.mark.parametrize("is_mapped", [False, True], ids=["buffered_write", "store"])
def test_syncfs_reports_a_loss_once_per_descriptor(start_cluster, is_mapped):
    cluster = start_cluster(node_count=14)
    root = cluster.mounts[0]
    os.setxattr(root, "quorumfs.buffered", b"1")
    (root / "file").write_bytes(b"old")
    with open_descriptor(root, os.O_RDONLY) as first, open_descriptor(root, os.O_RDONLY) as second:
        assert call_syncfs(first) == 0
        descriptor = os.open(root / "file", os.O_RDWR)
        with mmap.mmap(descriptor, 3) as mapping:
            assert mapping[:] == b"old"
            cluster.pause_nodes(range(11, 14))
            try:
                with expect_errno(errno.EIO):
                    if is_mapped:
                        mapping[:] = b"new"
                    else:
                        os.write(descriptor, b"new")
                    os.fsync(descriptor)
            finally:
                cluster.resume_nodes(range(11, 14))
        with contextlib.suppress(OSError):
            os.close(descriptor)
        assert wait_until(lambda: call_syncfs(first), 20, "the error of syncfs") == errno.EIO
        assert [call_syncfs(first), call_syncfs(second), call_syncfs(second)] == [0, errno.EIO, 0]
    assert (root / "file").read_bytes() == b"old"


@requires_syncfs_request
@pytest.mark.parametrize("is_killed", [False, True], ids=["running", "killed"])
# The fault depends on which thread exits last.
@pytest.mark.parametrize("attempt", range(6))
def test_buffering_mount_exits_when_it_closes_its_own_last_reference(
    shared_cluster, is_killed, attempt
):
    with add_mount(shared_cluster, "-o", "writeback") as (mount_point, pid):
        # The mount keeps a reference for 100 ms after the last close.
        with open_descriptor(mount_point / "last_reference", APPEND_FLAGS):
            subprocess.run(["umount", "--lazy", mount_point], check=True, timeout=60)
        if is_killed:
            mount_point.with_suffix(".pid").unlink()
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not has_running_thread(pid), 30, "the mount to exit")
