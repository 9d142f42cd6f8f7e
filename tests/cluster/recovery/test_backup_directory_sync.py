"""The directory of a backup cannot be synced."""

import subprocess

from local_cluster import BINARY


def test_backup_whose_rename_is_not_durable_starts_again(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0)
    path = tmp_path / "backup"
    # The third fsync is that of the directory after the rename.
    result = subprocess.run(
        ["strace", "-f", "-o", "/dev/null", "-e", "inject=fsync:error=EIO:when=3", BINARY,
         "admin", "backup", path, "--config", cluster.config_path], capture_output=True, text=True)
    assert result.returncode == 0 and "Starting again" in result.stderr + result.stdout
    assert "is intact" in cluster.run_command("admin", "restore", path, check=False).stderr
