"""fs.protected_hardlinks for a source that is reached without a lookup."""

import ctypes
import errno
import os
from pathlib import Path

import pytest

from known_issue import KnownIssue, check_known_issue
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


@pytest.mark.parametrize("link_path", [
    "directory/link",
    # Any earlier refresh on that mount avoids the issue.
    pytest.param("link", marks=pytest.mark.xfail(
        raises=KnownIssue, strict=False, reason="known issue link-with-old-mode")),
])
def test_link_by_descriptor_is_refused_after_the_removal_of_an_acl(start_cluster, link_path):
    cluster = start_cluster(node_count=14)
    remote = cluster.mounts[0]
    (remote / "directory").mkdir()
    for directory in (remote, remote / "directory"):
        directory.chmod(0o777)
    (path := remote / "file").touch()
    os.setxattr(path, ACCESS_ACL, make_acl(6, other_permissions=6))
    path.chmod(0o666)
    with add_mount(cluster) as (root, _), open_descriptor(root / "file", os.O_PATH) as descriptor:
        os.removexattr(path, ACCESS_ACL)
        path.chmod(0o600)
        result = call_as_user(USER_ID, root, lambda: link_descriptor(descriptor, link_path))
    assert result in (None, errno.errorcode[errno.EPERM])
    assert (remote / link_path).exists() == (result is None)
    check_known_issue(result is not None, "a user without access has linked the file")
