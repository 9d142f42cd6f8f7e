"""No mount sees a state that is older than an acknowledged change on another."""

import errno
import os
import signal
import time

from mount_support import (
    FORK_CONTEXT, add_mount, expect_errno, join_processes, start_process,
)


def test_stat_sees_every_creation_append_and_removal(shared_directories):
    first, second = (directory / "file" for directory in shared_directories)
    for _ in range(20):
        assert not second.exists()
        with open(first, "ab", buffering=0) as file:
            for size in range(1, 4):
                file.write(b"x")
                assert second.stat().st_size == size
        first.unlink()


def test_fstat_does_not_reuse_the_lookup_of_a_failed_call(shared_directories):
    first, second = (directory / "file" for directory in shared_directories)
    with open(first, "ab", buffering=0) as writer, open(second, "rb") as reader:
        for size in range(1, 20):
            with expect_errno(errno.EINVAL):
                os.readlink(second)
            writer.write(b"x")
            assert os.fstat(reader.fileno()).st_size == size


def test_open_never_fails_during_a_rename_over_loop(shared_directories):
    first, second = shared_directories
    (first / "current").write_bytes(b"0")
    published_version = FORK_CONTEXT.Value("i", 0)

    def read_versions(directory):
        while (minimum_version := published_version.value) < 300:
            assert int((directory / "current").read_bytes()) >= minimum_version

    readers = [start_process(read_versions, directory) for directory in (first, second, second)]
    for version in range(1, 301):
        (first / "next").write_bytes(b"%d" % version)
        (first / "next").rename(first / "current")
        published_version.value = version
    join_processes(*readers)


def publish_directory(parent, version):
    (parent / "next").mkdir()
    (parent / "next/version").write_text(str(version))
    if version > 0:
        (parent / "current").rename(parent / f"old{version}")
    (parent / "next").rename(parent / "current")


def test_directory_swap_is_visible_on_another_mount_at_once(shared_directories):
    first, second = shared_directories
    for version in range(3):
        publish_directory(first, version)
        assert (second / "current/version").read_text() == str(version)


def test_directory_renamed_by_its_lease_holder_stays_coherent(shared_directories):
    first, second = shared_directories
    (first / "a").mkdir()
    assert (first / "a").is_dir()
    (first / "a").rename(first / "b")
    assert not (first / "a").exists()
    (second / "b").rename(second / "c")
    assert not (first / "b").exists()


def test_paused_mount_does_not_see_a_swapped_directory(shared_cluster, shared_directories):
    parent = shared_directories[0]
    publish_directory(parent, 0)
    with add_mount(shared_cluster) as (mount_point, pid):
        path = mount_point / parent.name / "current/version"
        assert path.read_text() == "0"
        os.kill(pid, signal.SIGSTOP)
        try:
            publish_directory(parent, 1)
        finally:
            os.kill(pid, signal.SIGCONT)
        assert path.read_text() == "1"


def test_attribute_timeout_bounds_the_staleness_of_a_listing(shared_cluster, shared_directories):
    directory = shared_directories[0]
    for size in range(100):
        (directory / str(size)).write_bytes(bytes(size))
    with add_mount(shared_cluster, "-o", "attribute_timeout_ms=500") as (mount_point, _):
        with os.scandir(mount_point / directory.name) as entries:
            sizes = {entry.name: entry.stat().st_size for entry in entries}
        assert sizes == {str(size): size for size in range(100)}
        (directory / "1").write_bytes(b"longer")
        assert (mount_point / directory.name / "1").read_bytes() == b"longer"
        (directory / "2").unlink()
        time.sleep(0.6)
        assert not (mount_point / directory.name / "2").exists()
