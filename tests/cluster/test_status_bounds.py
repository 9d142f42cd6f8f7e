"""`status` marks the figures that it knows only as lower bounds."""

import itertools
import os
import re
import time

import pytest

from administration import seal_all_segments, write_file
from local_cluster import wait_until
from test_monitoring import read_figures, render_page, run_dashboard, wait_for_state

FILE_BYTES = 30 << 20
SHARD_BYTES = FILE_BYTES // 10


def test_repair_bytes_are_a_lower_bound_while_a_node_is_down(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    write_file(cluster, "/file")
    seal_all_segments(cluster)
    cluster.kill_nodes([min(set(range(14)) - set(cluster.get_leader_indexes()))])

    def is_loss_counted():
        backfill = cluster.get_report("status")["backfill"]
        return backfill["unreachable_fragment_count"] and not backfill["unchecked_segment_count"]

    wait_until(is_loss_counted)
    assert re.search(r"Repair\W+at least", cluster.run_command("status").stdout)


def kill_two_nodes_with_data(cluster, directory, is_sealed=True):
    """Store a file, kill two followers, and return the bytes that must be rebuilt."""
    (directory / "input").write_bytes(os.urandom(FILE_BYTES))
    cluster.run_command("put", directory / "input", "/file")
    if is_sealed:
        seal_all_segments(cluster)
    else:
        cluster.run_command("backfill", "wait")
    indexes = sorted(set(range(14)) - set(cluster.get_leader_indexes()))[:2]
    nodes = cluster.get_report("status")["nodes"]
    cluster.kill_nodes(indexes)
    # Only a seal tells the garbage of a hedged write from the file's data.
    return 2 * SHARD_BYTES if is_sealed else sum(nodes[index]["used_bytes"] for index in indexes)


@pytest.mark.parametrize("state, dead_timeout_ms", [("down", 300_000), ("dead", 5_000)])
def test_sealed_data_on_failed_nodes_is_reported_with_its_age(
        start_cluster, tmp_path, state, dead_timeout_ms):
    cluster = start_cluster(node_count=14, mount_count=0,
                            settings={"controller.dead_timeout_ms": dead_timeout_ms})
    lost_bytes = kill_two_nodes_with_data(cluster, tmp_path)
    kill_time = time.monotonic()
    wait_until(lambda: [node["state"] for node in cluster.get_report("status")["nodes"]]
               .count(state) == 2)

    # A loaded host can cause an election, during which the partition reports nothing.
    backfill, deadline = {"is_redundancy_known": False}, time.monotonic() + 10
    while not backfill["is_redundancy_known"]:
        elapsed_seconds = time.monotonic() - kill_time
        assert time.monotonic() < deadline
        backfill = cluster.get_report("status")["backfill"]
    assert backfill["repair_bytes"] == pytest.approx(lost_bytes, rel=0.1)
    assert 0 < backfill["repair_segment_count"] <= backfill["segment_count"]
    assert (elapsed_seconds - 1 < backfill["oldest_repair_age_seconds"]
            < time.monotonic() - kill_time + 3)


@pytest.mark.parametrize("kind", ["repair", "debt"])
def test_failure_that_the_controller_has_not_seen_is_a_lower_bound(start_cluster, tmp_path, kind):
    cluster = start_cluster(node_count=14, mount_count=0,
                            settings={"controller.down_timeout_ms": 200_000})
    lost_bytes = kill_two_nodes_with_data(cluster, tmp_path, is_sealed=kind == "repair")

    with run_dashboard(cluster) as (url, _):
        wait_for_state(url, lambda state: state["status"]["backfill"]["is_redundancy_known"])
        figures = read_figures(render_page(url, tmp_path / "profile"))
    match = re.fullmatch(r"\u2265 ([\d.]+) MiB", figures[kind])
    assert match and float(match[1]) >= 6, figures[kind]
    assert float(match[1]) * (1 << 20) == pytest.approx(lost_bytes, rel=0.1)
    # Until its next check, an unsealed segment may have got a write with only 12 shards.
    assert figures["redundancy"] in ("12 of 14", "\u2265 10 of 14")
    backfill = cluster.get_report("status")["backfill"]
    assert backfill[f"{kind}_bytes"] == pytest.approx(lost_bytes, rel=0.1)
    assert re.search(r"Repair\W+at least", cluster.run_command("status").stdout)


def test_unreadable_data_on_dead_nodes_is_reported(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--partitions", 1],
                            settings={"controller.dead_timeout_ms": 5_000})
    (tmp_path / "input").write_bytes(os.urandom(FILE_BYTES))
    cluster.run_command("put", tmp_path / "input", "/file")
    seal_all_segments(cluster)
    status = cluster.get_report("status")
    # Both groups keep their majority.
    nodes = next(nodes for nodes in itertools.combinations(status["nodes"], 5)
                 if all(any(node["name"] not in group["members"] for node in nodes)
                        for group in [status["controller"], *status["partitions"]]))
    cluster.kill_nodes([status["nodes"].index(node) for node in nodes])

    def find_checked_report():
        report = cluster.get_report("status")
        dead_count = [node["state"] for node in report["nodes"]].count("dead")
        backfill = report["backfill"]
        return dead_count == 5 and backfill["is_shard_count_exact"] and backfill

    backfill = wait_until(find_checked_report)
    assert backfill["repair_bytes"] == pytest.approx(len(nodes) * SHARD_BYTES, rel=0.1)
    assert backfill["unavailable_bytes"] == pytest.approx(FILE_BYTES, rel=0.1)
