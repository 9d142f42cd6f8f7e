"""The checker on a real cluster that loses two nodes during an overload."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from history_checker.overload import has_enough_cores
from known_issue import KnownIssue, check_known_issue
from local_cluster import BUILD_DIRECTORY

# The load of the host decides whether these hold. All other rules hold at any speed.
TIMING_RULES = {"availability", "deadline", "definite_result", "starvation"}
# Any other violation of `cluster` is a late or refused command, or a host that was not overloaded.
CRASH_OR_WRONG_DATA = (
    r"reports a crash|node\.\d+ (exited|differs)|fsck found|'verify'.*(corruption|not_found)"
)


@pytest.mark.skipif(not has_enough_cores(), reason="the overload scenarios need 16 cores")
@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="a failover in an overload breaks P2")
def test_history_of_a_failover_in_an_overload_has_no_violation(tmp_path):
    # The low priority keeps the overload from delaying concurrent tests.
    result = subprocess.run(
        [
            "timeout", "--foreground", "--kill-after=60", "180", "nice", "-n", "19",
            sys.executable, "-m", "history_checker", "run", tmp_path / "run",
            "--build-directory", BUILD_DIRECTORY, "--libraries", "2", "--mounts", "0",
            "--scenarios", "overload_kill_2",
        ],
        cwd=Path(__file__).parent, stdout=subprocess.PIPE, text=True,
    )
    assert "violations: " in result.stdout, f"no report; the exit status is {result.returncode}"
    for violation in result.stdout.split("VIOLATION "):
        assert not re.search(CRASH_OR_WRONG_DATA, violation, re.DOTALL), result.stdout
    violated_rules = set(re.findall(r"^VIOLATION (\w+):", result.stdout, re.MULTILINE))
    assert violated_rules <= TIMING_RULES | {"cluster"}, result.stdout
    check_known_issue(result.returncode == 0, result.stdout)
