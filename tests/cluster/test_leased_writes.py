"""Write leases through the mount, the Python module and `put`."""

import os
import re
import sys
import tomllib
import urllib.request

import pytest

from administration import read_file, write_file
from local_cluster import BUILD_DIRECTORY

sys.path.insert(0, str(BUILD_DIRECTORY / "python"))
import quorumfs  # noqa: E402

WRITE_COUNT = 100


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=14, mount_count=2, settings={"client.use_write_leases": True})


def count_commits(cluster):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = ""
    for path in cluster.directory.glob("config/node.*.toml"):
        address = tomllib.loads(path.read_text())["metrics_address"]
        with opener.open(f"http://{address}/metrics", timeout=30) as response:
            text += response.read().decode()
    return sum(map(float, re.findall(r"^quorumfs_metadata_commits_total (\S+)", text, re.M)))


def write_records(file):
    records = [os.urandom(8191) for _ in range(WRITE_COUNT)]
    for record in records:
        file.write(record)
    return b"".join(records)


def test_writes_survive_the_kill_of_their_mount_and_two_nodes(cluster):
    with open(cluster.mounts[0] / "frame", "wb", buffering=0) as file:
        expected = write_records(file)
    assert count_commits(cluster) < WRITE_COUNT
    cluster.kill_mount(0)
    cluster.kill_nodes([3, 7])
    assert (cluster.mounts[1] / "frame").read_bytes() == expected


def test_mount_sees_the_writes_of_python_and_put(cluster):
    with quorumfs.FileSystem(cluster.config_path).open("/python", "wb") as file:
        expected = write_records(file)
        assert count_commits(cluster) < WRITE_COUNT
        assert (cluster.mounts[0] / "python").read_bytes() == expected
    assert write_file(cluster, "/put") == (cluster.mounts[0] / "put").read_bytes()


def test_backup_covers_the_writes_of_a_killed_mount(cluster, tmp_path):
    with open(cluster.mounts[0] / "log", "ab", buffering=0) as file:
        expected = write_records(file)
    cluster.kill_mount(0)
    cluster.run_command("admin", "backup", tmp_path / "backup")
    assert count_commits(cluster) < WRITE_COUNT
    cluster.run_command("admin", "restore", tmp_path / "backup", "--yes")
    assert read_file(cluster, "/log") == expected


def test_default_append_is_refused_while_no_node_runs(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    log = quorumfs.FileSystem(cluster.config_path).open("/log", "ab")
    write_records(log)
    cluster.kill_nodes(range(14))
    with pytest.raises(quorumfs.UnavailableError):
        log.write(b"refused")
