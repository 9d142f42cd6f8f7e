"""`status` marks the figures that it knows only as lower bounds."""

import re

from administration import write_file
from local_cluster import wait_until


def test_repair_bytes_are_a_lower_bound_while_a_node_is_down(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    write_file(cluster, "/file")
    cluster.run_command("gc", "run")
    cluster.kill_nodes([min(set(range(14)) - set(cluster.get_leader_indexes()))])

    def is_loss_counted():
        backfill = cluster.get_report("status")["backfill"]
        return backfill["unreachable_fragment_count"] and not backfill["unchecked_segment_count"]

    wait_until(is_loss_counted)
    assert re.search(r"Repair\W+at least", cluster.run_command("status").stdout)
