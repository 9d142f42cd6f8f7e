"""Helpers for the tests of the FUSE mount."""

import contextlib
import errno
import multiprocessing
import os
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from local_cluster import has_active_thread, wait_until

FORK_CONTEXT = multiprocessing.get_context("fork")


@contextlib.contextmanager
def expect_errno(*expected):
    with pytest.raises(OSError) as caught:
        yield
    assert errno.errorcode[caught.value.errno] in [errno.errorcode[code] for code in expected]


@contextlib.contextmanager
def open_descriptor(path, flags, mode=0o644):
    descriptor = os.open(path, flags, mode)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def start_process(function, *arguments):
    process = FORK_CONTEXT.Process(target=function, args=arguments, daemon=True)
    process.start()
    return process


def join_processes(*processes, timeout=60):
    """Wait for the processes, and fail unless each returned without an exception."""
    for process in processes:
        process.join(timeout)
        assert process.exitcode == 0


def run_as_user(uid, function, groups=()):
    """Call function() in a child process whose user and group id are uid."""
    def switch_user_and_call():
        os.setgroups(groups)
        os.setgid(uid)
        os.setuid(uid)
        function()

    join_processes(start_process(switch_user_and_call))


def is_process_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


@contextlib.contextmanager
def pause_mount(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: not has_active_thread(pid))
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def add_mount(cluster, *arguments):
    """Yield the mount point and the process id of one more mount of the cluster."""
    mount_point = Path(tempfile.mkdtemp(dir=cluster.directory))
    pid_path = mount_point.with_suffix(".pid")
    log_path = cluster.directory / "log" / f"{mount_point.name}.log"
    cluster.run_command(
        "mount", mount_point, "--pid-file", pid_path, "--log-file", log_path, *arguments
    )
    pid = int(pid_path.read_text())
    try:
        yield mount_point, pid
    finally:
        if pid_path.exists():
            os.kill(int(pid_path.read_text()), signal.SIGTERM)
            wait_until(lambda: not pid_path.exists(), description="the mount to exit")


def make_isolation_script(mount_point):
    """In a new mount namespace, the copies of other tests' mounts keep their processes running."""
    return (f"findmnt -rn -o TARGET -t fuse.quorumfs,fuseblk.quorumfs | grep -vxF {mount_point}"
            " | xargs -r umount --lazy --no-canonicalize")


@contextlib.contextmanager
def run_container(mount_point, setup_script):
    """Yield a function that runs a script in a new mount namespace, and returns its output."""
    def run_script(script):
        print(f'echo "$({{ {script}; }} 2>&1 | xargs -d"\\n")"', file=shell.stdin, flush=True)
        return shell.stdout.readline().strip()

    with subprocess.Popen(["unshare", "--mount", "sh"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, text=True) as shell:
        try:
            run_script(make_isolation_script(mount_point))
            assert run_script(setup_script) == ""
            yield run_script
        finally:
            shell.kill()


def write_at_offset(path, offset, data):
    """Keeps the mtime, so that only the extents show the change."""
    status = path.stat()
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), data, offset)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
