"""A write-once tree as the lower directory of an overlay, as containers use for shared inputs."""

import os
import subprocess

import pytest

from local_cluster import wait_until
from test_kernel_attributes import requires_root

pytestmark = requires_root


@pytest.mark.parametrize("is_write_once", [False, True])
@pytest.mark.parametrize("script, expected_output", [
    ("echo new > frame; cat frame", "new\n"),
    ("cat frame; echo new > frame; cat frame", "old\nnew\n"),
], ids=["read after overwrite", "overwrite after read"])
def test_overlay_overwrites_a_lower_file(
    shared_directories, tmp_path, is_write_once, script, expected_output
):
    lower_directory = shared_directories[0]
    os.setxattr(lower_directory, "quorumfs.write_once", b"%d" % is_write_once)
    (lower_directory / "frame").write_text("old\n")
    wait_until(
        lambda: os.getxattr(lower_directory / "frame", "quorumfs.frozen") == b"%d" % is_write_once)
    result = subprocess.run(["unshare", "--mount", "sh", "-ec", f"""
        mkdir upper work merged
        mount -t overlay overlay -o lowerdir={lower_directory},upperdir=upper,workdir=work merged
        cd merged; {script}"""], cwd=tmp_path, capture_output=True, text=True)
    assert (result.stdout, result.stderr) == (expected_output, "")
    assert (lower_directory / "frame").read_text() == "old\n"
