"""P3 and P4 across two mounts."""

import errno
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest


def check_write_is_stale(file):
    with pytest.raises(OSError) as raised:
        file.write(b"late")
    assert raised.value.errno == errno.ESTALE


def test_write_after_delete_on_another_mount_gives_estale(shared_directories):
    writer_path, deleter_path = (directory / "scratch" for directory in shared_directories)
    with open(writer_path, "ab", buffering=0) as file:
        file.write(b"early")
        deleter_path.unlink()
        check_write_is_stale(file)
        assert not writer_path.exists()

        deleter_path.write_bytes(b"new file")
        check_write_is_stale(file)
    assert writer_path.read_bytes() == b"new file"


def test_write_after_replacement_by_rename_gives_estale(shared_directories):
    first, second = shared_directories
    with open(first / "scene", "wb", buffering=0) as file:
        file.write(b"old")
        (second / "staging").mkdir()
        (second / "staging/scene").write_bytes(b"new")
        (second / "staging/scene").rename(second / "scene")
        check_write_is_stale(file)
    assert (first / "scene").read_bytes() == b"new"


def test_read_on_another_mount_sees_each_acknowledged_write(shared_directories):
    first, second = shared_directories
    with open(first / "file", "wb", buffering=0) as writer, open(second / "file", "rb") as reader:
        for index in range(200):
            payload = os.urandom(1000 + index)
            os.pwrite(writer.fileno(), payload, 0)
            assert os.pread(reader.fileno(), 4096, 0) == payload


@pytest.mark.parametrize("size", [200, 70_000, 1_044_480])
def test_overlapping_writes_from_two_mounts_are_never_torn(shared_directories, size):
    offset = 1234
    paths = [directory / "contended" for directory in shared_directories]
    paths[0].write_bytes(bytes(offset + size))
    writes_finished = threading.Event()

    def overwrite_range(path, values):
        with open(path, "r+b", buffering=0) as file:
            for value in values:
                assert os.pwrite(file.fileno(), bytes([value]) * size, offset) == size

    def read_range(path):
        values = set()
        with open(path, "rb", buffering=0) as file:
            while True:
                is_last_read = writes_finished.is_set()
                contents = os.pread(file.fileno(), size, offset)
                assert contents.count(contents[0]) == size
                values.add(contents[0])
                if is_last_read:
                    return values, contents[0]

    with ThreadPoolExecutor(4) as pool:
        readers = [pool.submit(read_range, path) for path in paths]
        try:
            list(pool.map(overwrite_range, paths, [range(1, 101), range(101, 201)]))
        finally:
            writes_finished.set()
        (first_values, first_final), (second_values, second_final) = (
            reader.result() for reader in readers
        )
    assert len(first_values | second_values) > 2
    assert first_final == second_final and first_final in (100, 200)


def test_appends_from_two_mounts_are_atomic_and_complete(shared_directories):
    def make_lines(writer_index):
        return [f"{writer_index} {index} {'x' * (index * 37)}\n".encode() for index in range(100)]

    def append_lines(writer_index):
        with open(shared_directories[writer_index % 2] / "log", "ab", buffering=0) as file:
            for line in make_lines(writer_index):
                file.write(line)

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(append_lines, range(6)))
    lines = (shared_directories[0] / "log").read_bytes().splitlines(keepends=True)
    assert len(lines) == 600
    for writer_index in range(6):
        prefix = f"{writer_index} ".encode()
        assert [line for line in lines if line.startswith(prefix)] == make_lines(writer_index)
