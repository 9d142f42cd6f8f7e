"""`node --check` reads the directories that a running node has locked."""

import re

from local_cluster import run_quorumfs


def test_foreign_and_repeated_directories_are_refused(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    config_path = cluster.directory / "config/node.0.toml"
    original_text = config_path.read_text()
    (cluster.directory / "alias").symlink_to("node.0")
    run_quorumfs("node", "--config", config_path, "--check")
    for pattern, replacement, expected_message in [
        (r"cluster_name = .*", "cluster_name = 'other'", "belongs to the cluster"),
        (r"directories = .*", "directories = ['../node.0', '../node.1']", "belongs to node"),
        (r"directories = .*", "directories = ['../node.0', '../alias']", "the same directory"),
    ]:
        config_path.write_text(re.sub(pattern, replacement, original_text))
        result = run_quorumfs("node", "--config", config_path, "--check", check=False)
        assert result.returncode != 0, f"--check accepts {replacement}"
        assert result.returncode == 1 and expected_message in result.stderr
