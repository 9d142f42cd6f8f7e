"""The set-up of docs/farm.md."""

import contextlib
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import REPOSITORY_DIRECTORY


def test_frame_of_a_program_that_ignores_errors_is_whole_after_an_outage(start_cluster):
    def finish_frame():
        for block in blocks[1:]:
            with contextlib.suppress(OSError):
                os.write(descriptor, block)
        with contextlib.suppress(OSError):
            os.close(descriptor)

    page = (REPOSITORY_DIRECTORY / "docs/farm.md").read_text()
    up_command, *commands = [line.split() for line in re.findall(r"(?m)^quorumfs (.*)", page)]
    cluster = start_cluster(node_count=14, mount_count=2, arguments=up_command[-2:])
    for command in commands:
        cluster.run_command(*command)
    blocks = [os.urandom(8192) for _ in range(200)]
    paths = [mount / "shows/tundra/frames/0001.exr" for mount in cluster.mounts]
    descriptor = os.open(paths[0], os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, blocks[0])
    with ThreadPoolExecutor(1) as executor:
        cluster.pause_nodes(range(cluster.node_count))
        executor.submit(finish_frame)
        time.sleep(3)
        cluster.resume_nodes(range(cluster.node_count))
    assert paths[1].read_bytes() == b"".join(blocks)
