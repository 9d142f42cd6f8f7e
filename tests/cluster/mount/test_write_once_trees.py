"""Directory trees with the attribute quorumfs.write_once."""

import contextlib
import ctypes
import errno
import itertools
import mmap
import os
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from administration import check_snapshots_and_mirrors
from history_checker import system_calls
from known_issue import KnownIssue, check_known_issue
from library_support import quorumfs
from local_cluster import BINARY, wait_until
from mount_support import (
    FORK_CONTEXT, add_mount, expect_errno, join_processes, open_descriptor, pause_mount,
    run_as_user, start_process,
)
from test_kernel_attributes import requires_root


@pytest.fixture
def directories(shared_directories):
    os.setxattr(shared_directories[0], "quorumfs.write_once", b"1")
    return shared_directories


@pytest.fixture
def paths(directories):
    """A frozen file, on each mount."""
    render_frame(directories[0] / "frame", b"first")
    return [directory / "frame" for directory in directories]


def is_frozen(path):
    return os.getxattr(path, "quorumfs.frozen") == b"1"


def render_frame(path, data):
    path.write_bytes(data)
    wait_until(lambda: is_frozen(path))


def run_while_mount_is_paused(cluster, function):
    with ThreadPoolExecutor() as executor, pause_mount(cluster.get_pid(1, role="client")):
        return executor.submit(function).result(timeout=30)


@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_WRONLY | os.O_APPEND | os.O_CREAT])
def test_frozen_file_refuses_changes_of_its_contents_at_the_call(paths, flags):
    for path in paths:
        # Only an open without a lookup gives a descriptor of the frozen generation.
        with open_descriptor(path, os.O_RDONLY) as source, \
                open_descriptor(f"/proc/self/fd/{source}", flags) as descriptor:
            for change in [
                lambda: os.write(descriptor, b"x"), lambda: os.ftruncate(descriptor, 0),
                lambda: os.posix_fallocate(descriptor, 0, 99), lambda: os.truncate(path, 1),
                lambda: os.copy_file_range(source, descriptor, 1, 0, 4096),
            ]:
                # The kernel refuses a copy to a descriptor with O_APPEND.
                with expect_errno(errno.EPERM, *[errno.EBADF] * bool(flags & os.O_APPEND)):
                    change()
        assert path.read_bytes() == b"first"


def test_names_and_attributes_of_a_frozen_file_change(paths):
    assert paths[1].read_bytes() == b"first"
    paths[0].chmod(0o600)
    os.utime(paths[0], (1, 2))
    os.setxattr(paths[0], "user.name", b"value")
    assert (paths[1].stat().st_mode & 0o777, paths[1].stat().st_mtime) == (0o600, 2)
    with open_descriptor(paths[1], os.O_RDONLY) as reader, \
            open_descriptor(f"/proc/self/fd/{reader}", os.O_WRONLY) as descriptor:
        paths[0].rename(paths[0].with_name("moved"))
        assert not paths[1].exists()
        paths[0].with_name("moved").unlink()
        with expect_errno(errno.ESTALE):
            os.write(descriptor, b"x")
        assert os.pread(reader, 9, 0) == b"first"


@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_RDWR | os.O_CREAT | os.O_APPEND])
def test_frozen_file_gives_no_descriptor_for_a_writable_mapping(paths, flags):
    for path in paths:
        with open_descriptor(path, os.O_RDONLY) as reader, expect_errno(errno.EPERM):
            os.open(f"/proc/self/fd/{reader}", flags)


@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_WRONLY, os.O_RDONLY])
def test_replaced_generation_cannot_be_truncated_through_its_descriptor(paths, flags):
    with open_descriptor(paths[0], os.O_RDONLY) as reader:
        render_frame(paths[1], b"second")
        with expect_errno(errno.EPERM):
            os.open(f"/proc/self/fd/{reader}", flags | os.O_TRUNC)
        assert (os.pread(reader, 9, 0), paths[0].read_bytes()) == (b"first", b"second")


@pytest.mark.parametrize("truncate", [
    lambda path: os.close(os.open(path, os.O_RDONLY | os.O_TRUNC)),
    lambda path: os.close(ctypes.CDLL(None).creat(bytes(path), 0o644)),
    lambda path: os.truncate(path, 0),
    pytest.param(
        lambda path: os.close(system_calls.open_with_io_uring(path, os.O_WRONLY | os.O_TRUNC)),
        marks=pytest.mark.skipif(not system_calls.is_io_uring_available(), reason="no io_uring")),
], ids=["read_only", "creat", "truncate", "io_uring"])
def test_other_truncating_calls_start_a_generation(paths, truncate):
    with open_descriptor(paths[0], os.O_RDONLY) as reader:
        truncate(paths[0])
        assert (os.pread(reader, 9, 0), paths[1].read_bytes()) == (b"first", b"")


def test_descriptor_of_a_truncating_open_is_that_of_the_new_file(paths):
    with open_descriptor(paths[0], os.O_RDWR | os.O_TRUNC) as descriptor:
        os.write(descriptor, b"one")
        os.fsync(descriptor)
        with open_descriptor(paths[1], os.O_WRONLY | os.O_APPEND) as other_writer:
            os.write(other_writer, b"two")
        with mmap.mmap(descriptor, 6) as mapping:
            mapping[:1] = b"O"
            mapping.flush()
        assert os.readlink(f"/proc/self/fd/{descriptor}") == str(paths[0])
        os.link(paths[0], paths[0].with_name("link"))
        paths[0].unlink()
        assert os.fstat(descriptor).st_nlink == 1
    wait_until(lambda: is_frozen(paths[1].with_name("link")))
    assert paths[1].with_name("link").read_bytes() == b"Onetwo"


@requires_root
def test_user_with_write_permission_renders_a_frame_again(paths):
    def render_again():
        os.close(os.open("frame", os.O_RDWR | os.O_TRUNC, dir_fd=directory))

    paths[0].parent.chmod(0o755)
    os.chown(paths[0], 0, 4321)
    paths[0].chmod(0o664)
    with open_descriptor(paths[0].parent, os.O_RDONLY) as directory:
        run_as_user(1234, render_again, groups=[4321])
    assert paths[1].read_bytes() == b""


@requires_root
@pytest.mark.parametrize("mode", [0o644, 0o664])
def test_truncating_open_that_the_kernel_refuses_changes_nothing(paths, mode):
    def open_without_permission():
        with expect_errno(errno.EACCES):
            os.open("frame", os.O_WRONLY | os.O_TRUNC, dir_fd=directory)

    paths[0].parent.chmod(0o755)
    paths[0].chmod(mode)
    with open_descriptor(paths[0].parent, os.O_RDONLY) as directory, \
            open_descriptor(paths[0], os.O_RDONLY) as reader:
        run_as_user(1234, open_without_permission)
        reader_path = os.readlink(f"/proc/self/fd/{reader}")
    assert [path.read_bytes() for path in paths] == [b"first"] * 2
    render_frame(paths[1], b"second")
    assert paths[0].read_bytes() == b"second"
    assert reader_path == str(paths[0])


@pytest.mark.parametrize("mode", ["wb", "w+b"])
def test_truncating_open_starts_a_generation_and_readers_keep_the_old_one(paths, mode):
    link_path = paths[1].with_name("link")
    os.link(paths[1], link_path)
    paths[0].chmod(0o4755)
    with paths[0].open("rb", 0) as local_reader, paths[1].open("rb", 0) as remote_reader:
        assert local_reader.read(2) == b"fi"
        with paths[0].open(mode) as file:
            file.write(b"the second")
        assert (local_reader.read(), remote_reader.read()) == (b"rst", b"first")
        # With 0, a link(2) whose lookup precedes the recreation would give ENOENT.
        assert os.fstat(local_reader.fileno()).st_nlink == 2
    assert paths[1].read_bytes() == link_path.read_bytes() == b"the second"
    assert paths[1].stat().st_mode & 0o7777 == 0o755
    wait_until(lambda: is_frozen(paths[1]))
    os.truncate(paths[1], 0)
    assert paths[0].read_bytes() == b"" and not is_frozen(paths[0])


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_PATH])
def test_truncation_through_a_descriptor_path_keeps_the_contents(paths, tmp_path, flags):
    with open_descriptor(paths[0], flags) as descriptor:
        (tmp_path / "alias").symlink_to(f"/proc/self/fd/{descriptor}")
        paths[0].stat()
        with expect_errno(errno.EPERM):
            (tmp_path / "alias").write_bytes(b"")
    assert paths[0].read_bytes() == b"first"
    assert paths[1].read_bytes() == b"first"


def test_concurrent_renders_of_one_frame_all_open_it(directories):
    def render_repeatedly(path):
        for _ in range(40):
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
            os.write(descriptor, b"frame")
            os.close(descriptor)
            os.close(os.open(path, os.O_WRONLY))
            assert path.read_bytes() in (b"", b"frame")

    join_processes(*[start_process(render_repeatedly, directory / "frame")
                     for directory in directories * 2])
    assert (directories[0] / "frame").read_bytes() == b"frame"


def test_file_without_a_write_or_with_another_writer_does_not_freeze(directories):
    first, second = (directory / "frame" for directory in directories)
    first.touch()
    with open_descriptor(first, os.O_WRONLY) as descriptor:
        os.ftruncate(descriptor, 1)
    with open_descriptor(second, os.O_WRONLY) as other_writer:
        with open_descriptor(first, os.O_WRONLY) as descriptor:
            os.write(descriptor, b"one")
        assert not is_frozen(first)
        os.pwrite(other_writer, b"two", 3)
    wait_until(lambda: is_frozen(first))
    assert first.read_bytes() == b"onetwo"


@pytest.mark.parametrize("is_killed", [False, True])
def test_file_of_a_killed_writer_does_not_freeze(directories, is_killed):
    def write_and_exit():
        os.write(os.open(path, os.O_WRONLY | os.O_CREAT), b"part")
        if is_killed:
            os.kill(os.getpid(), signal.SIGKILL)

    path = directories[0] / "frame"
    start_process(write_and_exit).join()
    # Its release follows that of the writer.
    render_frame(directories[0] / "later", b"later")
    assert path.read_bytes() == b"part"
    wait_until(lambda: is_frozen(path) != is_killed)


def test_recursive_command_skips_a_file_that_was_opened_before(shared_cluster, shared_directories):
    directory, path = shared_directories[0], f"/{shared_directories[0].name}"
    file_system = quorumfs.FileSystem(shared_cluster.config_path)
    for name in ("appended", "updated", "library_updated", "read"):
        (directory / name).write_bytes(b"old")
    with contextlib.ExitStack() as stack:
        stack.enter_context((directory / "read").open("rb"))
        writers = [stack.enter_context(file) for file in [
            (directory / "created").open("wb"), (directory / "appended").open("ab"),
            (directory / "updated").open("r+b"), file_system.open(f"{path}/library_created", "wb"),
            file_system.open(f"{path}/library_updated", "r+b")]]
        put = stack.enter_context(subprocess.Popen(
            [BINARY, "put", "--config", shared_cluster.config_path, "-", f"{path}/put"],
            stdin=subprocess.PIPE))
        put.stdin.write(bytes(20 << 20))
        wait_until(lambda: (directory / "put").exists() and (directory / "put").stat().st_size > 0)
        for writer in (writers[0], writers[3]):
            writer.write(b"old")
            writer.flush()
        shared_cluster.run_command("write-once", "-r", "on", path)
        with file_system.open(f"{path}/appended", "ab") as later_writer:
            later_writer.write(b"later")
        assert [file.name for file in directory.iterdir() if is_frozen(file)] == ["read"]
        for writer in writers:
            writer.write(b"new")
    assert put.returncode == 0


def test_recursive_command_skips_the_file_of_a_writer_that_is_killed_meanwhile(
    shared_cluster, shared_directories
):
    directory = shared_directories[0]
    for name in ("complete", "partial"):
        (directory / name).write_bytes(b"old")
    with subprocess.Popen([BINARY, "write-once", "--config", shared_cluster.config_path, "-r", "on",
                           f"/{directory.name}"]) as command:
        wait_until(lambda: os.getxattr(directory / "partial", "quorumfs.write_once") == b"1")
        subprocess.run(["sh", "-c", "exec >partial; printf new; kill -KILL $$"], cwd=directory)
    assert command.returncode == 0
    assert (directory / "partial").read_bytes() == b"new"
    assert [file.name for file in directory.iterdir() if is_frozen(file)] == ["complete"]


@pytest.mark.parametrize("runs_command", [True, False])
def test_slow_restore_freezes_its_file_only_when_it_is_complete(start_cluster, runs_command):
    def set_disk_delay(delay_ms):
        for index in range(cluster.node_count):
            cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", delay_ms)

    # The request in progress must outlast the pause, which includes the command's wait of 8 s.
    cluster = start_cluster(node_count=14, settings={
        "client.operation_timeout_ms": 60_000, "client.write_timeout_ms": 60_000})
    source, copy = cluster.mounts[0] / "show/frame", cluster.mounts[0] / "copy"
    cluster.run_command("volume", "create", "/show")
    cluster.run_command("write-once", "on", "/show")
    with open_descriptor(source, os.O_WRONLY | os.O_CREAT) as descriptor:
        for index in range(1000):
            os.pwrite(descriptor, b"data", index << 26)
    wait_until(lambda: is_frozen(source))
    cluster.run_command("snapshot", "create", "/show", "monday")
    set_disk_delay(50)
    with subprocess.Popen([BINARY, "snapshot", "restore", "--config", cluster.config_path, "/show",
                           "monday", "frame", "/copy"]) as restore:
        wait_until(lambda: copy.exists() and copy.stat().st_size > 0)
        # Exceeds the time after which a claim is reported.
        time.sleep(3)
        restore.send_signal(signal.SIGSTOP)
        try:
            set_disk_delay(0)
            assert copy.stat().st_size < source.stat().st_size
            if runs_command:
                cluster.run_command("write-once", "-r", "on", "/copy")
            assert not is_frozen(copy)
        finally:
            restore.send_signal(signal.SIGCONT)
    assert restore.returncode == 0
    assert copy.stat().st_size == source.stat().st_size and is_frozen(copy)


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="known issue freeze-under-silent-writer")
def test_recursive_command_skips_the_file_of_a_paused_mount(shared_cluster, shared_directories):
    def write_records():
        descriptor = os.open(root / directory.name / "log", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"first")
        is_open.set()
        assert may_continue.wait(120)
        with contextlib.suppress(PermissionError):
            os.write(descriptor, b" second")

    directory = shared_directories[1]
    is_open, may_continue = FORK_CONTEXT.Event(), FORK_CONTEXT.Event()
    with add_mount(shared_cluster) as (root, pid):
        # A child of the writer would wait for the paused mount when it closes the descriptor.
        writer = start_process(write_records)
        assert is_open.wait(60)
        with pause_mount(pid):
            shared_cluster.run_command("write-once", "-r", "on", f"/{directory.name}")
        may_continue.set()
        join_processes(writer)
    contents = (directory / "log").read_bytes()
    assert contents in (b"first", b"first second")
    check_known_issue(contents == b"first second", "the open file is frozen")


def test_pages_from_before_the_freeze_are_not_served(directories):
    first, second = (directory / "frame" for directory in directories)
    with open_descriptor(first, os.O_WRONLY | os.O_CREAT | os.O_DSYNC) as writer:
        os.write(writer, b"old")
        with second.open("rb") as file, mmap.mmap(file.fileno(), 3, mmap.MAP_PRIVATE) as mapping:
            assert mapping[:] == b"old"
        # Its reply follows the release, which ends the watch.
        second.stat()
        os.pwrite(writer, b"new", 0)
    wait_until(lambda: is_frozen(first))
    assert second.read_bytes() == b"new"


def test_cached_frame_is_read_mapped_and_sent_without_the_mount(shared_cluster, directories):
    data = os.urandom(3 << 20)
    render_frame(directories[0] / "frame", data)
    path = directories[1] / "frame"
    assert path.read_bytes() == data
    with open_descriptor(path, os.O_RDONLY) as descriptor, \
            mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ) as mapping:
        def read_in_three_ways():
            return (os.pread(descriptor, 9000, 5), mapping[5:9005],
                    system_calls.read_with_sendfile(descriptor, 9000, 5))

        assert set(run_while_mount_is_paused(shared_cluster, read_in_three_ways)) == {data[5:9005]}


@pytest.mark.parametrize("script", [
    "cp -a source/. $0", "tar c -C source . | tar x -C $0", "rsync -aI source/ $0",
])
def test_copying_program_writes_a_tree_twice(directories, tmp_path, script):
    if not shutil.which(script.split()[0]):
        pytest.skip("the program is not installed")
    source = tmp_path / "source/inner/file"
    source.parent.mkdir(parents=True)
    copy = directories[1] / "inner/file"
    for length in (300_000, 1000):
        source.write_bytes(os.urandom(length))
        os.utime(source, (length, length))
        subprocess.run(["sh", "-c", script, directories[0]], cwd=tmp_path, check=True)
        wait_until(lambda: is_frozen(copy))
        assert (copy.read_bytes(), copy.stat().st_mtime) == (source.read_bytes(), length)


def test_commands_and_library_freeze_files(shared_cluster, shared_directories):
    directory, path = shared_directories[0], f"/{shared_directories[0].name}"
    file_system = quorumfs.FileSystem(shared_cluster.config_path)
    (directory / "old").write_bytes(b"old")
    (directory / "empty").touch()
    file_system.set_write_once(path)
    with file_system.open(f"{path}/open", "wb") as file:
        file.write(b"one")
        shared_cluster.run_command("write-once", "-r", "on", path)
        file.write(b"two")
    shared_cluster.run_command("put", "-", f"{path}/put", input="put")
    assert {name for name in os.listdir(directory) if file_system.is_frozen(f"{path}/{name}")} == {
        "old", "open", "put"}
    assert shared_cluster.get_report("stat", f"{path}/old")["is_frozen"]

    shared_cluster.run_command("write-once", "-r", "off", path)
    with file_system.open(f"{path}/open", "rb") as old_file:
        assert file_system.is_frozen(f"{path}/open")
        with file_system.open(f"{path}/open", "wb") as new_file:
            new_file.write(b"new")
        assert old_file.read() == b"onetwo"
    (directory / "old").write_bytes(b"new")
    assert not is_frozen(directory / "open") and not is_frozen(directory / "old")


def test_update_mode_of_the_library_prevents_the_freeze(shared_cluster, directories):
    path = f"/{directories[0].name}/frame"
    creator, worker = (quorumfs.FileSystem(shared_cluster.config_path) for _ in range(2))
    with creator.open(path, "wb") as header_file:
        header_file.write(b"header")
        tile_file = worker.open(path, "r+b")
    with tile_file:
        assert not creator.is_frozen(path)
        tile_file.write(b"H")
    assert creator.is_frozen(path)


def check_refusal_precedes_the_loss(path, expected_errno):
    contents = path.read_bytes()
    for flags in (os.O_WRONLY, os.O_RDWR | os.O_CREAT):
        with expect_errno(expected_errno):
            os.open(path, flags | os.O_TRUNC)
    with open_descriptor(path.with_name("empty"), os.O_WRONLY | os.O_TRUNC) as descriptor, \
            expect_errno(expected_errno):
        os.write(descriptor, b"x")
    assert path.read_bytes() == contents


def is_write_refused(descriptor, expected_errno):
    try:
        os.write(descriptor, os.urandom(1 << 19))
    except OSError as error:
        assert error.errno == expected_errno
        return True
    return False


@pytest.mark.parametrize("expected_errno", [errno.EDQUOT, errno.ENOSPC])
def test_known_lack_of_space_reaches_open_or_write(start_cluster, expected_errno):
    settings = {"storage.capacity_bytes": 16 << 20} if expected_errno == errno.ENOSPC else {}
    cluster = start_cluster(node_count=14, settings=settings)
    cluster.run_command("volume", "create", "/show")
    with add_mount(cluster, "-o", "writeback") as (writeback_root, _), \
            contextlib.ExitStack() as stack:
        root = cluster.mounts[0] / "show"
        paths = [root / "write_once/frame", root / "buffered/frame", writeback_root / "show/frame"]
        for path in paths[:2]:
            path.parent.mkdir()
            os.setxattr(path.parent, f"quorumfs.{path.parent.name}", b"1")
        for path in paths:
            path.write_bytes(b"first")
            path.with_name("empty").touch()
        probes = [stack.enter_context(open_descriptor(
            path.with_name("probe"), os.O_WRONLY | os.O_CREAT | os.O_DSYNC)) for path in paths]
        if expected_errno == errno.EDQUOT:
            cluster.run_command("volume", "set", "/show", "--bytes", "1M")
        else:
            while not is_write_refused(probes[0], expected_errno):
                pass
            wait_until(lambda: cluster.get_report("status")["capacity"]["writable_bytes"] == 0)
        for path, probe in zip(paths, probes):
            # Each partition and each mount learns of the refusal separately.
            wait_until(lambda: is_write_refused(probe, expected_errno))
            check_refusal_precedes_the_loss(path, expected_errno)
            with open_descriptor(path, os.O_RDONLY) as reader:
                check_refusal_precedes_the_loss(path, expected_errno)
                assert os.readlink(f"/proc/self/fd/{reader}") == str(path)
                os.truncate(path, 0)


def test_hard_creation_with_read_access_waits_through_an_outage(start_cluster):
    def create_files(directory):
        directory.mkdir()
        for index in itertools.count():
            os.close(os.open(directory / str(index), os.O_RDWR | os.O_CREAT | os.O_EXCL))
            created_directories.add(directory)
            if has_resumed.is_set():
                return

    cluster = start_cluster(node_count=14, mount_count=0)
    created_directories, has_resumed, job_count = set(), threading.Event(), 48
    with add_mount(cluster, "-o", "hard") as (root, _), ThreadPoolExecutor(job_count) as executor:
        jobs = [executor.submit(create_files, root / str(index)) for index in range(job_count)]
        try:
            wait_until(lambda: len(created_directories) == job_count)
            cluster.pause_nodes(range(cluster.node_count))
            # Longer than the timeout of a metadata operation.
            time.sleep(12)
        finally:
            cluster.resume_nodes(range(cluster.node_count))
            has_resumed.set()
        for job in jobs:
            job.result()


def test_failed_write_dead_mount_and_restore_leave_files_writable(start_cluster):
    cluster = start_cluster(mount_count=2)
    first, second = cluster.mounts
    cluster.run_command("write-once", "on", "/")
    backup_path = cluster.directory / "backup"
    flags = os.O_WRONLY | os.O_CREAT | os.O_DSYNC
    with open_descriptor(second / "restored", flags) as descriptor:
        os.write(descriptor, b"old")
        cluster.run_command("admin", "backup", backup_path)
        os.pwrite(descriptor, b"new", 0)
    wait_until(lambda: is_frozen(first / "restored"))
    assert (first / "restored").read_bytes() == b"new"

    descriptor = os.open(second / "abandoned", flags)
    os.write(descriptor, b"part")
    cluster.kill_mount(1)
    with expect_errno(errno.ENOTCONN, errno.ECONNABORTED):
        os.close(descriptor)
    assert not is_frozen(first / "abandoned")

    cluster.run_command("admin", "restore", backup_path, "--yes")
    wait_until(lambda: (first / "restored").read_bytes() == b"old")
    with (first / "restored").open("ab") as file:
        file.write(b"er")
    assert (first / "restored").read_bytes() == b"older"
    cluster.run_command("fsck")

    with open_descriptor(first / "failed", flags) as descriptor:
        os.write(descriptor, b"part")
        cluster.pause_nodes(range(cluster.node_count))
        with expect_errno(errno.EIO, errno.ETIMEDOUT):
            os.write(descriptor, b"rest")
        cluster.resume_nodes(range(cluster.node_count))
    assert not is_frozen(first / "failed")
    wait_until(lambda: cluster.run_command("backfill", "wait", check=False).returncode == 0)
    check_snapshots_and_mirrors(cluster)
