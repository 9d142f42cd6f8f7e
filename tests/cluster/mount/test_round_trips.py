"""The requests that a mount omits, and the results that must not depend on them."""

import contextlib
import errno
import os
import resource
import subprocess
from pathlib import Path

import pytest

from mount_support import expect_errno, run_as_user
from test_file_watches import sum_counter

EXCLUSIVE_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_EXCL


def can_read_kernel_stacks():
    with contextlib.suppress(OSError):
        return "+" in Path("/proc/self/stack").read_text()
    return False


def count_requests(cluster, method):
    return sum_counter(cluster, f'rpc_requests_total{{method="{method}"')


def create_files(directory, file_count=3):
    """Afterwards, the mount expects the next lookup in `directory` to precede a creation."""
    for _ in range(file_count):
        os.close(os.open(f"{directory}/{os.urandom(8).hex()}", EXCLUSIVE_FLAGS))


@pytest.mark.skipif(not can_read_kernel_stacks(), reason="needs CAP_SYS_ADMIN")
def test_series_of_exclusive_creations_needs_no_lookups(shared_cluster, shared_directories):
    lookup_count = count_requests(shared_cluster, "lookup")
    with contextlib.chdir(shared_directories[0]):
        create_files(".", 100)
    assert count_requests(shared_cluster, "lookup") - lookup_count < 50
    assert len(os.listdir(shared_directories[1])) == 100


def test_calls_after_a_series_of_creations_find_existing_entries(shared_directories, tmp_path):
    directory, remote_directory = shared_directories
    (remote_directory / "file").write_bytes(b"contents")
    (remote_directory / "child").mkdir()
    (remote_directory / "link").symlink_to("absent")
    for name in ("file", "child", "link"):
        create_files(directory)
        with expect_errno(errno.EEXIST):
            os.open(directory / name, EXCLUSIVE_FLAGS | os.O_TRUNC)
    create_files(directory)
    assert (directory / "file").read_bytes() == b"contents"
    # The lookup of "child" in `directory` is not that of the last component.
    (tmp_path / "link").symlink_to(directory / "child")
    create_files(directory)
    os.close(os.open(tmp_path / "link/child", EXCLUSIVE_FLAGS))
    assert os.listdir(remote_directory / "child") == ["child"]


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_existing_name_in_an_unwritable_directory_gives_eexist(shared_directories):
    def create_existing_file():
        create_files(".")
        os.chmod(".", 0o555)
        with expect_errno(errno.EEXIST):
            os.open("file", EXCLUSIVE_FLAGS)

    (shared_directories[1] / "file").touch()
    os.chown(shared_directories[0], 5001, 5001)
    with contextlib.chdir(shared_directories[0]):
        run_as_user(5001, create_existing_file)


def test_core_dump_is_not_committed_page_by_page(shared_cluster, shared_directories):
    if (Path("/proc/sys/kernel/core_pattern").read_text() != "core\n"
            or resource.getrlimit(resource.RLIMIT_CORE)[1] != resource.RLIM_INFINITY):
        pytest.skip("the kernel writes no core dump to the working directory")
    data = os.urandom(4 << 20)
    program = "import os, sys; data = sys.stdin.buffer.read(); os.abort()"
    commit_count = count_requests(shared_cluster, "commit")
    subprocess.run(["prlimit", "--core=unlimited", "/usr/bin/python3", "-c", program], input=data,
                   cwd=shared_directories[0], env={}, timeout=300)
    assert count_requests(shared_cluster, "commit") - commit_count < len(data) / 4096
    (core_path,) = shared_directories[1].iterdir()
    assert core_path.read_bytes().find(data) > 0
