"""A call with AT_EMPTY_PATH and a path that is not empty is a call by path."""

import ctypes
import os

import pytest

from known_issue import KnownIssue, check_known_issue
from mount_variants import repeat_in_background
from test_calls_at_directories import AT_EMPTY_PATH, replace_file
from test_concurrent_replacements import AT_FDCWD, count_errors


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="known issue twice-replaced-file")
def test_fchownat_with_at_empty_path_succeeds_during_replacements(shared_directories):
    def change_owner():
        if ctypes.CDLL(None, use_errno=True).fchownat(
            AT_FDCWD, bytes(local / "file"), os.getuid(), os.getgid(), AT_EMPTY_PATH
        ) != 0:
            raise OSError(ctypes.get_errno(), "fchownat")

    local, remote = shared_directories
    replace_file(remote)
    with repeat_in_background(lambda: replace_file(remote), 4):
        counts = count_errors(change_owner, duration=2)
    assert set(counts) <= {"success", "ESTALE"}, counts
    check_known_issue(not counts["ESTALE"], f"{dict(counts)}")
