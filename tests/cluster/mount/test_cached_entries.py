"""Truncating opens with attribute_timeout_ms, of a file that another mount replaces."""

import errno
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from mount_variants import mount_directory, repeat_in_background


@pytest.fixture
def path(shared_cluster, shared_directories):
    options = "attribute_timeout_ms=60000"
    with mount_directory(shared_cluster, shared_directories[0], options) as directory:
        yield directory / "file"


def open_with_truncation(path):
    os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC))


def count_stale_opens(remote_directory, path, thread_count):
    """Return the number of ESTALE results of each thread, during constant replacements."""
    def replace_file():
        source_path = remote_directory / str(os.getpid())
        os.mknod(source_path)
        source_path.rename(remote_directory / "file")

    def open_repeatedly(_):
        failure_count = 0
        for _ in range(300):
            try:
                open_with_truncation(path)
            except OSError as error:
                assert error.errno == errno.ESTALE
                failure_count += 1
        return failure_count

    with repeat_in_background(replace_file, 2), ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(open_repeatedly, range(thread_count)))


def test_truncating_opens_succeed_during_replacements(shared_directories, path):
    # The first ESTALE of this thread also ends the caching of the entry for all others.
    assert count_stale_opens(shared_directories[1], path, 1) == [0]
    assert count_stale_opens(shared_directories[1], path, 3) == [0, 0, 0]


def test_truncating_opens_succeed_during_replacements_and_listings(shared_directories, path):
    with repeat_in_background(lambda: os.listdir(path.parent), 2):
        failure_counts = count_stale_opens(shared_directories[1], path, 1)
    assert failure_counts == [0]


def test_open_through_an_outdated_entry_truncates_the_current_file(shared_directories, path):
    remote_path = shared_directories[1] / "file"
    open_with_truncation(path)
    for is_replaced in [True, True, False, True, True]:
        remote_path.unlink()
        if is_replaced:
            remote_path.write_bytes(b"data")
        open_with_truncation(path)
        assert remote_path.read_bytes() == b""
