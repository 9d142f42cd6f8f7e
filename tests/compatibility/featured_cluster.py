"""An archive of a stopped cluster that uses every feature of version 2.

Run this file with an output path to create one.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

from local_cluster import LocalCluster, wait_until
from stored_cluster import (
    CLUSTER_SIZE, describe_tree, force_checkpoints, kill_during_changes, run_small_cluster,
    write_archive, write_files)

FROZEN_CONTENTS = b"second rendering\n" * 1000
OLD_FRAME_CONTENTS = b"first rendering\n" * 1000
BYTE_LIMIT = 1 << 30
# One volume is only in RocksDB, and the other only in the journals.
VOLUME_NAMES = ["checkpointed", "journaled"]


def write_volume(cluster, name):
    root = cluster.mounts[0] / name
    cluster.run_command("volume", "create", f"/{name}")
    cluster.run_command("volume", "set", f"/{name}", "--bytes", BYTE_LIMIT)
    cluster.run_command("volume", "set", f"/{name}", "--user", 1042, "--bytes", BYTE_LIMIT)
    write_files(root / "plain")
    write_files(root / "converted")
    cluster.run_command("volume", "create", "--existing", f"/{name}/converted")
    for command in ["write-once", "buffering", "temporary-files"]:
        (root / command).mkdir()
        cluster.run_command(command, "on", f"/{name}/{command}")
    (root / "buffering/log").write_text("buffered\n")
    frame_path = root / "write-once/frame"
    for contents in [OLD_FRAME_CONTENTS, FROZEN_CONTENTS]:
        frame_path.write_bytes(contents)
        wait_until(lambda: os.getxattr(frame_path, "quorumfs.frozen") == b"1")
        if contents == OLD_FRAME_CONTENTS:
            cluster.run_command("snapshot", "create", f"/{name}", "first")
    write_files(root / "published")
    cluster.run_command("publish", "--yes", f"/{name}/published")
    (root / "acl").mkdir()
    subprocess.run(["setfacl", "-m", "u:1042:rwx,d:u:1042:rx", root / "acl"], check=True)
    (root / "acl/file").write_text("inherits an ACL\n")
    cluster.run_command("volume", "create", f"/{name}-copy")
    cluster.run_command("mirror", f"/{name}/converted", "--name", "copy", "--to-config",
                        cluster.config_path, "--to-volume", f"/{name}-copy")


def create_archive(cluster, output_path):
    directory = cluster.directory
    cluster.run_command("admin", "partitions", "add", 1)
    # Later starts must not name the earlier number of partitions.
    cluster = LocalCluster(directory, CLUSTER_SIZE)
    for name in ["vendor", "former"]:
        cluster.run_command("credential", "create", name, directory / f"{name}.key",
                            "--root-squash")
    cluster.run_command("credential", "revoke", "former")
    write_volume(cluster, VOLUME_NAMES[0])
    force_checkpoints(cluster)
    cluster.run_command("admin", "backup", directory / "backup.base")
    write_volume(cluster, VOLUME_NAMES[1])
    cluster.run_command("backfill", "wait")
    cluster.run_command("admin", "backup", directory / "backup")
    cluster.run_command("admin", "backup", directory / "backup.incremental",
                        "--base", directory / "backup.base")
    cluster.kill_mount(0)
    cluster.start()
    manifest = json.dumps(describe_tree(cluster), indent=1, sort_keys=True)
    (directory / "manifest.json").write_text(manifest)
    # A file without a name, whose claim and lock the killed mount never releases.
    descriptor = os.open(cluster.mounts[0] / "journaled", os.O_TMPFILE | os.O_RDWR)
    os.write(descriptor, b"unnamed")
    os.lockf(descriptor, os.F_LOCK, 0)
    kill_during_changes(cluster)
    cluster.kill_mount(0)
    write_archive(cluster, ["backup", "backup.base", "backup.incremental", "manifest.json"],
                  output_path)


if __name__ == "__main__":
    with run_small_cluster() as small_cluster:
        create_archive(small_cluster, Path(sys.argv[1]))
