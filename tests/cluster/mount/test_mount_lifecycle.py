"""Starting and stopping a mount, and its behaviour while the cluster is away."""

import contextlib
import errno
import os
import re
import shlex
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

from known_issue import KnownIssue, check_known_issue
from local_cluster import BINARY, REPOSITORY_DIRECTORY, has_active_thread, kill_process, wait_until
from mount_support import (
    FORK_CONTEXT, add_mount, expect_errno, is_process_running, join_processes, open_descriptor,
    start_process,
)
from test_kernel_attributes import requires_root


def try_write(descriptor, data):
    try:
        return os.pwrite(descriptor, data, 0)
    except OSError as error:
        assert error.errno in (errno.EIO, errno.ETIMEDOUT)
        return 0


def test_invalid_arguments_are_refused_with_their_cause(shared_cluster, tmp_path):
    (tmp_path / "file").touch()
    for arguments, expected_text in [
        ([tmp_path / "absent"], "No such file or directory"),
        ([tmp_path / "file"], "is not a directory"),
        ([tmp_path, "-o", "writback"], "unknown mount option 'writback'"),
        ([tmp_path, "--log-file", tmp_path / "log"], "is below the mount point"),
        ([tmp_path, "--log-file", tmp_path.with_name("absent") / "log"], "absent/log"),
        ([shared_cluster.mounts[0]], "is mounted already"),
    ]:
        result = shared_cluster.run_command("mount", *arguments, check=False)
        assert result.returncode == 1 and expected_text in result.stderr
        assert not os.path.ismount(tmp_path)


def test_read_only_mount_refuses_changes(shared_cluster):
    with add_mount(shared_cluster, "-o", "ro") as (mount_point, _), expect_errno(errno.EROFS):
        (mount_point / "file").touch()


def test_termination_unmounts_while_a_file_is_open(shared_cluster, shared_directories):
    directory = shared_directories[0]
    with add_mount(shared_cluster, "-o", "writeback") as (mount_point, pid):
        descriptor = os.open(mount_point / directory.name / "file", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"x" * 10_000_000)
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not is_process_running(pid))
        assert os.listdir(mount_point) == []
        with expect_errno(errno.ENOTCONN):
            os.close(descriptor)
    assert (directory / "file").stat().st_size == 10_000_000


def test_foreground_mount_exits_when_unmounted(shared_cluster, tmp_path):
    process = subprocess.Popen(
        [BINARY, "mount", "--foreground", "--config", shared_cluster.config_path, tmp_path])
    try:
        wait_until(lambda: os.path.ismount(tmp_path))
        subprocess.run(["fusermount3", "-u", tmp_path], check=True)
        assert process.wait(30) == 0
    finally:
        process.terminate()


def test_mount_covers_its_directory_before_the_cluster_answers(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0,
                            settings={"client.operation_timeout_ms": 2000})
    cluster.run_command("mkdir", "/show")
    cluster.kill_nodes(range(14))
    with add_mount(cluster, "--timeout", 0) as (soft_path, _), \
            add_mount(cluster, "--timeout", 0, "-o", "hard") as (hard_path, _):
        waiter = start_process((hard_path / "show").stat)
        with expect_errno(errno.EIO):
            (soft_path / "frame").write_bytes(b"data")
        assert waiter.is_alive()
        result = cluster.run_command("mount", hard_path, check=False, timeout=30)
        assert "is mounted already" in result.stderr
        cluster.start()
        join_processes(waiter)
        wait_until(lambda: os.path.isdir(soft_path / "show"))
    assert os.listdir(soft_path) == []


def test_second_mount_is_refused_while_a_hard_mount_waits_in_an_outage(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    with add_mount(cluster, "-o", "hard") as (mount_point, _):
        (mount_point / "show").mkdir()
        cluster.kill_nodes(range(14))
        waiter = start_process((mount_point / "shot").mkdir)
        # The mount's leases expire meanwhile.
        waiter.join(3)
        result = cluster.run_command("mount", mount_point, "--timeout", 1, "-o", "hard",
                                     check=False, timeout=30)
        assert result.returncode == 1 and "is mounted already" in result.stderr
        assert waiter.is_alive()
        cluster.start()
        join_processes(waiter)


def test_mount_without_a_cluster_notifies_systemd_and_warns(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(node_count=14, mount_count=0)
    cluster.kill_nodes(range(14))
    pid_path = cluster.directory / "mount.pid"
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as service_manager:
        service_manager.bind(str(cluster.directory / "notify"))
        monkeypatch.setenv("NOTIFY_SOCKET", service_manager.getsockname())
        result = cluster.run_command("mount", tmp_path, "--timeout", 0.2, "--pid-file", pid_path)
        os.kill(int(pid_path.read_text()), signal.SIGTERM)
        assert service_manager.recv(100, socket.MSG_DONTWAIT) == b"READY=1"
    assert "until the cluster answers: none of the" in result.stderr
    wait_until(lambda: not pid_path.exists())
    assert os.listdir(tmp_path) == []


def test_mount_stays_in_the_process_group_of_an_automounter_until_it_has_mounted(tmp_path):
    os.mkfifo(config_path := tmp_path / "client.toml")
    with subprocess.Popen([BINARY, "mount", "--config", config_path, tmp_path / "absent"]) as \
            command, open(config_path, "w"):
        parent_line = f"\nPPid:\t{command.pid}\n"
        group_ids = []
        for path in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if parent_line in (path / "status").read_text():
                    group_ids.append(os.getpgid(int(path.name)))
    assert group_ids == [os.getpgrp()]


@requires_root
@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_mount_avoids_its_path_between_leaving_that_group_and_returning(shared_cluster, tmp_path):
    """autofs would block that access until the command has returned."""
    (mount_point := tmp_path / "mount").mkdir()
    trace_path, pid_path = tmp_path / "trace", tmp_path / "pid"
    script = f"""{BINARY} mount --config {shared_cluster.config_path} --pid-file {pid_path} \
        {mount_point} && kill $(cat {pid_path})"""
    subprocess.run(["strace", "-f", "-o", trace_path, "-e", "trace=%file,setsid", "sh", "-c",
                    script], check=True, timeout=60)
    calls = re.search("setsid(.*?)SIGTERM", trace_path.read_text(), re.DOTALL)[1]
    assert str(mount_point) not in calls


@requires_root
@pytest.mark.parametrize("exit_code", ["killed", "exited"])
@pytest.mark.parametrize("options", ["rw", "writeback"])
def test_unit_aborts_the_connection_of_a_killed_mount_without_unmounting(
    shared_cluster, exit_code, options
):
    unit = (REPOSITORY_DIRECTORY / "packaging/quorumfs-mount@.service").read_text()
    command = re.search("^ExecStopPost=-(.*) %f", unit, re.MULTILINE)[1].replace("$$", "$")
    script = 'mountpoint -q "$0" || mount -t fusectl fusectl "$0"; exec "$@"'
    with add_mount(shared_cluster, "-o", options) as (mount_point, pid):
        os.kill(pid, signal.SIGSTOP)
        try:
            subprocess.run(
                ["unshare", "--mount", "sh", "-ec", script, "/sys/fs/fuse/connections",
                 *shlex.split(command), mount_point],
                env=os.environ | {"EXIT_CODE": exit_code}, check=True, timeout=60)
            if exit_code == "killed":
                result = subprocess.run(["ls", mount_point], capture_output=True, timeout=30)
                assert b"not connected" in result.stderr
        finally:
            os.kill(pid, signal.SIGCONT)
        if exit_code == "killed":
            wait_until(lambda: not is_process_running(pid))
        assert os.path.ismount(mount_point) == (exit_code == "exited")


@requires_root
@pytest.mark.parametrize("options", ["rw", "ro,suid,noexec,noatime,sync"])
def test_dead_mount_is_replaced_with_its_options_despite_a_read_only_tmp(
    shared_cluster, shared_directories, options
):
    def read_mount_entry():
        command = ["findmnt", "--noheadings", "--raw", "--mountpoint", mount_point]
        return subprocess.run(command, capture_output=True, check=True).stdout.splitlines()[-1]

    script = """mount --rbind /tmp /tmp; mount -o remount,bind,ro /tmp
        "$0" mount --config "$1" "$2"; ls "$2"; umount "$2" """
    with add_mount(shared_cluster, "-o", options) as (mount_point, pid):
        expected_entry = read_mount_entry()
        kill_process(pid)
        result = subprocess.run(["unshare", "--mount", "sh", "-ec", script, BINARY,
                                 shared_cluster.config_path, mount_point], timeout=60)
        shared_cluster.run_command(
            "mount", mount_point, "-o", options, "--pid-file", mount_point.with_suffix(".pid"))
        assert result.returncode == 0
        assert read_mount_entry() == expected_entry
        assert (mount_point / shared_directories[0].name).is_dir()


@requires_root
def test_mount_that_dies_during_the_check_is_replaced(shared_cluster, shared_directories):
    def is_waiting_for_mount(process_id):
        directory = Path(f"/proc/{process_id}/task/{process_id}")
        return re.search("request_wait_answer|fuse", (directory / "wchan").read_text()) or any(
            map(is_waiting_for_mount, (directory / "children").read_text().split()))

    with add_mount(shared_cluster) as (mount_point, pid):
        os.kill(pid, signal.SIGSTOP)
        try:
            wait_until(lambda: not has_active_thread(pid))
            process = subprocess.Popen(
                [BINARY, "mount", "--config", shared_cluster.config_path, mount_point,
                 "--pid-file", mount_point.with_suffix(".pid")])
            wait_until(lambda: is_waiting_for_mount(process.pid), description="the check")
        finally:
            kill_process(pid)
        assert process.wait(60) == 0
        assert (mount_point / shared_directories[0].name).is_dir()


def test_open_file_survives_a_restart_of_every_node(start_cluster):
    cluster = start_cluster(node_count=14)
    mount_pid = cluster.get_pid(0, role="client")
    with open_descriptor(cluster.mounts[0] / "file", os.O_RDWR | os.O_CREAT) as descriptor:
        os.write(descriptor, b"before")
        cluster.kill_nodes(range(14))
        with expect_errno(errno.EIO):
            os.write(descriptor, b" refused")
        cluster.start()
        assert os.pread(descriptor, 100, 0) == b"before"
        wait_until(lambda: try_write(descriptor, b"after!"))
        assert os.pread(descriptor, 100, 0) == b"after!"
    assert cluster.get_pid(0, role="client") == mount_pid


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="known issue queued-appends")
def test_queued_writers_fail_in_time_and_readers_are_killable_during_an_outage(start_cluster):
    cluster = start_cluster(node_count=14, settings={"client.operation_timeout_ms": 600_000})
    is_reading, durations = FORK_CONTEXT.Event(), FORK_CONTEXT.RawArray("d", 16)

    def append_and_expect_failure(index):
        start_time = time.monotonic()
        with expect_errno(errno.EIO):
            os.write(descriptor, b"failed")
        durations[index] = time.monotonic() - start_time

    def read_file():
        signal.signal(signal.SIGUSR1, lambda *_: None)
        is_reading.set()
        os.pread(descriptor, 100, 0)

    flags = os.O_RDWR | os.O_CREAT | os.O_APPEND
    with open_descriptor(cluster.mounts[0] / "file", flags) as descriptor:
        os.write(descriptor, b"before")
        cluster.pause_nodes(range(14))
        join_processes(*[start_process(append_and_expect_failure, index) for index in range(16)])
        # The excess is up to two writes, which probe the partition ahead of the queued ones.
        assert max(durations) < 3 * 2, durations[:]

        reader = start_process(read_file)
        assert is_reading.wait(30)
        for signal_number in (signal.SIGUSR1, signal.SIGKILL):
            reader.join(0.3)
            assert reader.is_alive()
            os.kill(reader.pid, signal_number)
        reader.join(10)
        assert reader.exitcode == -signal.SIGKILL

        cluster.resume_nodes(range(14))
        wait_until(lambda: try_write(descriptor, b" after"))
        assert os.pread(descriptor, 200, 0) == b"before after"
    check_known_issue(max(durations) < 2, f"an append took {max(durations):.2f} s")


def test_callers_queued_on_a_directory_do_not_time_out_one_by_one(start_cluster):
    timeout_ms = 3500
    cluster = start_cluster(node_count=14, settings={"client.operation_timeout_ms": timeout_ms})
    # The directory's permissions stay cached, so that the callers get as far as its lock.
    with add_mount(cluster, "-o", "attribute_timeout_ms=600000") as (mount_point, _):
        mount_point.stat()
        cluster.pause_nodes(range(14))

        def create_and_expect_failure(index):
            with expect_errno(errno.EIO):
                (mount_point / str(index)).mkdir()

        start_time = time.monotonic()
        join_processes(*[start_process(create_and_expect_failure, index) for index in range(8)])
        assert time.monotonic() - start_time < 4 * timeout_ms / 1000
        cluster.resume_nodes(range(14))
