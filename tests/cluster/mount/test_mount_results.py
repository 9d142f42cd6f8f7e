"""A call's result matches its effect, and nothing undoes that effect."""

import contextlib
import ctypes
import errno
import os
import signal
import subprocess
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import BUILD_DIRECTORY, kill_process, wait_until
from mount_support import FORK_CONTEXT, add_mount, is_process_running, open_descriptor
from mount_variants import mount_directory, repeat_in_background, repeat_with_scheduling_delays

sys.path.insert(0, str(BUILD_DIRECTORY / "python"))
import quorumfs  # noqa: E402


def test_termination_of_a_detached_mount_leaves_its_successor(shared_cluster):
    with add_mount(shared_cluster) as (mount_point, old_pid), \
            open_descriptor(mount_point, os.O_PATH):
        pid_path = mount_point.with_suffix(".pid")
        subprocess.run(["fusermount3", "-uz", mount_point], check=True)
        shared_cluster.run_command("mount", mount_point, "--pid-file", pid_path)
        os.kill(old_pid, signal.SIGTERM)
        wait_until(lambda: not is_process_running(old_pid))
        assert mount_point.is_mount()
        assert is_process_running(int(pid_path.read_text()))


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_replacement_of_a_dead_mount_never_exposes_the_local_directory(shared_cluster):
    def create_file():
        with contextlib.suppress(OSError):
            (mount_point / "written-during-remounts").touch()

    with add_mount(shared_cluster) as (mount_point, _), repeat_in_background(create_file):
        pid_path = mount_point.with_suffix(".pid")
        mount_point.with_suffix(".link").symlink_to(mount_point)
        for path in (mount_point, mount_point, mount_point.with_suffix(".link")):
            kill_process(int(pid_path.read_text()))
            shared_cluster.run_command("mount", path, "--pid-file", pid_path)
        assert os.statvfs(mount_point).f_flag & os.ST_NOSUID
    assert os.listdir(mount_point) == []


@pytest.mark.parametrize("change", ["unlink", "append", "replace"])
def test_listing_in_progress_does_not_undo_a_change(shared_cluster, shared_directories, change):
    def read_entries(descriptor):
        buffer = ctypes.create_string_buffer(2048)
        return ctypes.CDLL(None).getdents64(descriptor, buffer, len(buffer))

    variant = "attribute_timeout_ms=600000"
    with mount_directory(shared_cluster, shared_directories[0], variant) as directory, \
            open_descriptor(directory, os.O_RDONLY) as descriptor:
        for index in range(100):
            os.mknod(directory / f"frame.{index:04}.exr")
        path = directory / "frame.0099.exr"
        (directory / "data").write_bytes(b"new")
        assert read_entries(descriptor) > 0
        if change == "unlink":
            path.unlink()
        elif change == "append":
            with open(path, "ab") as file:
                file.write(b"new")
        else:
            (directory / "data").rename(path)
        while read_entries(descriptor) > 0:
            pass
        assert not path.exists() if change == "unlink" else path.stat().st_size == 3


@pytest.mark.parametrize("is_open", [False, True])
def test_chmod_applies_while_another_client_recreates_the_file(
    shared_cluster, shared_directories, is_open
):
    path, should_stop = shared_directories[0] / "file", threading.Event()
    client = quorumfs.FileSystem(shared_cluster.config_path)
    cluster_path = f"/{path.parent.name}/file"

    def recreate_repeatedly():
        while not should_stop.wait(0.002):
            client.recreate(cluster_path).close()

    path.touch()
    with ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as stack:
        stack.callback(executor.submit(recreate_repeatedly).result)
        stack.callback(should_stop.set)
        if is_open:
            stack.enter_context(repeat_in_background(path.read_bytes, 4))
        for mode in range(0o600, 0o700):
            path.chmod(mode)
            assert client.stat(cluster_path).mode & 0o777 == mode


def test_creation_that_gives_eio_leaves_no_file(start_cluster):
    cluster = start_cluster(node_count=14, settings={"client.operation_timeout_ms": 2000})
    (cluster.mounts[0] / "directory").mkdir()
    creator_count, failures, has_failed = 32, FORK_CONTEXT.SimpleQueue(), False

    def create_file():
        nonlocal has_failed
        if has_failed:
            return time.sleep(0.1)
        path = directory / str(os.getpid() % creator_count) / uuid.uuid4().hex
        try:
            os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL))
        except OSError as error:
            has_failed = True
            failures.put((path, error.errno))

    with mount_directory(cluster, cluster.mounts[0] / "directory", "rw") as directory:
        for index in range(creator_count):
            (directory / str(index)).mkdir()
        with repeat_with_scheduling_delays(create_file, creator_count):
            time.sleep(1)
            cluster.pause_nodes(range(14))
            results = [failures.get() for _ in range(creator_count)]
        cluster.resume_nodes(range(14))
        wait_until(lambda: all(os.path.exists(path.parent) for path, _ in results))
        assert not [path for path, code in results if code == errno.EIO and os.path.exists(path)]


def test_removed_fifo_and_directory_stay_usable(shared_directories):
    local, remote = shared_directories
    os.mkfifo(local / "fifo")
    (local / "directory").mkdir()
    with open_descriptor(local / "fifo", os.O_RDWR) as fifo, \
            open_descriptor(local / "directory", os.O_RDONLY) as directory:
        (remote / "fifo").unlink()
        (remote / "directory").rmdir()
        assert os.fstat(fifo).st_nlink == 0
        assert os.stat("..", dir_fd=directory).st_ino == local.stat().st_ino


def test_lstat_of_a_replaced_symlink_succeeds(shared_directories):
    def replace_symlink():
        new_path = shared_directories[1] / str(os.getpid())
        new_path.symlink_to("target")
        new_path.rename(shared_directories[1] / "current")

    with repeat_in_background(replace_symlink, 2):
        assert all((shared_directories[0] / "current").lstat().st_size == 6 for _ in range(300))


def test_directory_size_does_not_change_after_the_last_creation(shared_directories):
    for index in range(3):
        (shared_directories[0] / str(index)).touch()
    # The second mount has not cached the directory.
    assert shared_directories[0].stat().st_size == shared_directories[1].stat().st_size
