"""The loss of the source's storage must not destroy the last complete copy of a file."""

import filecmp
import os
import signal
import subprocess
import uuid

import pytest

from administration import start_cluster_with_metadata_nodes
from disk_support import mount_tmpfs
from library_support import quorumfs
from local_cluster import BINARY

BLOCK_BYTES = 4 << 20
BLOCK_COUNT = 24


def create_volume(cluster):
    path = cluster.mounts[0] / uuid.uuid4().hex
    cluster.run_command("volume", "create", f"/{path.name}")
    return path


def test_file_on_a_mount_is_updated_in_place(shared_cluster):
    source, target = create_volume(shared_cluster), create_volume(shared_cluster)
    arguments = ["mirror", f"/{source.name}", "--name=vault", "--to-directory", target]
    (source / "cache").write_bytes(b"A" * 9000)
    shared_cluster.run_command(*arguments)
    with open(source / "cache", "r+b") as file:
        file.seek(8998)
        file.write(b"BBBB")
    assert shared_cluster.get_report(*arguments)["copied_bytes"] == 4
    assert (target / "cache").read_bytes() == b"A" * 8998 + b"BBBB"


@pytest.mark.parametrize("mode, byte_count", [("ab", 10 << 20), ("wb", 16 << 20)])
def test_file_that_fits_the_target_only_once_is_updated(shared_cluster, tmp_path, mode, byte_count):
    source = create_volume(shared_cluster)
    arguments = ["mirror", f"/{source.name}", "--name=vault", "--to-directory", tmp_path]
    with mount_tmpfs(tmp_path, 20 << 20):
        (source / "cache").write_bytes(os.urandom(8 << 20))
        shared_cluster.run_command(*arguments)
        with open(source / "cache", mode) as file:
            file.write(os.urandom(byte_count))
        shared_cluster.run_command(*arguments)
        assert filecmp.cmp(tmp_path / "cache", source / "cache", shallow=False)


def test_target_keeps_one_version_of_a_rewritten_file(start_cluster, tmp_path):
    cluster = start_cluster_with_metadata_nodes(start_cluster, dead_timeout_ms=600_000)
    cluster.run_command("volume", "create", "show")
    client = quorumfs.FileSystem(cluster.config_path)
    arguments = ["mirror", "show", "--name=vault", "--quiet", "--to-directory", tmp_path]

    def store_file(path, byte):
        with client.open(path, "wb") as file:
            for _ in range(BLOCK_COUNT):
                file.write(byte * BLOCK_BYTES)

    def get_written_bytes(process_id):
        with open(f"/proc/{process_id}/io") as counters:
            return int(dict(line.split(":") for line in counters)["wchar"])

    store_file("show/scene", b"A")
    cluster.run_command(*arguments)
    store_file("show/scene", b"B")

    with subprocess.Popen([BINARY, *arguments, "--config", cluster.config_path]) as run:
        while get_written_bytes(run.pid) < BLOCK_BYTES:
            assert run.poll() is None
        run.send_signal(signal.SIGSTOP)
        cluster.kill_nodes(range(5))
        run.send_signal(signal.SIGCONT)

    block_versions = (tmp_path / "scene").read_bytes()[::BLOCK_BYTES]
    assert block_versions in (b"A" * BLOCK_COUNT, b"B" * BLOCK_COUNT)
