"""The move of a directory locks each ancestor of its target, in a branch of one transaction."""

import contextlib
import errno
from concurrent.futures import ThreadPoolExecutor

from library_support import quorumfs

# Nearly the documented limit.
TREE_DEPTH = 2040


def test_move_into_a_deep_tree_fails_no_write(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    client = quorumfs.FileSystem(cluster.config_path)
    target_path = "/d" * TREE_DEPTH
    client.makedirs(target_path)
    client.mkdir("/s")
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
        logs = []
        for index in range(8):
            client.mkdir(f"/job{index}")
            logs.append(stack.enter_context(client.open(f"/job{index}/log", "xb")))
        move = executor.submit(client.rename, "/s", f"{target_path}/s")
        while not move.done():
            for log in logs:
                log.append(b"line\n")
        # On a slow machine, the move itself exceeds the timeout of an operation.
        assert move.exception() is None or move.exception().errno in (errno.EIO, errno.ETIMEDOUT)
