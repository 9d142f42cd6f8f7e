"""Compares the results of a run with the targets."""

from typing import Callable

from fleet import latency_targets
from fleet.formatting import format_counts, format_table
from fleet.outcomes import (MissingStepError, Outcome, find_last_load, list_load_omissions,
                            list_slow_omissions)
from fleet.plan import LOAD_STEPS, SILENT_PHASE_NAME, TARGET_PEAK_PERCENT, Phase
from fleet.quantities import compute_metadata_load
from fleet.results import WRITE_OPERATIONS, StepResult
from fleet.sampler import SAMPLE_INTERVAL_SECONDS

FINAL_LOSS_COUNT = 4
# Arrivals are random, and the writes to deleted files are not acknowledged.
MIN_GOODPUT_FRACTION = 0.97


def list_loss_omissions(night: StepResult) -> list[str]:
    # A node stops up to one interval after its last sample. One more interval of load must follow.
    end_time = night.load_start_time + night.get_phase("losses").end_second
    losses = {name: sample for name, sample in night.get_losses().items()
              if night.load_start_time < sample["time"] < end_time - 2 * SAMPLE_INTERVAL_SECONDS}
    conditions = {"leader": any(sample.get("raft_leaders") for sample in losses.values()),
                  "storage node": any(name in losses for name in night.plan.get_names("storage"))}
    return [f"no {kind} was lost under load" for kind, is_lost in conditions.items() if not is_lost]


def is_sustained(result: StepResult, phase: Phase) -> bool:
    return (not result.count_errors(WRITE_OPERATIONS, phase)
            and result.get_goodput(phase) >= MIN_GOODPUT_FRACTION * phase.rate)


def check_night_failures(run: list[StepResult]) -> Outcome:
    night = find_last_load(run, "night")
    phases = night.plan.get_phases("night")
    errors = night.count_errors(WRITE_OPERATIONS)
    write_count = sum(night.get_latency(phase, "write", "count") for phase in phases)
    goodput = write_count / phases[-1].end_second
    omissions = list_load_omissions(night) + list_slow_omissions(night) + list_loss_omissions(night)
    if (delete_count := sum(night.count_deletes().values())) < night.plan.get_delete_count():
        omissions.append(f"{delete_count:,} of {night.plan.get_delete_count():,} deletes")
    if goodput < MIN_GOODPUT_FRACTION * night.plan.get_rate():
        omissions.append("the rate was not reached")
    return Outcome(f"Failed: {format_counts(errors)}. Acknowledged: {write_count:,.0f}, or "
                   f"{goodput:,.0f}/s of {night.plan.get_rate():,.0f}/s", not errors, omissions)


def list_run_omissions(run: list[StepResult]) -> list[str]:
    steps = {result.step for result in run if result.load_start_time}
    return [*(f"no {step}" for step in LOAD_STEPS if step not in steps),
            *(omission for result in run if result.step in LOAD_STEPS
              for omission in list_load_omissions(result))]


def check_deadline(run: list[StepResult]) -> Outcome:
    seconds = max(result.get_max_call_seconds() for result in run)
    return Outcome(f"The slowest write call took {seconds:.3f} s", seconds <= 2,
                   list_run_omissions(run))


def check_unknown_outcomes(run: list[StepResult]) -> Outcome:
    count = sum(result.count_errors((*WRITE_OPERATIONS, "delete"))["outcome_unknown"]
                for result in run)
    return Outcome(f"{count:,}", count == 0, list_run_omissions(run))


def find_peak_phase(ramp: StepResult) -> Phase:
    return next(phase for phase in ramp.plan.get_phases("ramp")
                if phase.rate == ramp.plan.get_rate(TARGET_PEAK_PERCENT))


def check_sustained_rate(ramp: StepResult, phase: Phase) -> Outcome:
    return Outcome(
        f"{ramp.get_goodput(phase):,.0f}/s of {phase.rate:,.0f}/s for {phase.get_duration()} s. "
        f"Failed: {format_counts(ramp.count_errors(WRITE_OPERATIONS, phase))}",
        is_sustained(ramp, phase), list_load_omissions(ramp))


def check_peak(run: list[StepResult]) -> Outcome:
    ramp = find_last_load(run, "ramp")
    return check_sustained_rate(ramp, find_peak_phase(ramp))


def check_silent_peak(run: list[StepResult]) -> Outcome:
    ramp = find_last_load(run, "ramp")
    outcome = check_sustained_rate(ramp, ramp.get_phase(SILENT_PHASE_NAME))
    omissions = [f"{name} was not paused" for name in ramp.plan.get_silent_names()
                 if name not in ramp.down_names
                 and not (name in ramp.records and ramp.records[name].values.get("was_paused"))]
    return outcome._replace(omissions=outcome.omissions + omissions)


def check_recovery(run: list[StepResult]) -> Outcome:
    ramp = find_last_load(run, "ramp")
    return check_sustained_rate(ramp, ramp.plan.get_phases("ramp")[-1])


def find_highest_rate(ramp: StepResult) -> tuple[float, bool]:
    """Return the rate per node before the first step with a failed write, and if there is one."""
    rate = 0.0
    for phase in ramp.plan.get_phases("ramp")[1:]:
        if ramp.count_errors(WRITE_OPERATIONS, phase):
            return rate, True
        rate = max(rate, ramp.get_goodput(phase) / ramp.plan.get_storage_count())
    return rate, False


def check_highest_rate(run: list[StepResult], baseline_run: list[StepResult] | None) -> Outcome:
    ramp = find_last_load(run, "ramp")
    rate, has_failed = find_highest_rate(ramp)
    measurement = f"{'' if has_failed else 'At least '}{rate:.0f} writes/s"
    omissions = list_load_omissions(ramp)
    if baseline_run is None:
        return Outcome(measurement, None, omissions)
    baseline_rate, has_baseline_failed = find_highest_rate(find_last_load(baseline_run, "ramp"))
    is_met = rate > 0 and rate >= 0.85 * baseline_rate
    # A ramp without a failed write gives only a lower bound.
    is_decided = has_baseline_failed if is_met else has_failed
    return Outcome(f"{measurement}, against {baseline_rate:.0f}", is_met if is_decided else None,
                   omissions if is_decided else [*omissions, "a ramp ended below its limit"])


def check_healthy_backfill(run: list[StepResult]) -> Outcome:
    night = find_last_load(run, "night")
    end_time = min([night.end_time, *(sample["time"] for sample in night.get_losses().values())])
    age = night.get_maximum("metadata", "backfill_oldest_age_seconds", end_time)
    if age is None:
        return Outcome("-", None, ["no samples"])
    return Outcome(f"{age:.0f} s", age < 60, list_slow_omissions(night))


def check_backfill_after_losses(run: list[StepResult]) -> Outcome:
    night = find_last_load(run, "night")
    results = [result for result in run
               if result.begin_time >= night.begin_time and result.step != "verify"]
    age = max(result.get_maximum("metadata", "backfill_oldest_age_seconds") or 0
              for result in results)
    measurement, omissions = f"{age:.0f} s", list_loss_omissions(night)
    loss_time = min([night.end_time, *(sample["time"] for sample in night.get_losses().values())])
    durations = [result.end_time - loss_time for result in results
                 if result.step == "backfill" and not result.error]
    if durations:
        measurement += f"; `backfill wait` returned {durations[0]:.0f} s after the losses"
    # Nothing is sampled between the steps, so only the completion proves the limit.
    if not durations or durations[0] >= 600:
        omissions.append("no backfill step ended within 10 minutes")
    return Outcome(measurement, age < 600, omissions)


def list_verification_omissions(run: list[StepResult]) -> list[str]:
    """`run` ends with a step "verify"."""
    *earlier_results, verify = run
    loads = [result for result in run if result.step in LOAD_STEPS and result.load_start_time]
    omissions = [omission for load in loads for omission in list_load_omissions(load)]
    omissions += [f"{name} read nothing back" for load in loads for name in load.generator_names
                  if name not in verify.records
                  or not verify.records[name].values.get("manifest_count")]
    if count := verify.reports["verify"]["counters"].get("unverified_files"):
        omissions.append(f"{count:,} files were skipped")
    backfills = [result for result in earlier_results if result.step == "backfill"
                 and not result.error and all(load.end_time <= result.begin_time for load in loads)]
    if not backfills:
        return [*omissions, "no backfill after the last load"]
    loss_count = len(set(verify.down_names) - set(backfills[-1].down_names)
                     - set(verify.get_losses()))
    if loss_count < FINAL_LOSS_COUNT:
        omissions.append(f"{loss_count} of {FINAL_LOSS_COUNT} losses after the backfill")
    return omissions


def check_data(run: list[StepResult]) -> Outcome:
    failure_count = sum(result.count_verification_failures() for result in run)
    measurement = f"{failure_count:,} verification failures"
    if "verify" not in run[-1].reports:
        return Outcome(measurement, failure_count == 0, ["the last step is no read-back"])
    verification = run[-1].reports["verify"]["verification"]
    return Outcome(f"{measurement} in {verification['file_count']:,} files "
                   f"({verification['bytes'] / 1e9:.1f} GB), with {len(run[-1].down_names)} nodes "
                   "down", failure_count == 0, list_verification_omissions(run))


def check_metadata_load(run: list[StepResult], step: str) -> Outcome:
    result = find_last_load(run, step)
    phase = result.get_phase("healthy") if step == "night" else find_peak_phase(result)
    core_count, ratio = compute_metadata_load(result, phase)
    return Outcome(f"{ratio:.2f} times; {core_count:.1f} cores in all at "
                   f"{result.get_goodput(phase):,.0f} writes/s", ratio <= 1.5,
                   list_load_omissions(result) if core_count else ["no samples"])


def format_targets(run: list[StepResult], baseline_run: list[StepResult] | None) -> str:
    checks: dict[str, Callable[[list[StepResult]], Outcome]] = {
        "No failed write in any phase of the night": check_night_failures,
        **latency_targets.list_checks(baseline_run),
        "No answer after 2 s at any rate": check_deadline,
        "No `outcome_unknown` at any rate": check_unknown_outcomes,
        "Twice the night's rate sustained": check_peak,
        "The same with a silent storage rack and metadata node": check_silent_peak,
        "The night's rate is sustained again after the ramp": check_recovery,
        "Highest rate per node with no failed write: 85% of the baseline":
            lambda run: check_highest_rate(run, baseline_run),
        "Oldest backfill under 60 s while all nodes run": check_healthy_backfill,
        "Oldest backfill under 10 minutes after the losses": check_backfill_after_losses,
        "Nothing lost": check_data,
        "Metadata CPU within 1.5 times of the mean, night":
            lambda run: check_metadata_load(run, "night"),
        "Metadata CPU within 1.5 times of the mean, twice the rate":
            lambda run: check_metadata_load(run, "ramp")}
    rows = [["Target", "Measured", "Verdict"]]
    for target, check_target in checks.items():
        try:
            outcome = check_target(run)
        except MissingStepError as error:
            outcome = Outcome("-", None, [f"no {error}"])
        rows.append([target, outcome.measurement, outcome.get_verdict()])
    return "\n".join(["# Fleet run", "", run[-1].plan.format_description(), *format_table(rows)])
