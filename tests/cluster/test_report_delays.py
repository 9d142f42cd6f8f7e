"""The dashboard and the metrics between the checks of segments and nodes."""

import re
import time

import pytest

from administration import read_node_config, seal_all_segments, write_file
from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
from test_monitoring import fetch_text, run_dashboard, wait_for_state
from test_recovery_faults import list_member_indexes

# Twice the interval at which the gauges are refreshed.
GAUGE_DELAY_SECONDS = 1


def list_partition_members(cluster):
    return list_member_indexes(cluster.get_report("status")["partitions"][0])


def wait_for_missing_shard_count(cluster, member_indexes):
    """Return the gauge `most_missing_shards` once a leader knows the redundancy."""

    def list_known_values():
        values = []
        for index in member_indexes:
            address = read_node_config(cluster, index)["metrics_address"]
            gauges = dict(re.findall(r'^quorumfs_(\w+){partition="0"} (\S+)',
                                     fetch_text(f"http://{address}/metrics"), re.MULTILINE))
            if gauges.get("redundancy_known") == "1" and gauges["most_missing_shards"] != "14":
                values.append(int(gauges["most_missing_shards"]))
        return values

    return max(wait_until(list_known_values))


def seal_until_complete(cluster, member_indexes):
    """After a compaction, the leader's next, empty segment counts as 12 shards until its seal."""

    def try_seal_segments():
        seal_all_segments(cluster)
        time.sleep(GAUGE_DELAY_SECONDS)
        return wait_for_missing_shard_count(cluster, member_indexes) == 0

    wait_until(try_seal_segments)


def test_unsealed_segment_counts_as_twelve_shards(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--partitions", 1])
    member_indexes = list_partition_members(cluster)
    write_file(cluster, "/file")
    cluster.run_command("backfill", "wait")

    def wait_for_shard_count(shard_count):
        wait_for_state(
            url, lambda state: state["status"]["backfill"]["lowest_shard_count"] == shard_count)
        wait_until(
            lambda: wait_for_missing_shard_count(cluster, member_indexes) == 14 - shard_count)

    with run_dashboard(cluster) as (url, _):
        # The leader cannot tell that no write has followed its last check.
        wait_for_shard_count(12)
        if cluster.get_report("gc", "run")["rewritten_bytes"] > 0:
            seal_until_complete(cluster, member_indexes)
        wait_for_shard_count(14)


def test_dashboard_dates_a_sample_by_its_start(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--partitions", 1])
    cluster.pause_nodes([13])
    with run_dashboard(cluster) as (url, _):
        sample_time_ms = wait_for_state(url, bool)["history"][-1]["time_ms"]
        # The survey has waited for the paused node for over a second.
        assert time.time() * 1000 - sample_time_ms >= 1000


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="no check has run since the loss")
@pytest.mark.parametrize("fault", ["killed_node", "deleted_fragment"])
def test_metrics_count_a_loss_before_its_detection(start_cluster, fault):
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--partitions", 1])
    member_indexes = list_partition_members(cluster)
    write_file(cluster, "/file", 3 << 20)
    seal_until_complete(cluster, member_indexes)
    index = min(set(range(14)) - set(member_indexes))
    if fault == "killed_node":
        cluster.kill_nodes([index])
    else:
        directory = cluster.directory / f"node.{index}"
        for path in wait_until(lambda: list(directory.glob("**/fragments/*/*"))):
            path.unlink(missing_ok=True)
    time.sleep(GAUGE_DELAY_SECONDS)
    check_known_issue(wait_for_missing_shard_count(cluster, member_indexes) > 0,
                      f"most_missing_shards is 0 after fault={fault}")
