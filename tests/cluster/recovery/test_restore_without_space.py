"""`admin restore` of a backup that exceeds the free space of the replicas' disks."""

import os
import shutil
import subprocess

from disk_support import mount_tmpfs
from local_cluster import LocalCluster, wait_until


def test_restore_is_refused_until_the_members_have_space(tmp_path):
    journal_sizes = {"storage.journal_bytes": 4 << 20, "replication.journal_bytes": 4 << 20}
    with mount_tmpfs(tmp_path / "disk", 2 << 30) as disk:
        cluster = LocalCluster(disk / "cluster", node_count=14, settings=journal_sizes,
                               arguments=["--partitions", 1])

        def set_free_bytes(free_bytes):
            size_bytes = shutil.disk_usage(disk).used + free_bytes
            subprocess.run(["mount", "-o", f"remount,size={size_bytes}", disk], check=True)

        def get_restore_error():
            return cluster.run_command("admin", "restore", tmp_path / "backup", check=False).stderr

        try:
            cluster.start()
            # The backup has 12 MB, and needs three times that.
            for index in range(200):
                (cluster.mounts[0] / str(index)).touch()
                os.setxattr(cluster.mounts[0] / str(index), "user.thumbnail", os.urandom(60_000))
            cluster.run_command("admin", "backup", tmp_path / "backup")
            set_free_bytes(30 << 20)
            wait_until(lambda: "lack free space" in get_restore_error())
            set_free_bytes(1 << 30)
            wait_until(lambda: "is intact" in get_restore_error())
        finally:
            cluster.stop()
