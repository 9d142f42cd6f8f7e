"""A recovered group gains its fifth voter long before the lost nodes are dead."""

import pytest

from administration import check_snapshots_and_mirrors
from local_cluster import wait_until
from test_group_diagnosis import run_nodes
from test_recovery_faults import list_member_indexes


# A recovered controller lists the lost nodes as up at first, so balancing moves replicas to them.
@pytest.mark.parametrize("is_balancing_enabled", [False, True])
def test_recovered_partition_is_writable_once_a_fifth_node_runs(start_cluster,
                                                                is_balancing_enabled):
    cluster = start_cluster(mount_count=0, arguments=["--partitions", 1],
                            settings={"experiment.replica_balancing": is_balancing_enabled,
                                      "controller.dead_timeout_ms": 3_600_000})
    cluster.run_command("backfill", "wait")
    node_indexes = set(range(cluster.node_count))
    member_indexes = list_member_indexes(cluster.get_report("status")["partitions"][0])
    cluster.kill_nodes(node_indexes - set(member_indexes[:4]))

    def try_recover_group(group):
        return cluster.run_command("admin", "recover", group, "--yes", check=False)

    def list_groups():
        status = cluster.get_report("status", check=False)
        return [*status["partitions"], status["controller"]]

    wait_until(lambda: try_recover_group("controller").returncode == 0)
    wait_until(lambda: "Only 4 metadata nodes" in try_recover_group(0).stderr)
    spare_indexes = node_indexes.difference(*map(list_member_indexes, list_groups()))
    with run_nodes(cluster, [min(spare_indexes)]):
        wait_until(lambda: [group["healthy_voter_count"] for group in list_groups()] == [5, 5],
                   description="5 voters in each group")
        cluster.run_command("mkdir", "/shot")
        check_snapshots_and_mirrors(cluster)
