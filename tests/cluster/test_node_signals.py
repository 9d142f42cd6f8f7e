"""A node stops cleanly however many termination signals it gets."""

import signal
import time

from administration import find_node, run_node
from local_cluster import wait_until


def test_signals_during_the_exit_of_a_node_do_not_change_its_status(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    cluster.kill_nodes([13])
    wait_until(lambda: not find_node(cluster, "node.13")["is_responding"])
    with run_node(cluster.directory / "config/node.13.toml") as process:
        wait_until(lambda: find_node(cluster, "node.13")["is_responding"])
        deadline = time.monotonic() + 60
        while process.poll() is None and time.monotonic() < deadline:
            process.send_signal(signal.SIGINT)
            time.sleep(0.0002)
        assert process.returncode == 0
