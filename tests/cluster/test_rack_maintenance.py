"""`admin maintenance` on real nodes. Node i has the rack i modulo the number of racks."""

import os
import time

from local_cluster import wait_until


def get_node_states(cluster):
    return [node["state"] for node in cluster.get_report("status", check=False)["nodes"]]


def test_rack_is_stopped_and_started_without_a_repair(start_cluster):
    cluster = start_cluster(arguments=["--racks", 9], settings={"controller.dead_timeout_ms": 5000})
    data = os.urandom(100_000)
    (cluster.mounts[0] / "old").write_bytes(data)
    cluster.run_command("admin", "maintenance", "start", "rack.0", "--hours", 2)
    cluster.kill_nodes([0, 9])
    (cluster.mounts[0] / "new").write_bytes(data)
    wait_until(lambda: get_node_states(cluster).count("down") == 2)
    time.sleep(6)
    assert "dead" not in get_node_states(cluster)
    status = cluster.get_report("status", check=False)
    assert status["maintenance"]["rack"] == "rack.0" and status["is_writable"]
    for command in ["backfill", "wait"], ["admin", "maintenance", "start", "rack.1"]:
        result = cluster.run_command(*command, check=False)
        assert result.returncode != 0 and "rack 'rack.0' is in maintenance" in result.stderr

    cluster.start()
    cluster.run_command("admin", "maintenance", "end", "rack.0")
    cluster.run_command("backfill", "wait")
    assert cluster.get_report("status", check=False)["maintenance"] is None
    assert [(cluster.mounts[0] / name).read_bytes() for name in ("old", "new")] == [data, data]


def test_rack_that_the_layout_needs_is_refused(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--racks", 7])
    for rack, cause in ("rack.0", "12 storage nodes would remain"), ("other", "no node has"):
        result = cluster.run_command("admin", "maintenance", "start", rack, check=False)
        assert result.returncode != 0 and cause in result.stderr
    assert cluster.get_report("status", check=False)["maintenance"] is None
