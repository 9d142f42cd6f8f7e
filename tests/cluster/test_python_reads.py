"""Reads through the Python module return what those of a local file do."""

import pickle

import pytest

from library_support import quorumfs

LENGTH = quorumfs.MAX_TRANSFER_BYTES + 1


@pytest.fixture
def file(shared_cluster, shared_directories):
    file_system = quorumfs.FileSystem(shared_cluster.config_path)
    with file_system.open(f"/{shared_directories[0].name}/file", "w+b") as new_file:
        yield new_file


def test_pickle_loads_an_object_beyond_the_transfer_limit(file):
    # The zeros in between are a hole.
    data = pickle.dumps(bytes(LENGTH))
    file.pwrite(data[:100], 0)
    file.pwrite(data[-100:], len(data) - 100)
    assert pickle.load(file) == bytes(LENGTH)


def test_readline_with_a_size_returns_the_start_of_a_long_line(file):
    file.truncate(LENGTH)
    assert file.readline(10) == bytes(10) and file.tell() == 10


def test_iteration_sees_the_changes_through_its_own_file(file):
    file.pwrite(b"a\nb\nc\nd\n", 0)
    lines = iter(file)
    assert next(lines) == b"a\n"
    file.pwrite(b"X", 2)
    assert next(lines) == b"X\n"
    file.truncate(5)
    assert list(lines) == [b"c"]
