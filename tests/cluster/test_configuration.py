"""The [experiment] section, and the keys of earlier versions."""

import pytest

from library_support import quorumfs
from local_cluster import run_quorumfs
from test_file_watches import sum_counter


@pytest.mark.parametrize("key, expected_step", [
    ("use_write_leases", "removed in 0.6.0; delete the key"),
    ("use_file_read_leases", "delete the key"),
    ("use_avoidance", "moved to the [experiment] section"),
])
def test_removed_key_is_reported_with_its_upgrade_step(tmp_path, key, expected_step):
    path = tmp_path / "client.toml"
    path.write_text(f"[client]\n{key} = true\n")
    result = run_quorumfs("status", "--config", path, check=False)
    assert result.returncode != 0
    assert f"client.toml:2: client.{key}: " in result.stderr and expected_step in result.stderr


def test_status_reports_the_experiments_of_nodes_and_of_its_client(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0, settings={
        "experiment.backfill": False, "experiment.reclamation": True,
        "experiment.use_avoidance": False})
    experiments = cluster.get_report("status")["experiments"]
    assert {key: set(names) for key, names in experiments.items()} == {
        "backfill": {f"node.{index}" for index in range(14)}, "use_avoidance": {"this client"}}
    assert "backfill is off on 14 nodes" in cluster.run_command("status").stdout


def test_use_datagrams_selects_the_transport_of_small_shards(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0, settings={"client.use_datagrams": False})
    assert cluster.get_report("status")["experiments"] == {}
    for uses_datagrams in (False, True):
        client = quorumfs.FileSystem(cluster.config_path, {"client.use_datagrams": uses_datagrams})
        with client.open("/log", "wb") as file:
            for _ in range(50):
                file.write(b"line\n")
        assert client.open("/log", "rb").read() == b"line\n" * 50
        assert (sum_counter(cluster, "rpc_datagram_requests_total") > 0) == uses_datagrams
