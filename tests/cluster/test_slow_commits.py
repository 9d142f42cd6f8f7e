"""Writes while a partition's commits take most of their deadline."""

import pytest

from known_issue import KnownIssue, check_known_issue
from library_support import quorumfs


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="commits miss their deadline")
def test_writes_succeed_while_a_majority_of_voters_needs_over_a_second_to_sync(start_cluster):
    cluster = start_cluster(node_count=20, mount_count=0, arguments=["--partitions", 1])
    files = [quorumfs.FileSystem(cluster.config_path).open(name, "xb") for name in "ab"]
    group = cluster.get_report("status")["partitions"][0]
    slow_voters = [name for name in group["members"] if name != group["leader"]][:5]

    def count_failed_writes(disk_delay_ms):
        for name in slow_voters:
            cluster.run_command("fault", name, "--disk-delay-ms", disk_delay_ms)
        failure_count = 0
        for file in files * 6:
            try:
                file.pwrite(b"data", 0)
            except (quorumfs.UnavailableError, quorumfs.OutcomeUnknownError):
                failure_count += 1
        return failure_count

    # These writes move the clients' segments to the other 15 nodes.
    count_failed_writes(400)
    failure_count = count_failed_writes(1150)
    check_known_issue(failure_count == 0, f"{failure_count} of 12 writes failed")
