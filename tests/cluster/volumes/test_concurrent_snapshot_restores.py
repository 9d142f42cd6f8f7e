"""A `snapshot restore` has the same destination as another command."""

import subprocess

import pytest

from library_support import quorumfs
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


@pytest.mark.parametrize("feature_version", [2, 3])
def test_hold_of_a_killed_restore_resumes_only_its_own_copy(start_cluster, feature_version):
    cluster = start_cluster(node_count=14, settings={"max_feature_version": feature_version})
    root = cluster.mounts[0]
    cluster.run_command("volume", "create", "/show")
    (root / "show").joinpath(*["d"] * 40).mkdir(parents=True)
    (root / "show/frame").write_text("monday")
    cluster.run_command("snapshot", "create", "/show", "monday")
    for index in range(cluster.node_count):
        cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 100)
    arguments = ["snapshot", "restore", "/show", "monday", ".", "/copy", "--resume"]
    with subprocess.Popen([BINARY, *arguments, "--config", cluster.config_path]) as run:
        wait_until((root / "copy/d").exists)
        run.kill()
    for index in range(cluster.node_count):
        cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 0)
    cluster.run_command("mv", "/copy", "/partial")
    cluster.run_command("mkdir", "/copy")
    cluster.run_command("put", "-", "/copy/frame", input="newer")
    result = cluster.run_command(*arguments, check=False)
    assert "no unfinished restore" in result.stderr
    assert (root / "copy/frame").read_text() == "newer"

    cluster.run_command("rm", "-r", "/copy")
    cluster.run_command("mv", "/partial", "/copy")
    other_source = ["snapshot", "restore", "/show", "monday", "d", "/copy", "--resume"]
    assert "no unfinished restore" in cluster.run_command(*other_source, check=False).stderr
    cluster.run_command(*arguments)
    assert (root / "copy/frame").read_text() == "monday"
    cluster.run_command("snapshot", "delete", "/show", "monday")


def test_hold_without_an_inode_resumes_only_an_empty_destination(start_cluster):
    """0.6.0 leaves such a hold, as does a run that is killed just after its first creation."""
    cluster = start_cluster(node_count=14, mount_count=0)
    client = quorumfs.FileSystem(cluster.config_path)
    client.create_volume("/show")
    cluster.run_command("put", "-", "/show/frame", input="monday")
    client.create_snapshot("/show", "monday")
    client.hold_snapshot("/show", "monday", f"restore-{client.stat('/').inode}-copy")
    client.mkdir("/copy")
    cluster.run_command("put", "-", "/copy/frame", input="newer")
    arguments = ["snapshot", "restore", "/show", "monday", ".", "/copy", "--resume"]
    assert "no unfinished restore" in cluster.run_command(*arguments, check=False).stderr
    client.unlink("/copy/frame")
    cluster.run_command(*arguments)
    assert client.listdir("/copy") == ["frame"]
    client.delete_snapshot("/show", "monday")


def test_restore_of_one_file_or_symlink_is_resumed(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    client = quorumfs.FileSystem(cluster.config_path)
    client.create_volume("/show")
    cluster.run_command("put", "-", "/show/frame", input="monday")
    client.symlink("frame", "/show/latest")
    client.create_snapshot("/show", "monday")
    # Killed runs leave these: one after the binding of its holder, and one before.
    cluster.run_command("put", "-", "/frame", input="mon")
    client.symlink("frame", "/latest")
    source_id, copy_id, root_id = (client.stat(path).inode
                                   for path in ["/show/frame", "/frame", "/"])
    client.hold_snapshot("/show", "monday", f"{source_id}-to-{copy_id}-restore-{root_id}-frame")
    client.hold_snapshot("/show", "monday", f"{1:016x}-restore-{root_id}-latest")
    for name in ["frame", "latest"]:
        cluster.run_command("snapshot", "restore", "/show", "monday", name, f"/{name}", "--resume")
    assert cluster.run_command("get", "/latest", "-").stdout == "monday"
    client.delete_snapshot("/show", "monday")


def test_sixteen_restores_of_one_snapshot_succeed_together(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    cluster.run_command("volume", "create", "/show")
    cluster.run_command("snapshot", "create", "/show", "monday")
    for index in range(cluster.node_count):
        cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 20)
    runs = [subprocess.Popen([BINARY, "snapshot", "restore", "/show", "monday", ".", f"/{index}",
                              "--quiet", "--config", cluster.config_path]) for index in range(16)]
    assert [run.wait() for run in runs] == [0] * len(runs)
    cluster.run_command("snapshot", "delete", "/show", "monday")
