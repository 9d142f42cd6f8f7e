"""link(2) checks its source's permissions while it holds the lock of the target's directory."""

import os
import time

import pytest

from mount_support import add_mount

# That of a refresh which cannot lock the mount's root.
ACCESS_TIMEOUT_SECONDS = 2
MOUNT_COUNT = 3


@pytest.mark.parametrize("follow_symlinks", [True, False], ids=["link", "linkat"])
def test_link_into_the_root_does_not_wait_for_its_own_lock(start_cluster, follow_symlinks):
    """Only the first refresh of a mount needs that lock. Without the fix, each call times out."""
    cluster = start_cluster(node_count=14)
    durations = []
    for index in range(MOUNT_COUNT):
        (path := cluster.mounts[0] / f"file{index}").write_bytes(b"old")
        with add_mount(cluster) as (root, _):
            assert (root / path.name).stat().st_size == 3
            path.write_bytes(b"longer")
            start_time = time.monotonic()
            os.link(root / path.name, root / f"link{index}", follow_symlinks=follow_symlinks)
            durations.append(time.monotonic() - start_time)
            status = (root / f"link{index}").stat()
            assert (status.st_size, status.st_nlink) == (6, 2)
    assert min(durations) < ACCESS_TIMEOUT_SECONDS, durations
