"""The loss of the source's storage must not destroy the last complete copy of a file."""

import signal
import subprocess

from administration import start_cluster_with_metadata_nodes
from library_support import quorumfs
from local_cluster import BINARY

BLOCK_BYTES = 4 << 20
BLOCK_COUNT = 24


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
