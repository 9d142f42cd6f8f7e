"""Known issues: calls that the kernel answers from its caches, without a request to the mount."""

import contextlib
import errno
import fcntl
import os
import shutil
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
from mount_support import expect_errno, open_descriptor
from mount_variants import mount_directory


def expect_known_issue(reason, strict=True):
    return pytest.mark.xfail(raises=KnownIssue, strict=strict, reason=reason)


def get_errno(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return error.errno
    return 0


@expect_known_issue("the kernel keeps the locks of a directory to itself")
def test_directory_lock_excludes_another_mount(shared_directories):
    with open_descriptor(shared_directories[0], os.O_RDONLY) as first, \
            open_descriptor(shared_directories[1], os.O_RDONLY) as second:
        fcntl.flock(first, fcntl.LOCK_EX)
        result = get_errno(fcntl.flock, second, fcntl.LOCK_EX | fcntl.LOCK_NB)
    check_known_issue(result == errno.EAGAIN, "two mounts hold the lock")


@expect_known_issue("the kernel answers getcwd from its dentries")
def test_getcwd_follows_the_rename_of_another_mount(shared_directories):
    local, remote = shared_directories
    (local / "old").mkdir()
    with contextlib.chdir(local / "old"):
        (remote / "old").rename(remote / "new")
        check_known_issue(os.getcwd() == str(local / "new"), "getcwd returned the old path")


@expect_known_issue("some kernels drop a dentry whose lookup has failed", strict=False)
def test_getcwd_works_after_a_failed_lookup(start_cluster):
    settings = {"client.operation_timeout_ms": 2000, "client.use_read_leases": False}
    cluster = start_cluster(node_count=14, settings=settings)
    path = cluster.mounts[0] / "directory"
    wait_until(lambda: get_errno(path.mkdir) in (0, errno.EEXIST))
    # The root's cached attributes let the call get as far as the lookup, which mkdir always sends.
    with mount_directory(cluster, path, "attribute_timeout_ms=600000") as directory, \
            contextlib.chdir(directory):
        cluster.kill_nodes(range(14))
        with expect_errno(errno.EIO):
            directory.mkdir()
        check_known_issue(get_errno(os.getcwd) == 0, "getcwd failed")


@expect_known_issue("the kernel refuses the change by its cached owner")
@pytest.mark.skipif(os.geteuid() != 0, reason="switching users needs root")
def test_new_owner_changes_the_mode_through_a_write_only_descriptor(shared_directories):
    with open_descriptor(shared_directories[0] / "file", os.O_WRONLY | os.O_CREAT) as descriptor:
        os.chown(shared_directories[1] / "file", 5001, 5001)
        os.seteuid(5001)
        result = get_errno(os.fchmod, descriptor, 0o600)
        os.seteuid(0)
    check_known_issue(result == 0, f"fchmod failed with errno {result}")


@contextlib.contextmanager
def delay_replies(process_id, delay_seconds):
    command = ["strace", "-f", "-p", str(process_id), "-o", os.devnull, "-e", "trace=writev",
               "-e", f"inject=writev:delay_enter={delay_seconds}s:when=1"]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as tracer:
        try:
            if b"attached" not in tracer.stderr.readline():
                pytest.skip("strace may not attach to the mount")
            yield
        finally:
            tracer.terminate()


@expect_known_issue("the kernel starts a timeout when it gets the reply", strict=False)
@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_delayed_reply_does_not_cache_an_old_directory_mode(shared_cluster, shared_directories):
    def change_mode():
        time.sleep(0.5)
        shared_directories[1].chmod(0o751)

    with open_descriptor(shared_directories[0], os.O_PATH) as descriptor, \
            delay_replies(shared_cluster.get_pid(0, "client"), 3), ThreadPoolExecutor() as executor:
        change = executor.submit(change_mode)
        os.fstat(descriptor)
        change.result()
        check_known_issue(os.fstat(descriptor).st_mode & 0o777 == 0o751, "fstat gave the old mode")


@expect_known_issue("sendfile reads one pipe at a time")
def test_sendfile_to_a_slow_socket_is_not_torn(shared_directories):
    length = 900_000
    local_path, remote_path = (directory / "file" for directory in shared_directories)
    remote_path.write_bytes(b"a" * length)
    sender, receiver = socket.socketpair()
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 65536)
    receiver.settimeout(60)
    with sender, receiver, local_path.open("rb") as source, ThreadPoolExecutor(1) as executor, \
            remote_path.open("r+b", buffering=0) as target, receiver.makefile("rb") as stream:
        executor.submit(sender.sendfile, source)
        data = stream.read(1)
        target.write(b"b" * length)
        data += stream.read(length - 1)
    assert len(data) == length
    check_known_issue(len(set(data)) == 1, "the socket got part of the write")
