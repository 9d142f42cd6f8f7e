"""The lease that permits the merge of a page is renewed while other clients keep changing files."""

import contextlib
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import wait_until
from mount_support import add_mount, open_descriptor
from test_kernel_cache_limits import get_errno
from test_mappings_beside_calls import clear_range
from test_page_writes import map_file, pytestmark  # noqa: F401

NODE_COUNT = 14
WATCH_TIMEOUT_SECONDS = 3
BUSY_FILE_COUNT = 4


@contextlib.contextmanager
def repeat_hole_punches(descriptors):
    def punch_until_stopped(descriptor):
        while not is_stopped.is_set():
            get_errno(clear_range, descriptor, 0, 1)

    is_stopped = threading.Event()
    with ThreadPoolExecutor(len(descriptors)) as executor:
        calls = [executor.submit(punch_until_stopped, descriptor) for descriptor in descriptors]
        try:
            yield
        finally:
            is_stopped.set()
        for call in calls:
            call.result()


def test_store_beside_continuous_changes_is_merged_after_a_leader_failure(start_cluster):
    """Each punch of a page whose write waits for shards is acknowledged 40 ms late. So every
    heartbeat's response has a change."""
    cluster = start_cluster(node_count=NODE_COUNT, arguments=["--partitions", 1],
                            settings={"metadata.watch_timeout_ms": WATCH_TIMEOUT_SECONDS * 1000})
    paths = [cluster.mounts[0] / f"file{index}" for index in range(1 + BUSY_FILE_COUNT)]
    for path in paths:
        path.write_bytes(b"..")
    status = cluster.get_report("status")["partitions"][0]
    storage_indexes = [index for index in range(NODE_COUNT)
                       if f"node.{index}" not in status["members"]][:3]
    with add_mount(cluster, "-o", "hard") as (root, _), contextlib.ExitStack() as stack:
        writers = [stack.enter_context(open_descriptor(path, os.O_WRONLY)) for path in paths]
        for path in paths:
            _, mapping = stack.enter_context(map_file(root / path.name))
            mapping[1:] = b"a"
        # A hole punch needs no shards, so only the page writes wait for the next leader.
        cluster.pause_nodes(storage_indexes)
        try:
            with repeat_hole_punches(writers[1:]):
                time.sleep(WATCH_TIMEOUT_SECONDS + 1)
                wait_until(lambda: get_errno(clear_range, writers[0], 0, 1) == 0)
            cluster.kill_nodes([int(status["leader"].removeprefix("node."))])
            # The attempt that the former leader has verified fails meanwhile.
            time.sleep(3)
        finally:
            cluster.resume_nodes(storage_indexes)
    assert [path.read_bytes() for path in paths] == [b"\0a"] * len(paths)
