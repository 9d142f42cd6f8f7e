"""The arithmetic of tools/profile_night.py, on synthetic samples."""

from pathlib import Path

import pytest

from night_profile.accounting import Accounting, Sample, classify_stack
from night_profile.measured_cluster import describe_phase


def make_stack(*frames):
    return "".join(f"\t    ffff {function} ({library})\n" for function, library in frames)


@pytest.mark.parametrize("frames, expected_category", [
    ([("memcpy", "[kernel.kallsyms]"), ("__sys_sendto", "[kernel.kallsyms]")], "network"),
    ([("try_to_wake_up", "[kernel.kallsyms]"), ("__sys_sendto", "[kernel.kallsyms]")],
     "scheduling"),
    ([("clear_page", "[kernel.kallsyms]"), ("epoll_wait", "libc.so.6")], "other_kernel"),
    ([("crc32_iscsi", "libisal.so.2"), ("main", "quorumfs")], "coding_and_checksums"),
    ([("malloc", "libc.so.6"), ("EVP_CipherInit", "libcrypto.so.3")], "other_user")])
def test_stack_is_classified_by_its_kernel_frames_or_innermost_frame(frames, expected_category):
    assert classify_stack(make_stack(*frames)) == expected_category


def test_shares_end_when_90_percent_of_the_machines_have_finished():
    process_ids = range(1, 11)
    accounting = Accounting(Path(), dict.fromkeys(process_ids, "client"))
    for second in range(21):
        running_seconds = 0.5 * min(second, 9)
        threads = {(process_id, thread_id): (running_seconds, 0.1 * second)
                   for process_id in process_ids for thread_id in ("1", "2")}
        accounting.samples.append(Sample(100 + second, {"steal": 0.01 * second}, threads, {1}))
    stack = make_stack(("main", "quorumfs"))
    accounting.perf_samples = [(105, 1, stack), (105, 99, stack), (115, 1, stack)]
    machines = {process_id: {"seconds": process_id} for process_id in process_ids}
    machines[10]["seconds"] = 20

    row = describe_phase(accounting, 100, machines)
    assert row["finish_seconds"] == [5, 9, 20]
    assert row["shares"]["machine"] == pytest.approx({"steal": 0.01})
    assert row["shares"]["client"]["mean"] == pytest.approx(
        {"running": 1, "run_queue": 0.2, "busiest_thread": 0.5, "on_disk": 0.1})
    assert row["shares"]["client"]["perf_samples"] == {"other_user": 1}
