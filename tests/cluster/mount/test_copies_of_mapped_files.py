"""Programs that fall back from sendfile(2) to read(2) only if nothing has been copied yet."""

import errno
import os
import shutil

import pytest

from known_issue import KnownIssue, check_known_issue
from test_kernel_cache_limits import get_errno
from test_page_writes import map_file, pytestmark  # noqa: F401

# More than the kernel reads ahead at a page fault.
FILE_LENGTH = 20 << 20


# Older kernels bypass the page cache, and an expiry of the watch's lease drops the first page.
@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="known issue copy-of-mapped-file")
def test_copyfile_copies_a_partly_mapped_file(shared_directories, tmp_path):
    source, target = shared_directories[0] / "file", tmp_path / "copy"
    data = os.urandom(FILE_LENGTH)
    source.write_bytes(data)
    with map_file(source) as (_, mapping):
        assert mapping[0] == data[0]
        error_number = get_errno(shutil.copyfile, source, target)
    copied_data = target.read_bytes()
    assert error_number in (0, errno.EINVAL)
    assert data.startswith(copied_data)
    check_known_issue(error_number == 0, f"EINVAL after {len(copied_data)} bytes")
    assert len(copied_data) == FILE_LENGTH
