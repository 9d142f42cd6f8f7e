"""The check of `publish` while another client changes the tree."""

import itertools

import pytest

from administration import run_in_threads
from library_support import quorumfs


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=14, mount_count=0)


def test_shared_link_is_found_below_a_directory_that_is_renamed(cluster):
    def rename_directory(_, stop):
        for index in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            client.rename(f"/tool/{index}", f"/tool/{index + 1}")

    client = quorumfs.FileSystem(cluster.config_path)
    deepest_path = "/tool/0" + "/d" * 100
    client.makedirs(deepest_path)
    client.open("/settings", "wb").close()
    client.link("/settings", f"{deepest_path}/settings")
    with run_in_threads(rename_directory, [0]):
        for _ in range(3):
            result = cluster.run_command("publish", "--dry-run", "/tool", check=False)
            assert "1 files have a link outside the tree" in result.stderr


def test_removed_directory_is_no_error(cluster):
    def replace_directory(index, stop):
        while not stop.is_set():
            client.mkdir(f"/tool/{index}")
            client.rmdir(f"/tool/{index}")

    client = quorumfs.FileSystem(cluster.config_path)
    client.mkdir("/tool")
    with run_in_threads(replace_directory, range(4)):
        for _ in range(20):
            cluster.run_command("publish", "--dry-run", "/tool")
