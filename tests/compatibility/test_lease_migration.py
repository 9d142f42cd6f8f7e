"""The migration of the leases in the archive that leased_cluster.py has created."""

import json
import re
import shutil

import pytest

from leased_cluster import APPEND_LENGTHS, UNACKNOWLEDGED_RECORD, make_records
from library_support import quorumfs
from stored_cluster import CLUSTER_SIZE
from test_group_diagnosis import run_nodes, wait_for_problem
from test_stored_formats import assert_replicas_equal
from test_stored_formats import cluster as stored_cluster  # noqa: F401

pytestmark = pytest.mark.parametrize("stored_cluster", ["0.5.0-leases.tar.xz"], indirect=True)

EXPECTED_CONTENTS = {path: b"".join(make_records(path)) for path in APPEND_LENGTHS}
# It cannot be told from an acknowledged write that has lost a shard.
EXPECTED_CONTENTS["/a/eleven_shards"] += UNACKNOWLEDGED_RECORD


@pytest.fixture
def cluster(stored_cluster):  # noqa: F811
    return stored_cluster


def get_lacking_indexes(cluster):
    """Return the 5 nodes that lack the last write of nine_shards. The first 3 lack both writes."""
    return json.loads((cluster.directory / "lacking_nodes.json").read_text())


def get_complete_indexes(cluster):
    """Return the nodes that have a shard of every write."""
    return sorted(set(range(CLUSTER_SIZE)) - set(get_lacking_indexes(cluster)))


def create_keys(cluster, temporary_directory):
    """`cluster up` would create them too, but starts every node."""
    (temporary_directory / "hosts").write_text(
        "".join(f"127.0.0.{1 + index}\n" for index in range(CLUSTER_SIZE)))
    output_directory = temporary_directory / "generated"
    cluster.run_command("cluster", "init", temporary_directory / "hosts", output_directory)
    for name in ["node.key", "client.key"]:
        shutil.copy(next(output_directory.rglob(name)), cluster.directory)


def assert_contents(client, expected_contents):
    for path, expected in expected_contents.items():
        assert client.stat(path).size == len(expected), path
        assert client.open(path, "rb").read() == expected, path


def test_acknowledged_appends_are_committed_and_survive_four_losses(cluster, tmp_path):
    cluster.start()
    assert_contents(quorumfs.FileSystem(cluster.config_path), EXPECTED_CONTENTS)
    logs = "".join(map(cluster.read_log, range(CLUSTER_SIZE)))
    assert sum(map(int, re.findall(r"with (\d+) uncommitted writes", logs))) > 200
    for command in [("backfill", "wait"), ("fsck",), ("gc", "run")]:
        cluster.run_command(*command)
    assert_replicas_equal(cluster, tmp_path / "backup")
    cluster.kill_nodes(range(4))
    cluster.get_leader_indexes()
    assert_contents(quorumfs.FileSystem(cluster.config_path), EXPECTED_CONTENTS)


def test_new_appends_follow_the_leased_ones_after_the_loss_of_two_nodes(cluster):
    lost_indexes = get_complete_indexes(cluster)[-2:]
    for index in lost_indexes:
        shutil.rmtree(cluster.directory / f"node.{index}")
    cluster.start()
    client = quorumfs.FileSystem(cluster.config_path)
    expected_contents = {path: contents + b"new" for path, contents in EXPECTED_CONTENTS.items()
                         if not path.endswith("_shards")}
    for path in expected_contents:
        client.open(path, "ab").write(b"new")
    assert_contents(client, expected_contents)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_only_the_file_that_depends_on_a_stopped_node_waits_for_it(cluster, tmp_path, is_deleted):
    blocked_path = "/a/nine_shards"
    other_contents = {path: contents for path, contents in EXPECTED_CONTENTS.items()
                      if path != blocked_path}
    stopped_index = get_lacking_indexes(cluster)[0]
    create_keys(cluster, tmp_path)
    with run_nodes(cluster, set(range(CLUSTER_SIZE)) - {stopped_index}):
        wait_for_problem(cluster, "the file with inode")
        client = quorumfs.FileSystem(cluster.config_path, {"client.operation_timeout_ms": 3000})
        assert_contents(client, other_contents)
        assert "nine_shards" in client.listdir("/a")
        with pytest.raises(quorumfs.UnavailableError):
            client.stat(blocked_path)
        problems = cluster.get_report("fsck", check=False)["problems"]
        assert "unsettled_write_lease" in {problem["kind"] for problem in problems}
        result = cluster.run_command("backfill", "wait", "--timeout", 1, check=False)
        assert result.returncode != 0 and "not migrated" in result.stderr
        if is_deleted:
            cluster.run_command("rm", blocked_path)

        with run_nodes(cluster, [stopped_index]):
            cluster.run_command("backfill", "wait")
            assert_contents(client, other_contents if is_deleted else EXPECTED_CONTENTS)
            assert ("nine_shards" in client.listdir("/a")) != is_deleted
            assert_replicas_equal(cluster, tmp_path / "backup")
            cluster.run_command("fsck")


def test_write_on_unavailable_disks_is_committed_by_a_later_leader(cluster, tmp_path):
    blocked_path = "/a/eleven_shards"
    failed_indexes = get_complete_indexes(cluster)[-2:]
    storage_paths = [cluster.directory / f"node.{index}/storage" for index in failed_indexes]
    for index, storage_path in zip(failed_indexes, storage_paths):
        # With a second disk, the node answers queries although its first one cannot be opened.
        (cluster.directory / f"added_disk.{index}").mkdir()
        config_path = cluster.directory / f"config/node.{index}.toml"
        config_path.write_text(config_path.read_text().replace(
            f'"../node.{index}"', f'"../node.{index}", "../added_disk.{index}"'))
        storage_path.rename(storage_path.with_suffix(".saved"))
        storage_path.touch()
    cluster.start()
    wait_for_problem(cluster, "the file with inode")
    cluster.kill_nodes(cluster.get_leader_indexes())
    cluster.get_leader_indexes()
    cluster.start()
    client = quorumfs.FileSystem(cluster.config_path, {"client.operation_timeout_ms": 3000})
    assert "eleven_shards" in client.listdir("/a")
    with pytest.raises(quorumfs.UnavailableError):
        client.stat(blocked_path)

    cluster.kill_nodes(failed_indexes)
    for storage_path in storage_paths:
        storage_path.unlink()
        storage_path.with_suffix(".saved").rename(storage_path)
    cluster.start()
    assert_contents(quorumfs.FileSystem(cluster.config_path), EXPECTED_CONTENTS)
    assert_replicas_equal(cluster, tmp_path / "backup")
