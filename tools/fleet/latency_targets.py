"""The targets for latency: beside the floor, slow nodes, merging, reads and a cleanup."""

from statistics import median
from typing import Callable

from fleet.formatting import format_counts
from fleet.outcomes import (MissingStepError, Outcome, find_last_load, list_load_omissions,
                            list_slow_omissions)
from fleet.quantities import (compute_completion_seconds, compute_round_ms,
                              compute_texture_amplification, count_elections, list_floor_values)
from fleet.results import WRITE_OPERATIONS, StepResult

Run = list[StepResult]
# 70% of the night's writes append 600 bytes on average.
LOG_BYTES_PER_WRITE = 420


def get_median_p99_ms(result: StepResult, phase_name: str) -> float:
    """Return the median generator's p99, or 0 without any."""
    return median(result.list_generator_p99s_ms(result.get_phase(phase_name)) or [0])


def get_floor_p99_ms(run: Run) -> float:
    """Return the median generator's p99 in the best floor of the run."""
    medians = [median(values) for result in run
               if (values := list_floor_values(result, "write", "p99_ms"))]
    if not medians:
        raise MissingStepError("floor")
    return min(medians)


def check_ratio(milliseconds: float, reference_ms: float, max_ratio: float,
                omissions: list[str]) -> Outcome:
    ratio = milliseconds / max(1e-3, reference_ms)
    return Outcome(f"{ratio:.2f} times: {milliseconds:.1f} against {reference_ms:.1f} ms",
                   0 < ratio <= max_ratio, omissions)


def list_merging_omissions(reads: StepResult) -> list[str]:
    phase = reads.get_phase("merging")
    epochs = [sample["controller_epoch"] for record in reads.get_records("metadata").values()
              for sample in record.get_samples("controller_epoch")
              if sample["time"] <= reads.load_start_time + phase.begin_second]
    merged_rate = reads.compute_total_rates("storage", phase)["compaction_written_bytes_total"]
    is_merging = merged_rate >= LOG_BYTES_PER_WRITE * phase.rate / 2
    return [*([] if is_merging else ["less than half of the logs' rate was merged"]),
            *([] if max(epochs, default=0) > 1 else ["the first epoch had not ended"])]


def check_floor_ratio(run: Run, step: str, phase_name: str, max_ratio: float) -> Outcome:
    result = find_last_load(run, step)
    omissions = list_slow_omissions(result) if step == "night" else list_merging_omissions(result)
    if result.plan.interface != "mounts":
        omissions.append("the clients were no mounts")
    return check_ratio(get_median_p99_ms(result, phase_name), get_floor_p99_ms(run), max_ratio,
                       list_load_omissions(result) + omissions)


def get_p99_ms(night: StepResult, phase_name: str) -> float:
    return night.get_latency(night.get_phase(phase_name), "write", "p99_us") / 1e3


def check_slow_latency(run: Run) -> Outcome:
    night = find_last_load(run, "night")
    return check_ratio(get_p99_ms(night, "slow"), get_p99_ms(night, "healthy"), 1.15,
                       list_load_omissions(night) + list_slow_omissions(night))


def check_baseline_latency(run: Run, baseline_run: Run | None) -> Outcome:
    night = find_last_load(run, "night")
    if baseline_run is None:
        return Outcome("-", None)
    return check_ratio(get_p99_ms(night, "healthy"),
                       get_p99_ms(find_last_load(baseline_run, "night"), "healthy"), 1.5,
                       list_load_omissions(night))


def check_job_start(run: Run) -> Outcome:
    night = find_last_load(run, "night")
    p99_ms = get_p99_ms(night, "start")
    return Outcome(f"{p99_ms:.0f} ms", 0 < p99_ms <= 300, list_load_omissions(night))


def check_creation(run: Run) -> Outcome:
    night = find_last_load(run, "night")
    phase = night.get_phase("healthy")
    commit_ms = compute_round_ms(night, phase, "commit", 0.5)
    if commit_ms is None:
        return Outcome("-", None, ["no mount has reported its commits"])
    return check_ratio(night.get_latency(phase, "create", "p50_us") / 1e3, commit_ms, 2,
                       list_load_omissions(night))


def check_cleanup(run: Run) -> Outcome:
    night = find_last_load(run, "night")
    seconds = compute_completion_seconds(night, "cleanup", "delete_all", 0.9)
    return Outcome(f"{seconds:.1f} s", seconds <= 2, list_load_omissions(night))


def check_elections(run: Run) -> Outcome:
    night = find_last_load(run, "night")
    phase = night.get_phase("healthy")
    counts = count_elections(night, phase)
    rate = 60 * counts.total() / phase.get_duration()
    return Outcome(f"{rate:.0f}: {format_counts(counts)} in {phase.get_duration()} s", rate < 5,
                   list_load_omissions(night))


def check_texture_reads(run: Run) -> Outcome:
    reads = find_last_load(run, "reads")
    count = reads.get_completion_latency("texture", "read_all")["count"]
    amplification = compute_texture_amplification(reads)
    seconds = compute_completion_seconds(reads, "texture", "read_all", 0.9)
    is_complete = count >= reads.reports.get("texture", {}).get("client_count", 0)
    omissions = list_load_omissions(reads)
    if (compute_completion_seconds(reads, "texture", "read_all", 1)
            > reads.get_phase("texture").get_duration()):
        omissions.append("the reads outlasted the phase")
    return Outcome(f"{count:,} of {reads.plan.get_client_count():,}, 90% within {seconds:.1f} s; "
                   f"{amplification:.2f} times", is_complete and amplification <= 1.25, omissions)


def check_writes_beside_texture(run: Run) -> Outcome:
    reads = find_last_load(run, "reads")
    return check_ratio(get_median_p99_ms(reads, "texture"), get_median_p99_ms(reads, "merging"),
                       1.5, list_load_omissions(reads))


def check_failures_beside_reads(run: Run) -> Outcome:
    reads = find_last_load(run, "reads")
    errors = reads.count_errors(WRITE_OPERATIONS)
    return Outcome(f"Failed: {format_counts(errors)}", not errors, list_load_omissions(reads))


def list_checks(baseline_run: Run | None) -> dict[str, Callable[[Run], Outcome]]:
    return {
        "Median generator's p99 with slow nodes within 2 times of the floor":
            lambda run: check_floor_ratio(run, "night", "slow", 2),
        "The same while merging: 2.5 times":
            lambda run: check_floor_ratio(run, "reads", "merging", 2.5),
        "The same beside the lookups: 2.5 times":
            lambda run: check_floor_ratio(run, "reads", "lookups", 2.5),
        "p99 with slow nodes within 1.15 times of healthy": check_slow_latency,
        "Healthy p99 within 1.5 times of the baseline":
            lambda run: check_baseline_latency(run, baseline_run),
        "p99 of the job start within 0.3 s": check_job_start,
        "Median creation within 2 commits": check_creation,
        "90% of the generators finish their deletes within 2 s": check_cleanup,
        "Under 5 elections per minute without a fault": check_elections,
        "All clients read the texture, with at most 1.25 times its bytes": check_texture_reads,
        "Median generator's p99 beside the texture within 1.5 times": check_writes_beside_texture,
        "No failed write beside merging and reads": check_failures_beside_reads}
