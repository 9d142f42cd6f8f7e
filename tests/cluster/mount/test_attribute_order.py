"""The results of overlapping requests for attributes are ordered without a clock."""

import itertools
import stat
import time

from mount_variants import repeat_in_background
from test_restore_lineage import make_fast_clock_environment


def test_stat_returns_the_latest_mode_while_the_ctime_decreases(start_cluster, monkeypatch):
    # The clocks of the cluster run backwards.
    for name, value in (make_fast_clock_environment() | {"FAKETIME": "+0 x-0.01"}).items():
        monkeypatch.setenv(name, value)
    cluster = start_cluster(node_count=14, mount_count=2, arguments=["--partitions", 1])
    local, remote = (mount / "file" for mount in cluster.mounts)
    remote.touch()
    first_ctime_ns = remote.stat().st_ctime_ns
    with repeat_in_background(local.stat, 6):
        end_time = time.monotonic() + 8
        for index in itertools.count():
            remote.chmod(mode := stat.S_IRUSR | index % 64)
            assert stat.S_IMODE(local.stat().st_mode) == mode
            if time.monotonic() > end_time:
                break
    assert remote.stat().st_ctime_ns < first_ctime_ns
