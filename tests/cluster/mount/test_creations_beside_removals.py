"""An open with O_CREAT and O_TRUNC succeeds, whatever other jobs do to its name."""

import collections
import contextlib
import errno
import os
import random
import time
from concurrent.futures import ProcessPoolExecutor

import pytest

from mount_support import FORK_CONTEXT

JOB_COUNT, DURATION_SECONDS = 8, 10


def run_job(job_index, directory, operations):
    """Return the counts of the results of the job's opens."""
    generator, result_counts = random.Random(job_index), collections.Counter()
    path, temporary_path = directory / "frame", directory / f"temporary.{job_index}"
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        operation = generator.choice(["open", "open", *operations])
        if operation == "unlink":
            path.unlink(missing_ok=True)
        elif operation == "replace":
            temporary_path.write_bytes(b"frame")
            temporary_path.rename(path)
        else:
            try:
                descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
            except OSError as error:
                result_counts[errno.errorcode[error.errno]] += 1
                continue
            result_counts["success"] += 1
            for call in (lambda: os.write(descriptor, b"frame"), lambda: os.close(descriptor)):
                with contextlib.suppress(OSError):
                    call()
    return result_counts


@pytest.mark.parametrize("operations", ["unlink", "unlink replace"])
@pytest.mark.parametrize("is_write_once", [False, True])
def test_creation_succeeds(shared_directories, is_write_once, operations):
    os.setxattr(shared_directories[0], "quorumfs.write_once", b"%d" % is_write_once)
    with ProcessPoolExecutor(JOB_COUNT, FORK_CONTEXT) as executor:
        jobs = [executor.submit(run_job, index, shared_directories[index % 2], operations.split())
                for index in range(JOB_COUNT)]
        result_counts = sum((job.result() for job in jobs), collections.Counter())
    assert set(result_counts) == {"success"}
