"""A mount with -o writeback, where fsync and close are the acknowledgement."""

import errno
import fcntl
import os
import random

import pytest

from mount_support import add_mount, expect_errno, join_processes, open_descriptor, start_process


@pytest.fixture(scope="module")
def writeback_mount(shared_cluster):
    with add_mount(shared_cluster, "-o", "writeback") as (mount_point, _):
        yield mount_point


@pytest.fixture
def paths(writeback_mount, shared_directories):
    """An empty file, on the writeback mount and on a default mount."""
    directory = shared_directories[0]
    (directory / "file").touch()
    return writeback_mount / directory.name / "file", directory / "file"


def test_fsync_close_and_unlock_publish_buffered_writes(paths):
    buffered_path, direct_path = paths
    with open_descriptor(buffered_path, os.O_WRONLY) as descriptor:
        for size, publish in [(1000, os.fsync), (2000, lambda _: fcntl.flock(_, fcntl.LOCK_UN))]:
            for _ in range(1000):
                os.write(descriptor, b"x")
            publish(descriptor)
            assert direct_path.read_bytes() == b"x" * size
        os.write(descriptor, b"y" * 20_000_000)
    assert direct_path.stat().st_size == 20_002_000


def test_close_of_an_unbuffered_descriptor_publishes_writes_before_it_unlocks(paths):
    buffered_path, direct_path = paths
    with open_descriptor(buffered_path, os.O_WRONLY) as descriptor:
        with open_descriptor(buffered_path, os.O_RDONLY):
            fcntl.lockf(descriptor, fcntl.LOCK_EX)
            # Writes that are not adjacent have one commit each, so several stay queued.
            for index in range(20):
                os.pwrite(descriptor, b"x", 2 * index)
        assert direct_path.stat().st_size == 39


def test_own_mount_sees_buffered_writes_in_order(paths):
    generator = random.Random(1)
    model = bytearray()
    with open_descriptor(paths[0], os.O_RDWR) as descriptor:
        for step in range(600):
            offset = len(model) if step % 3 else generator.randint(0, len(model))
            data = generator.randbytes(generator.randint(1, 9000))
            os.pwrite(descriptor, data, offset)
            model[offset:offset + len(data)] = data
            if step % 50 == 10:
                assert paths[0].stat().st_size == len(model)
            elif step % 50 == 20:
                assert os.pread(descriptor, len(model), 0) == model
            elif step % 50 == 30:
                os.ftruncate(descriptor, offset)
                del model[offset:]
    assert paths[1].read_bytes() == model


def test_buffered_appends_are_not_interleaved_with_other_mounts(paths):
    def append_lines(path, line):
        with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor:
            for _ in range(300):
                os.write(descriptor, line)

    lines = [b"buffered\n", b"direct\n"]
    join_processes(*(start_process(append_lines, *pair) for pair in zip(paths, lines)))
    assert sorted(paths[1].read_bytes().splitlines(keepends=True)) == sorted(lines * 300)


def test_fsync_later_writes_and_close_report_a_failure(paths):
    descriptor = os.open(paths[0], os.O_WRONLY)
    paths[1].unlink()
    os.write(descriptor, b"buffered")
    for operation in (os.fsync, lambda _: os.write(descriptor, b"more"), os.close):
        with expect_errno(errno.ESTALE):
            operation(descriptor)


def test_synchronous_handle_is_not_buffered(paths):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_DSYNC) as descriptor:
        paths[1].unlink()
        with expect_errno(errno.ESTALE):
            os.write(descriptor, b"unbuffered")
