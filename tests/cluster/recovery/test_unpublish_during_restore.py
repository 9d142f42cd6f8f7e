"""`admin restore` while `unpublish` is removing the tree that it returns."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from administration import check_snapshots_and_mirrors
from library_support import quorumfs
from local_cluster import BINARY, wait_until


def test_unpublish_leaves_the_restored_tree_intact(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0)
    client = quorumfs.FileSystem(cluster.config_path)
    # `unpublish` descends into this tree for longer than the restore takes to start.
    paths = [f"/tool/{index}" + "/d" * depth for depth in range(100) for index in range(16)]
    client.makedirs("/tool")
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(client.makedirs, paths[-16:]))
    cluster.run_command("publish", "--yes", "/tool")
    cluster.run_command("admin", "backup", tmp_path / "backup")
    for _ in range(3):
        with subprocess.Popen([BINARY, "unpublish", "/tool", "--config", cluster.config_path]):
            wait_until(lambda: "tool" not in client.listdir("/"))
            cluster.run_command("admin", "restore", tmp_path / "backup", "--yes")
        client = quorumfs.FileSystem(cluster.config_path)
        for path in paths:
            assert client.listdir(path) == ([] if path in paths[-16:] else ["d"])
    cluster.run_command("unpublish", "/tool")
    check_snapshots_and_mirrors(cluster)
