"""The kernel's own size and mode of a file follow the changes of another mount."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import signal
import subprocess
import sys
import time

import pytest

from history_checker import system_calls
from local_cluster import kill_process, wait_until
from mount_support import (
    add_mount, expect_errno, is_process_running, join_processes, open_descriptor, run_as_user,
    start_process,
)
from mount_variants import mount_directory, repeat_in_background, repeat_with_scheduling_delays

AT_EMPTY_PATH, AT_STATX_FORCE_SYNC, AT_STATX_DONT_SYNC, STATX_NLINK = 0x1000, 0x2000, 0x4000, 4
LIBC = ctypes.CDLL(None)

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@pytest.fixture
def remote(shared_directories):
    """A descriptor of "file" on the second mount. Its size of 9,000 bytes ends within a page."""
    shared_directories[1].chmod(0o755)
    with open_descriptor(shared_directories[1] / "file", os.O_RDWR | os.O_CREAT) as descriptor:
        os.write(descriptor, b"x" * 9000)
        yield descriptor


def overwrite_first_byte(descriptor):
    """The inode's lock is not fair, and a write that has waited for it too long is refused."""
    try:
        os.pwrite(descriptor, b"x", 0)
    except OSError as error:
        assert error.errno == errno.EIO


@pytest.fixture(params=["writeback", "rw"])
def written_path(request, shared_cluster, shared_directories, remote):
    """The file on a mount whose processes keep overwriting its first byte."""
    with mount_directory(shared_cluster, shared_directories[0], request.param) as directory, \
            open_descriptor(directory / "file", os.O_WRONLY) as descriptor, \
            repeat_in_background(lambda: overwrite_first_byte(descriptor), 8):
        yield directory / "file"
    log = (shared_cluster.directory / "log" / f"{directory.parent.name}.log").read_text()
    assert all("wait for this file in the kernel" in line
               for line in log.splitlines() if "a write failed: inode=" in line)


def test_copy_after_open_has_the_appends_of_another_mount(written_path, remote):
    with open_descriptor(written_path.with_name("copy"), os.O_WRONLY | os.O_CREAT) as target:
        for offset in range(9000, 10_000, 100):
            os.write(remote, b"y" * 100)
            with open_descriptor(written_path, os.O_RDONLY) as source:
                assert os.copy_file_range(source, target, 1000, offset) == 100


@pytest.mark.skipif(not system_calls.has_kernel_version(6, 6), reason="needs Linux 6.6")
def test_store_to_the_append_of_another_mount_is_written(written_path, remote):
    for size in range(9100, 10_100, 100):
        os.write(remote, b"y" * 100)
        with open(written_path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[-3:] = b"new"
            mapping.flush()
        assert os.pread(remote, 4, size - 4) == b"ynew"


@requires_root
def test_open_is_checked_against_the_mode_from_another_mount(written_path, remote):
    def expect_refusal():
        with expect_errno(errno.EACCES):
            os.open(written_path, os.O_RDONLY)

    for _ in range(10):
        written_path.chmod(0o644)
        os.fchmod(remote, 0o600)
        run_as_user(5001, expect_refusal)
    os.fchmod(remote, 0o644)
    run_as_user(5001, lambda: os.open(written_path, os.O_RDONLY))


@pytest.mark.parametrize("variant", ["rw", "ro"])
def test_seek_end_is_current_beside_a_delayed_fstat(
    shared_cluster, shared_directories, remote, variant
):
    with mount_directory(shared_cluster, shared_directories[0], variant) as directory, \
            open_descriptor(directory / "file", os.O_RDONLY) as descriptor, \
            repeat_with_scheduling_delays(lambda: os.fstat(descriptor), 4):
        for index in range(150):
            for size in (100_000 + index, index):
                os.ftruncate(remote, size)
                assert os.lseek(descriptor, 0, os.SEEK_END) == size


def test_delayed_setattr_reply_does_not_shrink_the_file(shared_directories, remote):
    with open_descriptor(shared_directories[0] / "file", os.O_RDONLY) as descriptor, \
            repeat_with_scheduling_delays(lambda: os.utime(descriptor)):
        for size in range(9001, 9200):
            os.write(remote, b"y")
            assert os.fstat(descriptor).st_size == size
            time.sleep(0.002)
            data = system_calls.read_with_aio(descriptor, 1, size - 1)
            assert data == b"y", f"the kernel's size is below {size}"


@requires_root
@pytest.mark.parametrize("open_seconds", [1.5, 0])
def test_detached_mount_copies_the_append_of_another_mount(
    shared_cluster, shared_directories, remote, open_seconds
):
    with mount_directory(shared_cluster, shared_directories[0], "writeback") as directory, \
            open_descriptor(directory / "file", os.O_RDWR) as source, \
            open_descriptor(directory / "copy", os.O_WRONLY | os.O_CREAT) as target, \
            repeat_in_background(lambda: os.pwrite(source, b"x", 0), 4):
        time.sleep(open_seconds)
        os.fstat(source)
        subprocess.run(["fusermount3", "-uz", directory.parent], check=True)
        for offset in range(9000, 9010):
            os.write(remote, b"y")
            assert os.fstat(source).st_size == offset + 1
            assert os.copy_file_range(source, target, 1, offset) == 1


def test_fstat_of_an_o_path_descriptor_is_current(shared_directories, remote):
    for size in range(9001, 9050):
        with open_descriptor(shared_directories[0] / "file", os.O_PATH) as descriptor:
            os.write(remote, b"y")
            assert os.fstat(descriptor).st_size == size


def test_locked_writes_at_seek_end_overwrite_nothing(shared_directories):
    paths = [directory / "log" for directory in shared_directories]

    def append_records(path):
        with open_descriptor(path, os.O_WRONLY) as descriptor:
            for _ in range(200):
                fcntl.flock(descriptor, fcntl.LOCK_EX)
                os.lseek(descriptor, 0, os.SEEK_END)
                os.write(descriptor, b"x")
                fcntl.flock(descriptor, fcntl.LOCK_UN)
                time.sleep(0.002)

    with open_descriptor(paths[0], os.O_RDONLY | os.O_CREAT) as observer, \
            repeat_with_scheduling_delays(lambda: os.fstat(observer), 4):
        join_processes(*(start_process(append_records, path) for path in paths), timeout=300)
    assert paths[1].stat().st_size == 400


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
def test_lock_grant_updates_the_size(shared_directories, remote, lock):
    with open_descriptor(shared_directories[0] / "file", os.O_RDWR) as descriptor:
        os.write(remote, b"new")
        lock(descriptor, fcntl.LOCK_EX)
        assert os.copy_file_range(descriptor, descriptor, 100, 9000, 0) == 3


def test_link_succeeds_beside_a_delayed_unlink_of_another_link(shared_directories, remote):
    directory = shared_directories[0]

    def link_and_unlink(name):
        os.link(directory / "file", directory / name)
        os.unlink(directory / name)

    # The lock of a common directory would order the calls.
    (shared_directories[1] / "other").mkdir()
    with repeat_with_scheduling_delays(lambda: link_and_unlink("other/link")):
        for index in range(100):
            time.sleep(index % 10 * 0.005)
            link_and_unlink("link")


@pytest.mark.parametrize("removal", ["unlink", "rename"])
def test_link_succeeds_beside_lookups_and_removals(shared_directories, remote, removal):
    directory = shared_directories[0]

    def link_and_remove():
        # The lock of a common directory would order the calls.
        parent = directory / str(os.getpid())
        parent.mkdir(exist_ok=True)
        os.link(directory / "file", parent / "link")
        if removal == "rename":
            (parent / "replacement").touch()
            os.rename(parent / "replacement", parent / "link")
        os.unlink(parent / "link")

    with repeat_with_scheduling_delays(link_and_remove, 2), \
            repeat_in_background((directory / "file").stat, 2):
        for index in range(200):
            time.sleep(index % 5 * 0.002)
            link_and_remove()


def test_link_succeeds_beside_the_removal_of_a_link_of_another_mount(shared_directories, remote):
    directory, remote_directory = shared_directories

    def link_and_unlink_remotely():
        os.link(directory / "file", directory / "local" / "link")
        os.unlink(remote_directory / "local" / "link")

    for name in ("local", "remote"):
        (directory / name).mkdir()
    # The kernel discards the reply of a lookup that overlaps a write.
    with open_descriptor(directory / "file", os.O_WRONLY) as descriptor, \
            repeat_in_background(lambda: os.pwrite(descriptor, b"x", 0), 4), \
            repeat_in_background(link_and_unlink_remotely):
        for _ in range(100):
            os.link(remote_directory / "file", remote_directory / "remote" / "link")
            os.unlink(directory / "remote" / "link")


def read_link_count(descriptor, flags):
    status = ctypes.create_string_buffer(256)
    assert LIBC.statx(descriptor, b"", AT_EMPTY_PATH | flags, STATX_NLINK, status) == 0
    return int.from_bytes(status[16:20], sys.byteorder)


@pytest.mark.parametrize("removal", ["unlink", "rename"])
def test_link_succeeds_after_the_first_removal_in_the_root(
    shared_cluster, shared_directories, remote, removal
):
    remote_directory = shared_directories[1]
    root_entry = f"../{remote_directory.name}-entry"
    removed_name = root_entry if removal == "unlink" else "removed"
    if removal == "rename":
        (remote_directory / root_entry).touch()
    # The first refresh of a mount needs the root's lock, which the removal holds.
    # The kernel discards the reply of a lookup that overlaps a write.
    with mount_directory(shared_cluster, shared_directories[0], "writeback") as directory, \
            open_descriptor(directory / "file", os.O_WRONLY) as descriptor, \
            repeat_in_background(lambda: os.pwrite(descriptor, b"x", 0), 4):
        os.link(remote_directory / "file", remote_directory / removed_name)
        if removal == "unlink":
            os.unlink(directory / removed_name)
        else:
            os.rename(directory / root_entry, directory / removed_name)
        assert read_link_count(descriptor, AT_STATX_DONT_SYNC) > 0
        os.link(directory / "file", directory / "link")
    assert os.fstat(remote).st_nlink == 2


def test_link_count_is_decremented_once_for_a_cached_entry(shared_cluster, shared_directories):
    def link_and_unlink():
        for name in ("first", "second"):
            os.link(directory / "file", directory / name)
        for name in ("second", "first"):
            os.unlink(directory / name)
        # With a count of 0 in the kernel's inode, link() gives ENOENT.
        assert read_link_count(descriptor, AT_STATX_DONT_SYNC) > 0

    (shared_directories[0] / "file").touch()
    options = "attribute_timeout_ms=1000"
    with mount_directory(shared_cluster, shared_directories[0], options) as directory, \
            open_descriptor(directory / "file", os.O_PATH) as descriptor, \
            repeat_in_background(lambda: read_link_count(descriptor, AT_STATX_FORCE_SYNC)), \
            repeat_with_scheduling_delays(link_and_unlink):
        time.sleep(3)


def test_stat_of_the_target_of_a_running_copy_succeeds(shared_directories):
    source_path, target_path = (shared_directories[0] / name for name in ("source", "target"))
    source_path.write_bytes(bytes(10_000))
    with open(source_path, "rb") as source, open(target_path, "wb") as target, repeat_in_background(
        lambda: os.copy_file_range(source.fileno(), target.fileno(), 10_000, 0)
    ):
        sizes = [target_path.stat().st_size for _ in range(100)]
    assert sizes == sorted(sizes)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_mount_exits_during_refreshes(shared_cluster, shared_directories, remote, signal_number):
    with add_mount(shared_cluster) as (mount_point, pid):
        def append_and_stat():
            os.write(remote, b"y")
            with contextlib.suppress(OSError):
                (mount_point / shared_directories[0].name / "file").stat()

        with repeat_in_background(append_and_stat, 8):
            if signal_number == signal.SIGKILL:
                kill_process(pid)
                mount_point.with_suffix(".pid").unlink()
                os.spawnlp(os.P_WAIT, "fusermount3", "fusermount3", "-uz", mount_point)
            else:
                os.kill(pid, signal_number)
            wait_until(lambda: not is_process_running(pid))
        assert os.listdir(mount_point) == []


@requires_root
def test_directory_of_refreshes_is_unusable_by_other_processes(shared_directories, remote):
    path = shared_directories[0] / "file"
    handle = ctypes.create_string_buffer((128).to_bytes(4, "little"), 136)
    assert LIBC.name_to_handle_at(-1, bytes(path), handle, ctypes.byref(ctypes.c_int()), 0) == 0
    os.write(remote, b"y")
    path.stat()
    # The kernel opens a handle through the inode's newest dentry, which reveals the name.
    with open_descriptor(path.parent, os.O_RDONLY) as mount_descriptor:
        descriptor = LIBC.open_by_handle_at(mount_descriptor, handle, os.O_RDONLY)
    if descriptor < 0:
        pytest.skip("open_by_handle_at needs CAP_DAC_READ_SEARCH")
    hidden_path = os.readlink(f"/proc/self/fd/{descriptor}")
    os.close(descriptor)
    directory = os.path.dirname(hidden_path)
    assert os.path.basename(directory).startswith(".quorumfs-")
    assert os.listdir(directory) == []
    for call in (
        lambda: os.stat(hidden_path), lambda: os.mknod(f"{directory}/created"),
        lambda: os.rename(path, f"{directory}/moved"), lambda: os.rmdir(directory),
    ):
        with pytest.raises(OSError):
            call()
        os.write(remote, b"y")
        assert path.stat().st_size == os.fstat(remote).st_size


def test_lookup_of_an_open_with_o_path_answers_no_later_call(shared_directories):
    local, remote = (directory / "file" for directory in shared_directories)
    with open_descriptor(remote, os.O_WRONLY | os.O_CREAT) as writer:
        for size in range(1, 50):
            with open_descriptor(local, os.O_PATH) as descriptor:
                os.write(writer, b"x")
                assert os.stat(f"/proc/self/fd/{descriptor}").st_size == size
