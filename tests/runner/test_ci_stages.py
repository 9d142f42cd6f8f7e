"""The functions of .ci/stages.sh."""

import os
import re
import subprocess
from pathlib import Path

from local_cluster import wait_until
from mount_support import is_process_running

LIBRARY_PATH = Path(__file__).parents[2] / ".ci/stages.sh"


def start_stages(directory, script):
    script = f"log_directory=.; source {LIBRARY_PATH}\n{script}\nfinish_stages"
    return subprocess.Popen(["bash", "-euc", script], cwd=directory, stdout=subprocess.PIPE,
                            text=True)


def run_stages(directory, script):
    process = start_stages(directory, script)
    output = process.communicate(timeout=300)[0]
    return process.returncode, output


def test_stages_run_concurrently_and_after_those_that_they_name(tmp_path):
    os.mkfifo(tmp_path / "pipe")
    status, output = run_stages(tmp_path, """
        start_stage reader normal "" sh -c 'sleep 1; cat pipe >copy'
        start_stage writer normal "" sh -c 'echo message >pipe'
        start_stage last normal "reader writer" cat copy""")
    assert status == 0 and "==== Stage last\nmessage\n" in output


def test_failed_stage_fails_the_run_and_stops_no_other(tmp_path):
    status, output = run_stages(tmp_path, """
        start_stage first normal "" sh -c 'echo cause >&2; exit 3'
        start_stage second normal first echo done""")
    assert status == 1
    assert "==== Stage second\ndone\n==== End of the failed stage first\ncause\n" in output
    assert re.search(r"^first +\d+:\d\d +\d+:\d\d +3$", output, re.MULTILINE)


def test_idle_stage_has_the_lowest_priority_and_reports_its_failure(tmp_path):
    status, output = run_stages(tmp_path, """
        start_stage only idle "" sh -c 'chrt -p $$; cat /proc/self/autogroup; exit 1'""")
    assert status == 1 and "SCHED_IDLE" in output
    assert ("nice 19" in output) == os.path.exists("/proc/self/autogroup")


def test_stage_does_not_ignore_interrupts(tmp_path):
    assert run_stages(tmp_path, "start_stage only normal '' sh -c 'kill -INT $$'")[0] == 1


def test_terminated_run_ends_its_stages(tmp_path):
    pid_path = tmp_path / "pid"
    with start_stages(tmp_path, """
            start_stage only normal "" sh -c 'sleep 600 & echo $! >pid; wait'""") as process:
        pid = int(wait_until(lambda: pid_path.exists() and pid_path.read_text()))
        process.terminate()
    wait_until(lambda: not is_process_running(pid))
