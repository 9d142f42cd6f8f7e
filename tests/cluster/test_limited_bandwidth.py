"""Reads and writes over links with limited bandwidth."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from conftest import run_cluster
from library_support import quorumfs
from link_support import enter_network_namespace, limit_bandwidth, run_mount

MEBIBYTE = 1 << 20
MOUNT_GROUP_ID = 7000


def read_sequentially(path, duration_seconds):
    """Return the number of bytes read, and the OSError that ended the reads or None."""
    deadline = time.monotonic() + duration_seconds
    byte_count = 0
    with open(path, "rb", buffering=0) as file:
        try:
            while time.monotonic() < deadline and (data := file.read(128 << 10)):
                byte_count += len(data)
        except OSError as error:
            return byte_count, error
    return byte_count, None


def test_sequential_reads_succeed_at_100_megabits_per_second():
    with enter_network_namespace(), run_cluster(node_count=14, mount_count=0) as cluster:
        file_system = quorumfs.FileSystem(cluster.config_path)
        names = [f"frame.{index}" for index in range(4)]
        for name in names:
            with file_system.open(f"/{name}", "wb") as file:
                for _ in range(16):
                    file.write(os.urandom(4 * MEBIBYTE))
        limit_bandwidth(1, [f"ct mark {MOUNT_GROUP_ID} ct direction reply"], 100)
        with run_mount(cluster.config_path, cluster.directory / "mount", MOUNT_GROUP_ID) as mount:
            with ThreadPoolExecutor(len(names)) as executor:
                results = list(executor.map(lambda name: read_sequentially(mount / name, 30),
                                            names))
    print(f"results={results}")
    assert all(byte_count > 0 and not error for byte_count, error in results)


def write_frame(path, byte_count):
    """Return the OSError of a write or of the close, or None."""
    block = os.urandom(128 << 10)
    try:
        with open(path, "wb", buffering=0) as file:
            for _ in range(byte_count // len(block)):
                file.write(block)
    except OSError as error:
        return error
    return None


@pytest.mark.parametrize("is_write_once", [False, True])
def test_frames_are_stored_at_30_megabits_per_second(is_write_once):
    with enter_network_namespace(), run_cluster(node_count=14, mount_count=0) as cluster:
        file_system = quorumfs.FileSystem(cluster.config_path)
        file_system.mkdir("/frames")
        file_system.set_write_once("/frames", is_write_once)
        names = [f"frames/{index}" for index in range(4)]
        limit_bandwidth(1, [f"ct mark {MOUNT_GROUP_ID} ct direction original"], 30)
        with run_mount(cluster.config_path, cluster.directory / "mount", MOUNT_GROUP_ID) as mount:
            with ThreadPoolExecutor(len(names)) as executor:
                errors = list(executor.map(lambda name: write_frame(mount / name, 8 * MEBIBYTE),
                                           names))
        sizes = [file_system.stat(f"/{name}").size for name in names]
    print(f"errors={errors} sizes={sizes}")
    assert not any(errors)
    assert sizes == [8 * MEBIBYTE] * len(names)
