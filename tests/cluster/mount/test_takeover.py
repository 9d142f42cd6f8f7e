"""A new process takes over a mount whose files stay open."""

import contextlib
import errno
import fcntl
import mmap
import os
import random
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

from known_issue import KnownIssue, check_known_issue
from local_cluster import BINARY, wait_until
from mount_support import (
    FORK_CONTEXT, add_mount, expect_errno, is_process_running, join_processes, open_descriptor,
    pause_mount, run_as_user, run_container, start_process,
)
from mount_variants import repeat_in_background
from test_kernel_attributes import requires_root
from test_quorum import WRITE_DEADLINE_SECONDS, time_write
from test_related_mounts import is_file_reclaimed


class ReplaceableMount:
    def __init__(self, cluster, root, directory_name, stack):
        self.cluster, self.root, self.stack = cluster, root, stack
        self.directory = root / directory_name
        self.pid_path = root.with_suffix(".pid")

    def get_pid(self):
        return int(self.pid_path.read_text())

    def open_file(self, name, flags=os.O_RDWR | os.O_CREAT):
        return self.stack.enter_context(open_descriptor(self.directory / name, flags))

    def run_mount(self, *arguments, **options):
        return self.cluster.run_command(
            "mount", self.root, "--pid-file", self.pid_path,
            "--log-file", self.cluster.directory / "log" / f"{self.root.name}.log", *arguments,
            **options)

    def replace_process(self, *arguments):
        old_pid = self.get_pid()
        self.run_mount("--takeover", *arguments)
        wait_until(lambda: not is_process_running(old_pid))


@pytest.fixture
def mount(request, shared_cluster, shared_directories):
    with add_mount(shared_cluster, "-o", getattr(request, "param", "rw")) as (root, _), \
            contextlib.ExitStack() as stack:
        yield ReplaceableMount(shared_cluster, root, shared_directories[0].name, stack)


@pytest.fixture
def remote(shared_directories):
    return shared_directories[1]


def is_locked(path, lock_function):
    with open_descriptor(path, os.O_RDWR) as descriptor:
        with contextlib.suppress(BlockingIOError):
            lock_function(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            lock_function(descriptor, fcntl.LOCK_UN)
            return False
        return True


@pytest.mark.parametrize("mount", ["rw", "writeback,attribute_timeout_ms=1000"], indirect=True)
def test_descriptors_listings_and_working_directories_stay_valid(mount, remote):
    names = [f"{index:0200}" for index in range(200)]
    (remote / "shot").mkdir()
    for name in names:
        os.mknod(remote / "shot" / name)
    log = mount.open_file("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(log, b"before")
    with contextlib.chdir(mount.directory / "shot"), os.scandir() as listing:
        first_name = next(listing).name
        mount.replace_process()
        assert [first_name, *(entry.name for entry in listing)] == names
        os.write(log, b" after")
        os.fsync(log)
        assert Path("../log").read_text() == (remote / "log").read_text() == "before after"


@pytest.mark.parametrize("mount", ["writeback"], indirect=True)
def test_takeover_without_writeback_ends_the_buffering_of_open_files(mount, remote):
    descriptor = mount.open_file("file")
    os.write(descriptor, b"a")
    mount.replace_process("-o", "hard")
    for length in range(2, 12):
        pid = mount.get_pid()
        os.write(descriptor, b"a")
        with pause_mount(pid):
            assert (remote / "file").stat().st_size == length


def test_takeover_need_not_repeat_the_default_option_rw(mount):
    mount.replace_process("-o", "writeback")


def test_locks_and_their_waiters_continue(mount, remote):
    def wait_for_lock():
        fcntl.flock(os.open(mount.directory / "awaited", os.O_RDWR), fcntl.LOCK_EX)

    def is_waiting(process):
        arguments = Path(f"/proc/{process.pid}/syscall").read_text().split()
        return arguments[2:3] == [hex(fcntl.LOCK_EX)]

    held = mount.open_file("held")
    fcntl.flock(held, fcntl.LOCK_EX)
    fcntl.lockf(held, fcntl.LOCK_EX, 10)
    with open_descriptor(remote / "awaited", os.O_RDWR | os.O_CREAT) as awaited:
        fcntl.flock(awaited, fcntl.LOCK_EX)
        waiter, killed_waiter = start_process(wait_for_lock), start_process(wait_for_lock)
        wait_until(lambda: is_waiting(waiter) and is_waiting(killed_waiter))
        mount.replace_process()
        killed_waiter.kill()
        killed_waiter.join(60)
        assert killed_waiter.exitcode == -signal.SIGKILL and waiter.is_alive()
        fcntl.flock(awaited, fcntl.LOCK_UN)
        join_processes(waiter)
    os.write(held, b"under the locks")
    for lock_function in (fcntl.flock, fcntl.lockf):
        assert is_locked(remote / "held", lock_function)
        lock_function(held, fcntl.LOCK_UN)
        assert not is_locked(remote / "held", lock_function)


def test_mapping_keeps_its_stores_and_follows_other_mounts(mount, remote):
    def use_mapping():
        with mmap.mmap(os.open(mount.directory / "file", os.O_RDWR), 0) as mapping:
            mapping[:6] = b"before"
            assert mapping[-3:] == b"ooo"
            os.kill(os.getpid(), signal.SIGSTOP)
            mapping[6:11] = b"after"
            mapping.flush()
            with open_descriptor(remote / "file", os.O_WRONLY) as writer:
                os.pwrite(writer, b"new", len(mapping) - 3)
            wait_until(lambda: mapping[-3:] == b"new")

    (remote / "file").write_bytes(b"o" * 4 * mmap.PAGESIZE)
    # In this process, the start of the command would close a descriptor, which writes the pages.
    process = start_process(use_mapping)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    try:
        mount.replace_process()
    finally:
        os.kill(process.pid, signal.SIGCONT)
    join_processes(process, timeout=120)
    assert (remote / "file").read_bytes().startswith(b"beforeaftero")


def test_locks_and_unnamed_files_outlast_their_timeouts(mount, remote):
    os.setxattr(mount.directory, "quorumfs.temporary_files", b"1")
    descriptors = [mount.open_file(".", os.O_RDWR | os.O_TMPFILE), mount.open_file("unlinked")]
    (mount.directory / "unlinked").unlink()
    for name in ("deleted", "unclaimed"):
        (remote / name).write_text("old")
    deleted = mount.open_file("deleted", os.O_RDONLY)
    unclaimed = mount.open_file("unclaimed", os.O_PATH)
    (remote / "deleted").unlink()
    fcntl.flock(mount.open_file("locked"), fcntl.LOCK_EX)
    # The claims are reported between two of these.
    for index in range(3):
        for descriptor in descriptors:
            os.write(descriptor, b"%d" % index)
        mount.replace_process()
        time.sleep(1.5)
    (remote / "unclaimed").unlink()
    wait_until(lambda: is_file_reclaimed(unclaimed))
    time.sleep(2)
    for descriptor in descriptors:
        os.write(descriptor, b"3")
        assert os.pread(descriptor, 10, 0) == b"0123"
    assert os.read(deleted, 10) == b"old"
    assert is_locked(remote / "locked", fcntl.flock)


def test_write_once_file_freezes_only_at_its_close(mount, remote):
    os.setxattr(mount.directory, "quorumfs.write_once", b"1")
    with open_descriptor(mount.directory / "frame", os.O_WRONLY | os.O_CREAT) as descriptor:
        os.write(descriptor, b"before")
        mount.replace_process()
        os.write(descriptor, b" after")
        assert os.getxattr(remote / "frame", "quorumfs.frozen") == b"0"
    wait_until(lambda: os.getxattr(remote / "frame", "quorumfs.frozen") == b"1")
    assert (remote / "frame").read_text() == "before after"


def test_published_and_snapshot_files_stay_readable(mount, remote):
    volume_path, contents = f"/{remote.name}/volume", os.urandom(100_000)
    mount.cluster.run_command("volume", "create", volume_path)
    (remote / "published").mkdir()
    for name in ("volume", "published"):
        (remote / name / "file").write_bytes(contents)
    mount.cluster.run_command("publish", "--yes", f"/{remote.name}/published")
    mount.cluster.run_command("snapshot", "create", volume_path, "first")
    (remote / "volume/file").unlink()
    names = ("published", "volume/.snapshots/first")
    directories = [mount.open_file(name, os.O_RDONLY) for name in names]
    files = [mount.open_file(f"{name}/file", os.O_RDONLY) for name in names]
    mount.replace_process()
    assert [os.listdir(directory) for directory in directories] == [["file"]] * 2
    assert [os.read(file, 200_000) for file in files] == [contents] * 2


@pytest.mark.parametrize("mount", ["writeback"], indirect=True)
def test_failure_of_a_buffered_write_is_still_reported(mount, remote):
    descriptor = os.open(mount.directory / "file", os.O_WRONLY | os.O_CREAT)
    (remote / "file").unlink()
    os.write(descriptor, b"lost")
    mount.replace_process()
    with expect_errno(errno.ESTALE):
        os.close(descriptor)


@pytest.mark.parametrize("mount", ["hard", "hard,writeback"], indirect=True)
def test_running_calls_are_applied_exactly_once(mount, remote):
    def append_record():
        with open(mount.directory / f"log.{os.getpid()}", "a+b", buffering=0) as file:
            size, record = file.tell(), os.urandom(random.choice([100] * 7 + [1_500_000]))
            assert file.write(record) == len(record)
            assert os.pread(file.fileno(), 2 * len(record), size) == record

    def increment_counter():
        with open_descriptor(mount.directory / "counter", os.O_RDWR) as descriptor, \
                mmap.mmap(descriptor, 0) as mapping, open(mount.directory / "count", "ab") as file:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            mapping[:] = (int.from_bytes(mapping[:]) + 1).to_bytes(8)
            fcntl.flock(descriptor, fcntl.LOCK_UN)
            file.write(b"x")

    def change_entries():
        (path := mount.directory / str(os.getpid())).mkdir()
        path.rename(path.with_suffix(".moved")).rmdir()

    (remote / "counter").write_bytes(bytes(8))
    with repeat_in_background(append_record, 2), repeat_in_background(increment_counter, 3), \
            repeat_in_background(change_entries):
        for _ in range(4):
            mount.replace_process()
    assert int.from_bytes((remote / "counter").read_bytes()) == (remote / "count").stat().st_size


def find_socket_name(mount):
    prefix = f"@quorumfs-mount/{mount.root.stat().st_dev:x}/"
    return next(word[1:] for word in Path("/proc/net/unix").read_text(errors="replace").split()
                if word.startswith(prefix))


def connect_to_mount(mount):
    connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    connection.connect("\0" + find_socket_name(mount))
    return connection


def test_mount_continues_after_a_failed_takeover(mount, tmp_path):
    descriptor, pid = mount.open_file("file"), mount.get_pid()
    for arguments, options, expected_text in [
        ([mount.root, "-o", "ro"], {}, "differ from the mount's 'rw'"),
        ([mount.root, "--log-file", tmp_path / "absent/log"], {}, "absent/log"),
        ([mount.root], {"stdin": descriptor}, "which is on the mount"),
        ([tmp_path], {}, "has no mount process"),
    ]:
        result = mount.cluster.run_command(
            "mount", "--takeover", *arguments, check=False, **options)
        assert result.returncode == 1 and expected_text in result.stderr
    # A successor that crashes after it has received the state.
    with connect_to_mount(mount) as connection:
        assert connection.recv(1) == b"S"
    assert os.write(descriptor, b"data") == 4
    assert mount.get_pid() == pid and is_process_running(pid)


@pytest.mark.xfail(raises=KnownIssue, reason="writes wait while the successor loads the state")
def test_write_meets_the_deadline_while_a_successor_loads_the_state(mount, remote):
    descriptor = mount.open_file("file")
    with connect_to_mount(mount) as connection:
        assert connection.recv(1) == b"S"
        # The mock successor needs as long as a real one for the state of a million inodes.
        timer = threading.Timer(4, connection.shutdown, [socket.SHUT_RDWR])
        timer.start()
        error_number, seconds = time_write(descriptor, b"data")
        timer.join()
    assert (error_number, (remote / "file").read_bytes()) in [(0, b"data"), (errno.EIO, b"")]
    check_known_issue(seconds <= WRITE_DEADLINE_SECONDS, f"the write took {seconds:.2f} s")


def test_mount_of_another_cluster_is_not_taken_over(mount, start_cluster):
    result = start_cluster(node_count=14, mount_count=0).run_command(
        "mount", "--takeover", mount.root, check=False)
    assert "the configuration leads to cluster_id=" in result.stderr
    assert mount.directory.is_dir()


def test_acl_stays_known(mount):
    descriptor = mount.open_file("file")
    entries = [(1, 6, -1), (2, 4, 5001), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    os.setxattr(descriptor, "system.posix_acl_access", acl)
    mount.replace_process()
    assert os.getxattr(descriptor, "system.posix_acl_access") == acl


@requires_root
def test_other_user_gets_no_state(mount):
    def request_state():
        assert connect_to_mount(mount).recv(1) == b""

    run_as_user(5001, request_state)


CONTAINER_COMMANDS = pytest.mark.parametrize("container_command", [
    ["setpriv", "--bounding-set=-all", "--inh-caps=-all"],
    ["unshare", "--pid", "--kill-child"],
    ["unshare", "--map-root-user"],
], ids=["no capabilities", "PID namespace", "user namespace"])


@requires_root
@CONTAINER_COMMANDS
def test_root_of_a_container_gets_no_state(mount, container_command):
    program = """if True:
        import socket, sys
        connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        connection.connect("\\0" + sys.argv[1])
        print(connection.recv(1))"""
    command = [*container_command, sys.executable, "-c", program, find_socket_name(mount)]
    assert subprocess.check_output(command, text=True, timeout=60) == "b''\n"
    mount.replace_process()


@requires_root
@CONTAINER_COMMANDS
@pytest.mark.parametrize("creator_exits", [False, True])
def test_state_from_a_container_is_refused(mount, container_command, creator_exits):
    program = """if True:
        import os, select, socket, sys
        listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        listener.bind("\\0" + sys.argv[1])
        if sys.argv[2] == "False":
            listener.listen()
        elif (child_id := os.fork()) == 0:
            listener.listen()
            os._exit(0)
        else:
            os.waitpid(child_id, 0)
        print("ready", flush=True)
        if listener in select.select([listener, sys.stdin], [], [])[0]:
            connection = listener.accept()[0]
            socket.send_fds(connection, [b"S"], [os.memfd_create("state")] * 2)
            sys.stdin.read()"""
    socket_name, pid = find_socket_name(mount), mount.get_pid()
    os.kill(pid, signal.SIGKILL)
    try:
        wait_until(lambda: socket_name not in Path("/proc/net/unix").read_text(errors="replace"))
        with subprocess.Popen(
            [*container_command, sys.executable, "-c", program, socket_name, str(creator_exits)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
        ) as container:
            assert container.stdout.readline() == "ready\n"
            assert "privileges" in mount.run_mount("--takeover", check=False).stderr
    finally:
        mount.pid_path.unlink()
        subprocess.run(["umount", "--lazy", "--no-canonicalize", mount.root], check=True)


def test_takeover_from_a_directory_on_the_mount_leaves_it_unused(mount):
    mount.run_mount("--takeover", cwd=mount.directory)
    pid = mount.get_pid()
    child_ids = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    wait_until(lambda: all(os.readlink(f"/proc/{process_id}/cwd") == "/"
                           for process_id in [pid, *child_ids]), timeout=20)


@requires_root
def test_takeover_needs_no_writable_directory(mount):
    descriptor, pid = mount.open_file("file"), mount.get_pid()
    script = """mount --rbind /tmp /tmp; mount -o remount,bind,ro /tmp; mount -o remount,bind,ro /
        exec "$@" """
    with subprocess.Popen(
        ["unshare", "--mount", "sh", "-ec", script, "sh", BINARY,
         "mount", "--takeover", "--foreground", "--config", mount.cluster.config_path, mount.root]
    ) as process:
        try:
            wait_until(lambda: not is_process_running(pid))
            assert os.write(descriptor, b"data") == 4
            mount.stack.close()
        finally:
            process.terminate()
    subprocess.run(["umount", "--lazy", mount.root], check=True)


@requires_root
def test_container_keeps_its_open_files_across_a_restart(mount, remote, tmp_path):
    with run_container(mount.root, f"mount --bind {mount.directory} {tmp_path}") as run_script:
        os.mkfifo(fifo_path := tmp_path.with_suffix(".fifo"))
        run_script(f"(exec >{tmp_path}/log 2>&1; echo before; cat {fifo_path}) & true")
        with open(fifo_path, "w") as fifo:
            os.kill(pid := mount.get_pid(), signal.SIGTERM)
            wait_until(lambda: not is_process_running(pid))
            assert os.listdir(mount.root) == []
            assert mount.run_mount("-o", "rw").stderr == ""
            fifo.write("after")
        wait_until(lambda: (mount.directory / "log").read_text() == "before\nafter")
        assert run_script(f"ls {tmp_path}") == "log"


def lock_until_exit(path):
    fcntl.flock(os.open(path, os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)


@requires_root
def test_lock_holder_of_a_parked_mount_is_not_fenced_on_another_mount(mount, remote, tmp_path):
    # In this process, the descriptor would make each execve wait for the parked mount.
    with run_container(mount.root, f"mount --bind {mount.directory} {tmp_path}"), \
            FORK_CONTEXT.Pool(1) as holder:
        holder.apply(lock_until_exit, [mount.directory / "lock"])
        os.kill(pid := mount.get_pid(), signal.SIGTERM)
        wait_until(lambda: not is_process_running(pid))
        try:
            holder.apply((remote / "output").write_bytes, [b"parked"])
        finally:
            mount.run_mount("-o", "rw")
        holder.apply((remote / "output").write_bytes, [b"resumed"])
        assert is_locked(remote / "lock", fcntl.flock)
