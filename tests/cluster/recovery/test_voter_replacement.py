"""`status` between the promotion of a new voter and the removal of the lost one."""

import pytest

from administration import find_node
from local_cluster import wait_until
from test_recovery_faults import list_member_indexes


def test_tenth_voter_does_not_count_as_redundancy(start_cluster):
    cluster = start_cluster(node_count=19, mount_count=0, arguments=["--partitions", 1])
    status = cluster.get_report("status")
    controller_indexes = list_member_indexes(status["controller"])
    lost_index, *voter_indexes = list_member_indexes(status["partitions"][0])
    assert not {lost_index, *voter_indexes} & set(controller_indexes)

    def is_logged(text):
        return any(text in cluster.read_log(index) for index in range(cluster.node_count))

    cluster.kill_nodes([lost_index])
    wait_until(lambda: find_node(cluster, f"node.{lost_index}")["state"] == "down")
    # A commit then outlasts a request of the controller, so each step needs a new request.
    for index in voter_indexes:
        cluster.run_command("fault", index, "--disk-delay-ms", 700)
    cluster.run_command("admin", "drain", lost_index, "--no-wait")
    wait_until(lambda: is_logged("becomes a voter"), timeout=120)
    cluster.kill_nodes(controller_indexes)

    def find_partition_with_leader():
        (partition,) = cluster.get_report("status")["partitions"]
        return partition["healthy_voter_count"] >= 8 and partition

    voter_counts = [wait_until(find_partition_with_leader)["healthy_voter_count"] for _ in range(3)]
    if is_logged("is removed"):
        pytest.skip("the replacement ended before the controller stopped")
    # With 9 of 10 voters, the group survives 3 losses, as with 8 of 9.
    assert max(voter_counts) == 8
