"""In an outage, a write does not wait for the timeout of a call that holds a lock of the kernel."""

import contextlib
import errno
import faulthandler
import mmap
import os
import resource
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
from mount_support import expect_errno, open_descriptor, start_process
from test_mapping_limits import wait_for_request

CALLS = {
    "ftruncate": lambda writer, reader, mapping: os.ftruncate(writer, 1),
    "fchmod": lambda writer, reader, mapping: os.fchmod(reader, 0o600),
    "futimens": lambda writer, reader, mapping: os.utime(reader),
    "lseek": lambda writer, reader, mapping: os.lseek(reader, 0, os.SEEK_END),
    "page_fault": lambda writer, reader, mapping: mapping[0],
    "fallocate": lambda writer, reader, mapping: os.posix_fallocate(writer, 0, 100),
}
# The deadline of 2 s, and a margin for a loaded machine. Those calls time out after 10 s.
MAX_WRITE_SECONDS = 4


def test_write_is_refused_in_time_behind_other_calls(start_cluster):
    cluster = start_cluster(node_count=14)

    def make_call(name):
        # The page fault ends with SIGBUS.
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        faulthandler.disable()
        with contextlib.suppress(OSError):
            CALLS[name](*files[name])

    with contextlib.ExitStack() as stack:
        files = {}
        for name in CALLS:
            (path := cluster.mounts[0] / name).write_bytes(b"old")
            writer, other = (stack.enter_context(open_descriptor(path, flags))
                             for flags in (os.O_WRONLY, os.O_RDONLY))
            files[name] = writer, other, stack.enter_context(mmap.mmap(other, 0, mmap.MAP_PRIVATE))
        cluster.pause_nodes(range(14))
        stack.callback(cluster.resume_nodes, range(14))
        for name, (writer, _, _) in files.items():
            process = start_process(make_call, name)
            stack.callback(process.join, 60)
            stack.callback(process.kill)
            wait_for_request(process)
            start_time = time.monotonic()
            with expect_errno(errno.EIO):
                os.pwrite(writer, b"new", 0)
            assert time.monotonic() - start_time < MAX_WRITE_SECONDS, name


def measure_blocked_write(stack, descriptor, call, *arguments):
    """Return the seconds of a refused write while another process is in `call`."""
    def make_call():
        with contextlib.suppress(OSError):
            call(*arguments)

    process = start_process(make_call)
    stack.callback(process.join, 60)
    stack.callback(process.kill)
    wait_for_request(process)
    # The call's lookups precede the request that holds the lock.
    time.sleep(0.5)
    start_time = time.monotonic()
    with pytest.raises(OSError) as refusal:
        os.pwrite(descriptor, b"new", 0)
    assert refusal.value.errno in (errno.EIO, errno.ETIMEDOUT)
    return time.monotonic() - start_time


@pytest.mark.parametrize("call, names", [
    (os.unlink, ["file"]), (os.link, ["file", "link"]), (os.rename, ["file", "other"]),
    (os.rename, ["other", "file"])])
def test_write_is_refused_in_time_behind_changes_of_its_names(start_cluster, call, names):
    cluster = start_cluster(node_count=14)
    directory = cluster.mounts[0]
    for name in ("file", "other"):
        (directory / name).write_bytes(b"old")
    with contextlib.ExitStack() as stack:
        writer = stack.enter_context(open_descriptor(directory / "file", os.O_WRONLY))
        # Lookups need no disk, so only the change waits.
        for index in range(14):
            cluster.run_command("fault", index, "--disk-delay-ms", 8000)
            stack.callback(cluster.run_command, "fault", index, "--clear")
        paths = [directory / name for name in names]
        assert measure_blocked_write(stack, writer, call, *paths) < MAX_WRITE_SECONDS


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="the copy's read has a timeout of 10 s")
def test_write_is_refused_in_time_behind_a_copy(start_cluster):
    cluster = start_cluster(node_count=14)
    with contextlib.ExitStack() as stack:
        descriptors = []
        for name, flags in (("source", os.O_RDONLY), ("target", os.O_WRONLY)):
            (path := cluster.mounts[0] / name).write_bytes(b"old")
            descriptors.append(stack.enter_context(open_descriptor(path, flags)))
        cluster.pause_nodes(range(14))
        stack.callback(cluster.resume_nodes, range(14))
        seconds = measure_blocked_write(stack, descriptors[1], os.copy_file_range, *descriptors, 3)
    assert seconds < 30
    check_known_issue(seconds < MAX_WRITE_SECONDS, f"the write took {seconds:.1f} s")


def change_open_file_on_slow_disks(cluster):
    """Return False if a change has failed because its partition lost the leader."""
    def get_term():
        return cluster.get_report("status", check=False)["partitions"][0].get("term")

    (path := cluster.mounts[0] / "file").write_bytes(b"old")
    initial_term = wait_until(get_term)
    try:
        with contextlib.ExitStack() as stack:
            writer = stack.enter_context(open_descriptor(path, os.O_WRONLY))
            for index in range(14):
                cluster.run_command("fault", index, "--disk-delay-ms", 1700)
                stack.callback(cluster.run_command, "fault", index, "--clear")
            os.ftruncate(writer, 1)
            os.fchmod(writer, 0o600)
            os.posix_fallocate(writer, 0, 100)
    except OSError as error:
        if error.errno not in (errno.EIO, errno.ETIMEDOUT) or wait_until(get_term) == initial_term:
            raise
        return False
    assert path.stat().st_size == 100
    return True


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="slow-majority")
def test_changes_of_an_open_file_succeed_on_disks_that_are_slower_than_an_attempt(start_cluster):
    check_known_issue(change_open_file_on_slow_disks(start_cluster(node_count=14)),
                      "the leader stepped down, and no election succeeded in time")


def test_write_is_refused_in_time_after_the_exit_of_the_opener(start_cluster):
    cluster = start_cluster(node_count=14)
    with contextlib.ExitStack() as stack:
        with ThreadPoolExecutor(1) as executor:
            opening = open_descriptor(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT)
            writer = executor.submit(stack.enter_context, opening).result()
        cluster.pause_nodes(range(14))
        stack.callback(cluster.resume_nodes, range(14))
        assert measure_blocked_write(stack, writer, os.ftruncate, writer, 1) < MAX_WRITE_SECONDS
