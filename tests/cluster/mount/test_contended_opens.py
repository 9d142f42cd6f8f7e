"""Many threads open one file whose entry and inode are in different partitions."""

import sys
from concurrent.futures import ThreadPoolExecutor

from local_cluster import BUILD_DIRECTORY

sys.path.insert(0, str(BUILD_DIRECTORY / "python"))
import quorumfs  # noqa: E402

THREAD_COUNT = 200


def test_concurrent_opens_of_a_moved_log_succeed_on_slow_disks(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    client = quorumfs.FileSystem(cluster.config_path)
    # Consecutive directories are in different partitions.
    for path in ("/a", "/b"):
        client.mkdir(path)
    client.open("/a/log", "xb").close()
    client.rename("/a/log", "/b/log")
    for index in range(cluster.node_count):
        cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 30)
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        opens = [executor.submit(client.open, "/b/log", "ab") for _ in range(THREAD_COUNT)]
        assert [error for future in opens if (error := future.exception(60))] == []
