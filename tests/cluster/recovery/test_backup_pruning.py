"""`admin prune-backups` must not delete a file that a restore needs."""

import os
import signal
import subprocess

import pytest

from administration import write_tree
from local_cluster import BINARY, wait_until


@pytest.mark.parametrize("ignores_lock", [False, True])
def test_incremental_backup_succeeds_only_with_its_base(start_cluster, tmp_path, ignores_lock):
    cluster = start_cluster(node_count=14, mount_count=0)
    write_tree(cluster, "/tree", 2)
    base_path, backup_path = tmp_path / "monday", tmp_path / "wednesday"
    cluster.run_command("admin", "backup", base_path)
    cluster.run_command("admin", "backup", "--release", base_path)

    # A node that does not answer makes the backup last for seconds, as a large base does.
    paused_index = min(set(range(14)) - set(cluster.get_leader_indexes()))
    cluster.pause_nodes([paused_index])
    with subprocess.Popen([BINARY, "admin", "backup", backup_path, "--base", base_path,
                           "--config", cluster.config_path]) as backup:
        wait_until(lambda: list(tmp_path.glob("wednesday*")))
        backup.send_signal(signal.SIGSTOP)
        try:
            has_finished = backup_path.exists()
            if ignores_lock:
                os.unlink(base_path)
            else:
                cluster.run_command("admin", "prune-backups", base_path)
        finally:
            cluster.resume_nodes([paused_index])
            backup.send_signal(signal.SIGCONT)

    if ignores_lock:
        if has_finished:
            pytest.skip("the backup finished before the deletion")
        assert backup.returncode == 1 and not backup_path.exists()
    else:
        assert backup.returncode == 0
        cluster.run_command("admin", "restore-path", backup_path, "/tree", "/restored")


def test_retained_backup_of_another_cluster_is_kept(start_cluster, tmp_path):
    cluster, other_cluster = (start_cluster(node_count=14, mount_count=0) for _ in range(2))
    paths = [tmp_path / "main", tmp_path / "offsite"]
    cluster.run_command("admin", "backup", paths[0])
    other_cluster.run_command("admin", "backup", paths[1])
    cluster.run_command("admin", "prune-backups", *paths)
    assert [path.exists() for path in paths] == [True, True]
