"""A session that has lost an exclusive lock changes no file."""

import errno
import fcntl
import os
import signal
import subprocess
import time

import pytest

from local_cluster import wait_until
from mount_support import expect_errno, open_descriptor
from test_locks import try_flock


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=14, mount_count=2, settings={"metadata.lock_timeout_ms": 2000})


def take_over_lock(cluster):
    """Pause the first mount until the second has its lock, and change the files under that lock."""
    os.kill(cluster.get_pid(0, role="client"), signal.SIGSTOP)
    try:
        with open_descriptor(cluster.mounts[1] / "lock", os.O_RDWR) as descriptor:
            wait_until(lambda: try_flock(descriptor), description="the lock to expire")
            for name in ("lock", "data"):
                (cluster.mounts[1] / name).write_bytes(b"new")
    finally:
        os.kill(cluster.get_pid(0, role="client"), signal.SIGCONT)


def test_former_holder_changes_no_name_or_file_until_it_unlocks(cluster):
    first, second = cluster.mounts
    (first / "temporary").write_bytes(b"old")
    with open_descriptor(first / "lock", os.O_RDWR | os.O_CREAT) as lock, \
            open_descriptor(first / "data", os.O_RDWR | os.O_CREAT) as data:
        assert try_flock(lock)
        os.write(data, b"old")
        take_over_lock(cluster)
        for change in (lambda: os.rename(first / "temporary", first / "lock"),
                       lambda: os.unlink(first / "lock"),
                       lambda: (first / "data").write_bytes(b"old"),
                       lambda: os.pwrite(data, b"old", 0),
                       lambda: os.mkdir(first / "directory")):
            with expect_errno(errno.EIO):
                change()
        assert [(second / name).read_bytes() for name in ("lock", "data")] == [b"new", b"new"]
        subprocess.run(["touch", first / "other_session"], start_new_session=True, check=True)
        fcntl.flock(lock, fcntl.LOCK_UN)
        os.unlink(first / "temporary")


def test_deletion_of_a_write_only_lock_file_fences_nobody(shared_directories):
    first, second = shared_directories
    with open_descriptor(first / "lock", os.O_WRONLY | os.O_CREAT) as lock:
        assert try_flock(lock)
        os.unlink(second / "lock")
        # A deleted file without a claim is removed within 6 s.
        time.sleep(8)
        os.mkdir(first / "directory")


def test_command_under_flock_is_fenced(cluster):
    first, second = cluster.mounts
    command = ["flock", first / "lock", "sh", "-c", 'echo locked; read line; rm "$0"',
               first / "data"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          start_new_session=True) as process:
        assert process.stdout.readline() == b"locked\n"
        take_over_lock(cluster)
        process.communicate(b"\n")
    assert process.returncode == 1
    assert (second / "data").read_bytes() == b"new"
