"""`node --check` refuses what the start of the node would refuse."""

import re

from local_cluster import run_quorumfs


def test_invalid_values_and_foreign_directories_are_refused(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    config_path = cluster.directory / "config/node.0.toml"
    original_text = config_path.read_text()
    cluster.stop()
    run_quorumfs("node", "--config", config_path, "--check")
    for pattern, replacement, expected_message in [
        (r"\[storage]", "[storage]\nreserved_percent = 90", r"toml:\d+: storage.reserved_percent"),
        (r"\[replication]", "[replication]\nmax_batch_bytes = 0", r"toml:\d+: replication.max_b"),
        (r"cluster_name = .*", "cluster_name = 'other'", "belongs to the cluster"),
        (r"directories = .*", "directories = ['../node.0', '../node.1']", "belongs to node"),
        (r"directories = .*", "directories = ['../cluster.toml']", "cluster.toml"),
    ]:
        config_path.write_text(re.sub(pattern, replacement, original_text))
        result = run_quorumfs("node", "--config", config_path, "--check", check=False)
        assert result.returncode == 1 and re.search(expected_message, result.stderr)
