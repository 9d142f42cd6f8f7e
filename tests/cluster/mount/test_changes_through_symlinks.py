"""Changes by path of a file that another mount keeps replacing by rename."""

import collections
import errno
import os
import time

from mount_variants import repeat_in_background


def test_change_by_path_of_a_replaced_file_succeeds(shared_directories):
    def replace_file():
        temporary_path = remote / str(os.getpid())
        temporary_path.touch()
        temporary_path.rename(remote / "file")

    local, remote = shared_directories
    (local / "link").symlink_to("file")
    changes = {"chmod": lambda path: path.chmod(0o644), "utime": lambda path: os.utime(path),
               "truncate": lambda path: os.truncate(path, 1)}
    error_counts, round_count, end_time = collections.Counter(), 0, time.monotonic() + 15
    with repeat_in_background(replace_file, 3):
        while time.monotonic() < end_time:
            round_count += 1
            for call_name, change in changes.items():
                for name in ("file", "link"):
                    try:
                        change(local / name)
                    except OSError as error:
                        error_counts[call_name, name, errno.errorcode[error.errno]] += 1
    assert not error_counts, f"round_count={round_count}"
