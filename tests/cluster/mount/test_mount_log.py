"""The log of a mount's failed writes."""

import contextlib
import errno
import os
import re
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import BINARY, wait_until
from mount_support import add_mount, expect_errno, open_descriptor

APPEND_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_APPEND


def fail_writes(path, count):
    """Write to a deleted file from a second thread, and return the expected log message."""
    with open_descriptor(path, APPEND_FLAGS) as descriptor, ThreadPoolExecutor(1) as executor:
        inode_id = os.fstat(descriptor).st_ino
        os.unlink(path)
        for _ in range(count):
            with expect_errno(errno.ESTALE):
                executor.submit(os.write, descriptor, b"data").result()
    return f"a write failed: inode={inode_id} uid={os.getuid()} pid={os.getpid()}: file_gone"


def read_mount_log(cluster, mount_point):
    return (cluster.directory / "log" / f"{mount_point.name}.log").read_text()


def test_every_failed_write_is_logged_or_counted(shared_cluster):
    with add_mount(shared_cluster) as (mount_point, _):
        message = fail_writes(mount_point / mount_point.name, 1000)
    log = read_mount_log(shared_cluster, mount_point)
    omitted_count = sum(map(int, re.findall(r"a write failed: (\d+) more times", log)))
    assert 100 <= log.count(message) == 1000 - omitted_count < 500


def test_failed_buffered_write_is_logged(shared_cluster):
    with add_mount(shared_cluster, "-o", "writeback") as (mount_point, _):
        path = mount_point / mount_point.name
        with expect_errno(errno.ESTALE), open_descriptor(path, APPEND_FLAGS) as descriptor:
            inode_id = os.fstat(descriptor).st_ino
            path.unlink()
            os.write(descriptor, b"data")
    message = f"a write failed: inode={inode_id} uid={os.getuid()} pid={os.getpid()}: file_gone"
    assert message in read_mount_log(shared_cluster, mount_point)


def test_background_mount_without_a_log_file_logs_to_syslog(shared_cluster, tmp_path):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0:
        pytest.skip("cannot create a mount namespace")
    # In its namespace, the mount sees the test's socket as /dev/log.
    script = """
        for name in fuse null urandom; do touch dev/$name; mount --bind /dev/$name dev/$name; done
        mount --rbind dev /dev
        exec "$0" mount --config "$1" --pid-file pid mount_point"""
    for name in ("dev", "mount_point"):
        (tmp_path / name).mkdir()
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as server, contextlib.chdir(tmp_path):
        server.bind("dev/log")
        server.settimeout(30)
        subprocess.run(
            ["unshare", "--mount", "sh", "-ec", script, BINARY, shared_cluster.config_path],
            check=True,
        )
        pid = int((tmp_path / "pid").read_text())
        try:
            message = fail_writes(f"/proc/{pid}/root{tmp_path}/mount_point/syslog_test", 1)
            wait_until(lambda: message in server.recv(4096).decode())
        finally:
            os.kill(pid, signal.SIGTERM)
            wait_until(lambda: not (tmp_path / "pid").exists())
