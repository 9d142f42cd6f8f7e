"""Rules for a whole test run.

In CI, a skipped test fails unless one of the patterns below has its reason.
Otherwise a runner without FUSE, root or namespaces would pass without running those tests.
"""

import os
import re

import pytest

pytest_plugins = ["longest_first", "repetition", "worker_isolation"]

# Properties of the hardware and the kernel's release, which .ci/run cannot install.
EXPECTED_SKIP_PATTERNS = (r"need 16 cores", r"Linux \d", r"for x86", r"no 32-bit program")
# The set-up of a test has missed the interval in which its fault must occur.
MISSED_RACE_PATTERNS = (r"replacement ended before the controller stopped",
                        r"backup finished before the deletion")


def fail_unexpected_skip(report):
    if not os.environ.get("CI") or not report.skipped or hasattr(report, "wasxfail"):
        return
    reason = report.longrepr[2]
    if not any(re.search(pattern, reason)
               for pattern in EXPECTED_SKIP_PATTERNS + MISSED_RACE_PATTERNS):
        report.outcome = "failed"
        report.longrepr = f"unexpected skip in CI. {reason}"


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    fail_unexpected_skip((yield).get_result())


@pytest.hookimpl(hookwrapper=True)
def pytest_make_collect_report():
    fail_unexpected_skip((yield).get_result())
