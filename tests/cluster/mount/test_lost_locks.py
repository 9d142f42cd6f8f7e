"""A process that has lost an exclusive lock changes no file, and nor do its descendants."""

import contextlib
import errno
import fcntl
import mmap
import multiprocessing
import os
import select
import shlex
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from known_issue import KnownIssue, check_known_issue
from library_support import quorumfs
from local_cluster import BINARY, wait_until
from mount_support import add_mount, expect_errno, open_descriptor, pause_mount
from test_locks import try_flock

PARTITION_MASK = 4095
LOCK_RETRY_SECONDS = 5
# A check lasts 2 s, and the commit that it admits takes up to 2 s.
MAX_LOCK_CHECK_AGE_SECONDS = 5


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=14, mount_count=2, settings={"metadata.lock_timeout_ms": 2000})


def run_in_new_session(function, *arguments):
    """Return the result of `function` in the leader of a new session.

    In pytest's session, an ancestor that the mount cannot inspect would fence every process.
    """
    with multiprocessing.get_context("fork").Pool(1, initializer=os.setsid) as pool:
        return pool.apply_async(function, arguments).get(timeout=300)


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


@contextlib.contextmanager
def run_lock_script(script, directory):
    """Run `script` in this session until it prints a line. Yield a function that resumes it."""
    with subprocess.Popen(["bash", "-c", script], cwd=directory, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, process_group=0) as process:
        try:
            assert select.select([process.stdout], [], [], 60)[0]
            assert process.stdout.readline() == b"locked\n"
            yield lambda: process.communicate(b"\n", timeout=60)[0]
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def check_dispatcher_with_lost_locks(cluster):
    first, second = cluster.mounts
    command = "echo locked; read line; rm data; echo $?"
    # These files precede "lock" in the order of expiry.
    scripts = [f"flock --close a sh -c '{command}'",
               f"(flock 9; sh -c '{command}' 9>&-; true) 9>b",
               f"(flock 9; sh -c '{command}' <&8 &) 8<&0 9>c",
               f"(flock 9; (sh -c '{command}' <&8 9>&- &) | cat) 8<&0 9>d",
               f"flock lock timeout 100 sh -c '{command}'"]
    with contextlib.ExitStack() as stack:
        resume_functions = [stack.enter_context(run_lock_script(script, first))
                            for script in scripts]
        take_over_lock(cluster)
        (first / "dispatcher_log").write_bytes(b"line")
        subprocess.run(["sh", "-c", "echo frame > job && mv job output"], cwd=first, check=True,
                       timeout=60)
        assert [resume() for resume in resume_functions] == [b"1\n"] * len(scripts)
    assert (second / "output").read_bytes() == b"frame\n"
    assert (second / "data").read_bytes() == b"new"


def test_lost_lock_fences_the_descendants_of_its_holders_only(cluster):
    run_in_new_session(check_dispatcher_with_lost_locks, cluster)


def test_lost_lock_of_a_job_does_not_fence_a_daemon_without_a_session_leader(cluster):
    # Start times have a resolution of 10 ms.
    daemon = ("sleep 0.1; (flock 9; echo locked; exec sleep 100) 9>lock & "
              "read line; touch output; echo $?; kill $!")
    with run_lock_script(f"setsid --fork bash -c '({daemon}) <&0 &'", cluster.mounts[0]) as resume:
        take_over_lock(cluster)
        assert resume() == b"0\n"


def is_adopted_descendant_fenced(cluster, runner):
    """Run a job whose worker closes the lock's descriptor and is adopted by `runner`."""
    job = ("(flock 9; { (sh -c 'read line; rm data; echo $?' <&8 9>&- &); echo locked; } | cat) "
           "8<&0 9>lock; true")
    with run_lock_script(shlex.join([*runner, "bash", "-c", job]), cluster.mounts[0]) as resume:
        take_over_lock(cluster)
        return {b"0\n": False, b"1\n": True}[resume()]


def test_descendant_that_a_container_init_has_adopted_is_fenced(cluster):
    runner = ["unshare", "--pid", "--fork"]
    if subprocess.call([*runner, "true"], timeout=60) != 0:
        pytest.skip("PID namespaces are unavailable")
    assert run_in_new_session(is_adopted_descendant_fenced, cluster, runner)


def test_descendant_that_a_subreaper_has_adopted_is_fenced(cluster):
    # 36 is PR_SET_CHILD_SUBREAPER. Start times have a resolution of 10 ms.
    program = ("import ctypes, subprocess, sys, time; ctypes.CDLL(None).prctl(36, 1, 0, 0, 0); "
               "time.sleep(0.1); subprocess.run(sys.argv[1:])")
    runner = [sys.executable, "-c", program]
    assert run_in_new_session(is_adopted_descendant_fenced, cluster, runner)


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


@pytest.fixture(params=["mount", "truncating_mount", "buffered_mount", "mapping", "library",
                        "truncating_library", "command"])
def write_through_other_client(request, cluster, tmp_path):
    """A function that stores its argument in the file "data", or raises OSError."""
    def write_to_path(path, data):
        with open_descriptor(path, os.O_RDWR) as descriptor:
            os.pwrite(descriptor, data, 0)

    def store_to_mapping(data):
        with open_descriptor(cluster.mounts[1] / "data", os.O_RDWR) as descriptor, \
                mmap.mmap(descriptor, len(data)) as mapping:
            mapping[:] = data
            mapping.flush()

    def write_with_library(data, mode="r+b"):
        with quorumfs.FileSystem(cluster.config_path).open("/data", mode) as file:
            file.write(data)

    def run_put(data):
        (tmp_path / "source").write_bytes(data)
        result = cluster.run_command("put", tmp_path / "source", "/data", check=False)
        if result.returncode != 0:
            assert "unlock or close" in result.stderr
            raise OSError(errno.EIO, result.stderr)

    if request.param == "buffered_mount":
        with add_mount(cluster, "-o", "writeback") as (mount_point, _):
            yield lambda data: write_to_path(mount_point / "data", data)
    else:
        yield {"mount": lambda data: write_to_path(cluster.mounts[1] / "data", data),
               "mapping": store_to_mapping, "library": write_with_library,
               "truncating_mount": (cluster.mounts[1] / "data").write_bytes,
               "truncating_library": lambda data: write_with_library(data, "wb"),
               "command": run_put}[request.param]


def test_former_holder_is_fenced_on_another_client(cluster, write_through_other_client):
    first, second = cluster.mounts
    (first / "data").write_bytes(b"...")
    with open_descriptor(first / "lock", os.O_RDWR | os.O_CREAT) as lock:
        assert try_flock(lock)
        write_through_other_client(b"own")
        assert (first / "data").read_bytes() == b"own"
        take_over_lock(cluster)
        with expect_errno(errno.EIO):
            write_through_other_client(b"old")
        assert (first / "data").read_bytes() == b"new"
        fcntl.flock(lock, fcntl.LOCK_UN)
        write_through_other_client(b"end")
    assert (first / "data").read_bytes() == b"end"


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace needs root")
@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="the records of locks are in /run")
def test_former_holder_is_fenced_in_a_container_with_its_own_run_directory(cluster):
    with open_descriptor(cluster.mounts[0] / "lock", os.O_RDWR | os.O_CREAT) as lock:
        assert try_flock(lock)
        take_over_lock(cluster)
        subprocess.run(["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /run && exec "$@"',
                        "sh", BINARY, "rm", "--config", cluster.config_path, "/data"], timeout=60)
    check_known_issue((cluster.mounts[1] / "data").exists(), "the former holder removed the file")


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="known issue lost-lock-after-setsid")
def test_former_holder_is_fenced_in_a_new_session(cluster):
    script = "flock lock setsid --wait sh -c 'echo locked; read line; rm data; echo $?'"
    with run_lock_script(script, cluster.mounts[0]) as resume:
        take_over_lock(cluster)
        status = resume()
    assert status in (b"0\n", b"1\n")
    check_known_issue(status == b"1\n", "the former holder removed the file")


def test_process_that_locks_a_file_again_on_another_mount_is_its_next_holder(cluster):
    with open_descriptor(cluster.mounts[0] / "lock", os.O_RDWR | os.O_CREAT) as lock, \
            open_descriptor(cluster.mounts[0] / "other_lock", os.O_RDWR | os.O_CREAT) as other_lock:
        assert try_flock(lock) and try_flock(other_lock)
        take_over_lock(cluster)
    assert (cluster.mounts[0] / "data").read_bytes() == b"new"


def check_other_mount_fences_only_the_holder(cluster):
    first, second = cluster.mounts
    script = f"flock lock sh -c 'echo locked; read line; rm {second}/data; echo $?'"
    with run_lock_script(script, first) as resume:
        take_over_lock(cluster)
        with open_descriptor(second / "lock", os.O_RDWR) as lock:
            (second / "dispatcher_log").write_bytes(b"line")
            assert try_flock(lock)
            assert resume() == b"1\n"


def test_lost_lock_does_not_fence_an_unrelated_process_on_another_mount(cluster):
    run_in_new_session(check_other_mount_fences_only_the_holder, cluster)


def test_holder_whose_mount_has_died_is_fenced_until_it_closes_the_file(cluster):
    first, second = cluster.mounts
    lock = os.open(first / "lock", os.O_RDWR | os.O_CREAT)
    try:
        assert try_flock(lock)
        cluster.kill_mount(0)
        with add_mount(cluster) as (new_mount, _), expect_errno(errno.EIO):
            (new_mount / "data").touch()
    finally:
        with contextlib.suppress(OSError):
            os.close(lock)
    (second / "data").touch()


def test_lock_fences_on_another_mount_only_until_its_release_after_a_takeover(cluster):
    first, second = cluster.mounts
    with add_mount(cluster) as (mount_point, _), \
            open_descriptor(mount_point / "lock", os.O_RDWR | os.O_CREAT) as lock:
        assert try_flock(lock)
        pid_path = mount_point.with_suffix(".pid")
        cluster.run_command("mount", mount_point, "--takeover", "--pid-file", pid_path)
        (second / "held").touch()
        with pause_mount(int(pid_path.read_text())), \
                open_descriptor(second / "lock", os.O_RDWR) as next_lock:
            wait_until(lambda: try_flock(next_lock), description="the lock to expire")
        with expect_errno(errno.EIO):
            (first / "lost").touch()
        fcntl.flock(lock, fcntl.LOCK_UN)
        (first / "released").touch()


def test_deletion_of_a_write_only_lock_file_fences_nobody(shared_directories):
    first, second = shared_directories
    with open_descriptor(first / "lock", os.O_WRONLY | os.O_CREAT) as lock:
        assert try_flock(lock)
        os.unlink(second / "lock")
        # A deleted file without a claim is removed within 6 s.
        time.sleep(8)
        os.mkdir(first / "directory")


def start_cluster_with_two_partitions(start_cluster):
    """Also return a directory of the second partition, and 5 of its voters that the first lacks."""
    cluster = start_cluster(node_count=27, arguments=["--partitions", 2])
    # A repeated attempt or a leader change can put two consecutive directories in one partition.
    paths = [cluster.mounts[0] / name for name in "abcd"]
    for path in paths:
        path.mkdir()
    directory = next(path for path in paths if path.stat().st_ino & PARTITION_MASK)
    healthy, failed = (set(group["members"])
                       for group in cluster.get_report("status")["partitions"])
    victims = [int(name.removeprefix("node.")) for name in failed - healthy][:5]
    assert len(victims) == 5
    return cluster, directory, victims


def test_lock_check_of_a_change_is_repeated_during_an_outage(start_cluster):
    cluster = start_cluster(node_count=14)
    with open_descriptor(cluster.mounts[0] / "lock", os.O_RDWR | os.O_CREAT) as lock, \
            open_descriptor(cluster.mounts[0] / "data", os.O_RDWR | os.O_CREAT) as data, \
            ThreadPoolExecutor(1) as executor:
        assert try_flock(lock)
        cluster.pause_nodes(range(14))
        start_time = time.monotonic()
        truncation = executor.submit(os.ftruncate, data, 1)
        time.sleep(2)
        cluster.resume_nodes(range(14))
        assert not truncation.exception(60) or time.monotonic() - start_time >= LOCK_RETRY_SECONDS


def test_lock_check_of_a_long_write_is_repeated_before_its_commit(start_cluster):
    cluster, directory, victims = start_cluster_with_two_partitions(start_cluster)
    with open_descriptor(directory / "lock", os.O_RDWR | os.O_CREAT) as lock, \
            open_descriptor(cluster.mounts[0] / "data", os.O_RDWR | os.O_CREAT) as data, \
            ThreadPoolExecutor(1) as executor:
        assert try_flock(lock)
        cluster.kill_nodes(victims[:4])
        wait_until(lambda: subprocess.call(["head", "-c", "4M", "/dev/zero"], stdout=data,
                                           timeout=60) == 0)
        for index in set(range(cluster.node_count)) - set(victims):
            cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 200)
        write = executor.submit(os.pwrite, data, bytes(40 << 20), 0)
        time.sleep(1)
        cluster.kill_nodes(victims[4:])
        failure_time = time.monotonic()
        error = write.exception(120)
        assert error or time.monotonic() - failure_time < MAX_LOCK_CHECK_AGE_SECONDS


def is_holder_write_accepted_in_outage(cluster, directory, victims):
    root = cluster.mounts[0]
    script = f"flock {directory}/lock sh -c 'echo locked; read line; echo >&3; echo $?' 3>data"
    with run_lock_script(script, root) as resume_holder, \
            open_descriptor(root / "data", os.O_RDWR) as data:
        cluster.kill_nodes(victims)
        wait_until(lambda: subprocess.call(["echo"], stdout=data, timeout=60) == 0,
                   description="a write by an unrelated process of the holder's session")
        return resume_holder() == b"0\n"


@pytest.mark.xfail(raises=KnownIssue, strict=True,
                   reason="a holder cannot tell a failed partition from one that it cannot reach")
def test_holder_of_a_lock_in_a_failed_partition_writes_to_a_healthy_one(start_cluster):
    arguments = start_cluster_with_two_partitions(start_cluster)
    check_known_issue(run_in_new_session(is_holder_write_accepted_in_outage, *arguments),
                      "the holder's write was refused")


def test_write_in_several_parts_does_not_outlast_the_lock(cluster):
    first, second = cluster.mounts
    with open_descriptor(first / "lock", os.O_RDWR | os.O_CREAT) as lock, \
            open_descriptor(first / "data", os.O_RDWR | os.O_CREAT) as data, \
            ThreadPoolExecutor(1) as executor:
        def write_until_error():
            end_time = time.monotonic() + 20
            while time.monotonic() < end_time:
                os.pwrite(data, bytes(32 << 20), 0)

        for _ in range(3):
            wait_until(lambda: try_flock(lock))
            writes = executor.submit(write_until_error)
            time.sleep(0.5)
            take_over_lock(cluster)
            assert isinstance(writes.exception(), OSError)
            assert (second / "data").stat().st_size == len(b"new")
            fcntl.flock(lock, fcntl.LOCK_UN)


@pytest.mark.parametrize("call", [
    "os.ftruncate(file, 0)",
    "ctypes.CDLL(None).fallocate(file, 3, ctypes.c_long(0), ctypes.c_long(3))",
], ids=["truncate", "punch"])
def test_change_that_waits_for_buffered_writes_does_not_outlast_the_lock(cluster, call):
    first, second = cluster.mounts
    (first / "data").write_bytes(b"old")
    os.setxattr(first / "data", "quorumfs.buffered", b"1")
    program = ("import ctypes, os; file = os.open('data', os.O_WRONLY); print('locked', flush=True)"
               f"; input(); {call}")
    script = shlex.join(["setsid", "--wait", "flock", "lock", sys.executable, "-c", program])
    with run_lock_script(script, first) as resume, ThreadPoolExecutor(1) as executor:
        writer = os.open(first / "data", os.O_WRONLY)
        for index in range(cluster.node_count):
            cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 150)
        # It stays in progress until the pause. The next holder writes the same byte.
        os.write(writer, b"n")
        change = executor.submit(resume)
        time.sleep(0.1)
        take_over_lock(cluster)
        change.result()
        with contextlib.suppress(OSError):
            os.close(writer)
    assert (second / "data").read_bytes() == b"new"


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
