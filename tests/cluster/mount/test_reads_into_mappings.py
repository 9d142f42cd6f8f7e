"""Reads from one mount into a shared mapping of another, whose pages the kernel drops meanwhile."""

import ctypes
import os

import pytest

from mount_support import add_mount, join_processes, open_descriptor, pause_mount, start_process
from test_kernel_attributes import requires_root
from test_mapping_limits import wait_for_request
from test_mappings_beside_calls import map_again
from test_page_writes import map_file, pytestmark  # noqa: F401

MNT_DETACH = 2
# The kernel splits a read of this length.
DATA = b"new" * (3 << 19)


def read_into_buffer(source, mapping):
    buffer = (ctypes.c_char * len(mapping)).from_buffer(mapping)
    assert ctypes.CDLL(None).read(source, buffer, ctypes.c_size_t(len(buffer))) == len(buffer)


def read_into_vector(source, mapping):
    assert os.preadv(source, [memoryview(mapping)[:5], memoryview(mapping)[5:]], 0) == len(mapping)


def read_beside_mmap(cluster, read, source, target, mapping):
    """`source` is a descriptor of the cluster's second mount."""
    with pause_mount(cluster.get_pid(1, "client")):
        reader = start_process(read, source, mapping)
        wait_for_request(reader)
        map_again(target)
    join_processes(reader)
    mapping.flush()


@pytest.fixture
def directories(shared_directories):
    (shared_directories[1] / "source").write_bytes(DATA)
    (shared_directories[0] / "target").write_bytes(bytes(len(DATA)))
    return shared_directories


@pytest.mark.parametrize("read", [read_into_buffer, read_into_vector])
def test_read_from_another_mount_into_a_mapping_is_stored(shared_cluster, directories, read):
    with map_file(directories[0] / "target") as (target, mapping), \
            open_descriptor(directories[1] / "source", os.O_RDONLY) as source:
        read_beside_mmap(shared_cluster, read, source, target, mapping)
    assert (directories[1] / "target").read_bytes().count(b"new") == DATA.count(b"new")


@requires_root
def test_read_into_a_mapping_of_a_detached_mount_is_stored(shared_cluster, directories):
    with add_mount(shared_cluster) as (mount_point, _), \
            map_file(mount_point / directories[0].name / "target") as (target, mapping), \
            open_descriptor(directories[1] / "source", os.O_RDONLY) as source:
        assert ctypes.CDLL(None).umount2(bytes(mount_point), MNT_DETACH) == 0
        read_beside_mmap(shared_cluster, read_into_buffer, source, target, mapping)
    assert (directories[1] / "target").read_bytes().count(b"new") == DATA.count(b"new")


@pytest.mark.parametrize("name", ["volume/.snapshots/first", "published"])
def test_direct_read_of_an_immutable_file_into_a_mapping_is_stored(
    shared_cluster, directories, name
):
    volume_path = f"/{directories[1].name}/volume"
    shared_cluster.run_command("volume", "create", volume_path)
    (directories[1] / "published").mkdir()
    for tree_name in ("volume", "published"):
        (directories[0] / tree_name / "source").write_bytes(DATA)
    shared_cluster.run_command("snapshot", "create", volume_path, "first")
    shared_cluster.run_command("publish", "--yes", f"/{directories[1].name}/published")
    source_path = directories[1] / name / "source"
    with map_file(directories[0] / "target") as (target, mapping), \
            open_descriptor(source_path, os.O_RDONLY | os.O_DIRECT) as source:
        read_beside_mmap(shared_cluster, read_into_buffer, source, target, mapping)
    assert (directories[1] / "target").read_bytes().count(b"new") == DATA.count(b"new")
