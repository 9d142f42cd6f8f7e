"""Two `snapshot restore` commands have the same destination."""

import subprocess

from local_cluster import BINARY, wait_until


def test_running_restore_holds_its_snapshot(start_cluster):
    cluster = start_cluster(node_count=14)
    cluster.run_command("volume", "create", "/show")
    (cluster.mounts[0] / "show").joinpath(*["d"] * 40).mkdir(parents=True)
    cluster.run_command("snapshot", "create", "/show", "monday")
    for index in range(cluster.node_count):
        cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 100)
    command = [BINARY, "snapshot", "restore", "/show", "monday", ".", "/copy", "--quiet",
               "--config", cluster.config_path]
    runs = [subprocess.Popen(command) for _ in range(2)]
    wait_until(lambda: any(run.poll() is not None for run in runs))
    deletion = cluster.run_command("snapshot", "delete", "/show", "monday", check=False)
    for index in range(cluster.node_count):
        cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 0)
    assert sorted(run.wait() for run in runs) == [0, 1]
    if deletion.returncode != 0:
        assert "busy" in deletion.stderr
        cluster.run_command("snapshot", "delete", "/show", "monday")
