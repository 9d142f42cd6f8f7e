"""fs.protected_hardlinks for a source that is reached without a lookup."""

import ctypes
import errno
import os
from pathlib import Path

import pytest

from mount_support import add_mount, open_descriptor
from test_acls import ACCESS_ACL, call_as_user, make_acl

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or Path("/proc/sys/fs/protected_hardlinks").read_text() != "1\n",
    reason="needs root and fs.protected_hardlinks=1")

AT_FDCWD, AT_SYMLINK_FOLLOW = -100, 0x400
USER_ID = 1002


def link_descriptor(descriptor, path):
    if ctypes.CDLL(None, use_errno=True).linkat(
        AT_FDCWD, b"/proc/self/fd/%d" % descriptor, AT_FDCWD, path.encode(), AT_SYMLINK_FOLLOW
    ) != 0:
        raise OSError(ctypes.get_errno(), "linkat")


@pytest.mark.parametrize("is_granted", [False, True])
@pytest.mark.parametrize("link_path", ["directory/link", "link"])
def test_link_by_descriptor_follows_the_change_of_an_acl(start_cluster, link_path, is_granted):
    def set_access(has_access):
        if has_access:
            os.setxattr(path, ACCESS_ACL, make_acl(6, other_permissions=6))
        else:
            os.removexattr(path, ACCESS_ACL)
        path.chmod(0o666 if has_access else 0o600)

    cluster = start_cluster(node_count=14)
    remote = cluster.mounts[0]
    (remote / "directory").mkdir()
    for directory in (remote, remote / "directory"):
        directory.chmod(0o777)
    (path := remote / "file").touch()
    set_access(True)
    set_access(not is_granted)
    # Only the first refresh of a mount needs the lock of its root.
    with add_mount(cluster) as (root, _), open_descriptor(root / "file", os.O_PATH) as descriptor:
        set_access(is_granted)
        result = call_as_user(USER_ID, root, lambda: link_descriptor(descriptor, link_path))
    assert result == (None if is_granted else errno.errorcode[errno.EPERM])
    assert (remote / link_path).exists() == is_granted
