"""Opens of frozen files for writing, without O_TRUNC."""

import errno
import importlib.util
import mmap
import os
import shutil
import subprocess
import sys
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor

import pytest

from administration import check_snapshots_and_mirrors
from history_checker import system_calls
from library_support import quorumfs
from local_cluster import wait_until
from mount_support import expect_errno, join_processes, open_descriptor, start_process
from test_write_once_trees import directories, is_frozen, paths, render_frame
from updating_programs import PROGRAMS

__all__ = ["directories", "paths"]


@pytest.mark.parametrize("program", PROGRAMS, ids=lambda program: program.name)
def test_program_keeps_the_earlier_records(directories, tmp_path, program):
    if not (importlib.util.find_spec(program.module) and shutil.which(program.command)):
        pytest.skip("the program is not installed")
    for index in range(3):
        directory = directories[index % 2]
        program.add_record(directory / "file", f"record{index}", tmp_path)
        # A lookup follows the freeze of the mount's last close.
        if index == 0 and program.freezes_file:
            wait_until(lambda: any(map(is_frozen, directory.iterdir())))
    assert program.count_records(directories[1] / "file", tmp_path) == 3


@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_WRONLY, os.O_WRONLY | os.O_CREAT | os.O_APPEND])
def test_update_keeps_the_contents_and_readers_keep_the_old_generation(paths, flags):
    link_path = paths[1].with_name("link")
    os.link(paths[1], link_path)
    with open_descriptor(paths[0], os.O_RDONLY) as local_reader, \
            open_descriptor(paths[1], os.O_RDONLY) as remote_reader, \
            mmap.mmap(local_reader, 0, access=mmap.ACCESS_READ) as mapping:
        assert mapping[:] == b"first"
        with open_descriptor(paths[0], flags) as writer:
            os.pwrite(writer, b" second", 5)
            assert os.readlink(f"/proc/self/fd/{writer}") == str(paths[0])
        with open_descriptor(link_path, os.O_WRONLY) as writer:
            os.write(writer, b"F")
        assert [path.read_bytes() for path in paths] == [b"First second"] * 2
        assert mapping[:] == os.pread(remote_reader, 99, 0) == b"first"
        assert os.fstat(remote_reader).st_ino != paths[1].stat().st_ino


def test_stores_to_a_mapping_reach_only_the_new_generation(paths):
    with open_descriptor(paths[0], os.O_RDONLY) as reader:
        assert os.pread(reader, 9, 0) == b"first"
        with open_descriptor(paths[0], os.O_RDWR) as writer, mmap.mmap(writer, 0) as mapping:
            mapping[:1] = b"F"
            assert os.pread(reader, 9, 0) == b"first"
    assert paths[1].read_bytes() == b"First"


@pytest.mark.skipif(not system_calls.is_io_uring_available(), reason="no io_uring")
@pytest.mark.parametrize("flags, expected", [(os.O_RDWR, b"Xirst"), (os.O_RDWR | os.O_TRUNC, b"X")])
def test_open_by_io_uring_updates_or_truncates(paths, flags, expected):
    with open(system_calls.open_with_io_uring(paths[0], flags), "r+b") as file:
        file.write(b"X")
    assert paths[1].read_bytes() == expected


def test_unchanged_file_freezes_again_and_updated_one_does_not(paths):
    old_status = paths[0].stat()
    with open_descriptor(paths[0], os.O_RDWR) as first, \
            open_descriptor(paths[1], os.O_RDWR) as second:
        assert os.read(first, 9) == b"first"
        assert os.fstat(first).st_ino == os.fstat(second).st_ino
    wait_until(lambda: is_frozen(paths[0]))
    status = paths[1].stat()
    assert (status.st_mtime_ns, status.st_ctime_ns, status.st_blocks) == (
        old_status.st_mtime_ns, old_status.st_ctime_ns, old_status.st_blocks)

    with paths[0].open("ab") as file:
        file.write(b" second")
    # Its freeze follows the release of the update.
    render_frame(paths[0].with_name("later"), b"later")
    assert not is_frozen(paths[0])
    render_frame(paths[0], b"third")


def test_concurrent_updates_share_one_generation(directories):
    def append_records(directory, record):
        for index in range(file_count):
            # It can freeze the file again just before the next open.
            os.close(os.open(directory / str(index), os.O_RDWR))
            with open_descriptor(directory / str(index), os.O_RDWR | os.O_APPEND) as descriptor:
                os.write(descriptor, record)

    file_count = 40
    for index in range(file_count):
        render_frame(directories[0] / str(index), b"0")
    join_processes(*[start_process(append_records, directory, b"%d" % (index + 1))
                     for index, directory in enumerate(directories * 2)])
    for index in range(file_count):
        assert bytes(sorted((directories[0] / str(index)).read_bytes())) == b"01234"


def test_open_without_a_lookup_fails_and_changes_nothing(paths):
    inode_number = paths[0].stat().st_ino
    with open_descriptor(paths[0], os.O_PATH) as descriptor:
        for flags in (os.O_RDWR, os.O_RDWR | os.O_TRUNC):
            with expect_errno(errno.EPERM):
                os.open(f"/proc/self/fd/{descriptor}", flags)
        with open_descriptor(f"/proc/self/fd/{descriptor}", os.O_WRONLY) as writer, \
                expect_errno(errno.EPERM):
            os.write(writer, b"x")
    assert (paths[1].stat().st_ino, paths[1].read_bytes()) == (inode_number, b"first")


@pytest.mark.parametrize("mode, expected", [("r+b", b"Xirst"), ("ab", b"firstX")])
def test_library_updates_a_frozen_file(shared_cluster, paths, mode, expected):
    file_system = quorumfs.FileSystem(shared_cluster.config_path)
    path = f"/{paths[0].parent.name}/frame"
    with file_system.open(path, "rb") as reader:
        with file_system.open(path, mode) as file:
            file.write(b"X")
        assert (reader.read(), paths[0].read_bytes()) == (b"first", expected)


def test_library_appends_beside_the_close_of_another_thread(shared_cluster, paths):
    file_system = quorumfs.FileSystem(shared_cluster.config_path)
    path = f"/{paths[0].parent.name}/frame"
    with ThreadPoolExecutor(1) as executor:
        for index in range(200):
            with file_system.open(path, "wb") as file:
                file.write(b"first")
            # Its close freezes the file again, unless the other open has registered.
            with file_system.open(path, "r+b"):
                opened = executor.submit(file_system.open, path, "ab")
                time.sleep(index * 10e-6)
            with opened.result() as file:
                file.write(b"X")
    assert paths[0].read_bytes() == b"firstX"


def test_update_keeps_snapshots_usage_and_mirrors_correct(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14)
    cluster.run_command("volume", "create", "/show")
    cluster.run_command("write-once", "on", "/show")
    path, data = cluster.mounts[0] / "show/frame", os.urandom(1 << 20)
    mirror_command = ("mirror", "/show", "--name", "copy", "--to-directory", tmp_path)
    render_frame(path, data)
    cluster.run_command("snapshot", "create", "/show", "old")
    cluster.run_command(*mirror_command)
    with path.open("rb") as reader:
        with path.open("r+b") as file:
            file.write(bytes(1 << 19))
        usage = cluster.get_report("volume", "usage", "/show")
        assert (usage["used_bytes"], usage["inode_count"]) == (len(data), 2)
        cluster.run_command(*mirror_command)
        assert (tmp_path / "frame").read_bytes() == bytes(1 << 19) + data[1 << 19:]
        assert (path.parent / ".snapshots/old/frame").read_bytes() == data
        cluster.run_command("snapshot", "delete", "/show", "old")
        path.unlink()
        cluster.run_command("gc", "run")
        assert reader.read() == data
        cluster.run_command("fsck")
    check_snapshots_and_mirrors(cluster)


def test_refused_update_is_not_followed_by_a_truncation_before_the_finalization(start_cluster):
    cluster = start_cluster(node_count=14, settings={"max_feature_version": 3})
    cluster.run_command("write-once", "on", "/")
    path = cluster.mounts[0] / "archive.zip"
    with zipfile.ZipFile(path, "a") as archive:
        archive.writestr("first", b"first")
    wait_until(lambda: is_frozen(path))
    contents = path.read_bytes()
    with expect_errno(errno.EPERM):
        zipfile.ZipFile(path, "a")
    with ThreadPoolExecutor(1) as executor, expect_errno(errno.EPERM):
        executor.submit(path.write_bytes, b"").result()
    with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as writer, expect_errno(errno.EPERM):
        os.write(writer, b"x")
    assert path.read_bytes() == contents
    # The thread has now seen the contents.
    render_frame(path, b"second")

    with expect_errno(errno.EPERM):
        path.open("r+b")
    subprocess.run([sys.executable, "-c", f"open({str(path)!r}, 'w').write('third')"], check=True)
    assert path.read_bytes() == b"third"
