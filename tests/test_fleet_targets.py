"""The verdicts of the fleet report, on synthetic results with one defect each."""

import dataclasses

import pytest

from fleet.plan import Host, Plan
from fleet.results import HostRecord, StepResult
from fleet.targets import format_targets

HOST_COUNTS = {"storage": 600, "metadata": 10, "generator": 2, "coordinator": 1}
HOSTS = tuple(Host(f"{role}{index}", role, "host.invalid", 1)
              for role, count in HOST_COUNTS.items() for index in range(count))
PLAN = Plan(HOSTS, rate_per_node=250, clients_per_node=5, peak_percent=240, phase_seconds=20,
            partition_count=None, settings=())
(FAILURES, SLOW_FLOOR, MERGING_FLOOR, LOOKUPS_FLOOR, SLOW_LATENCY, BASELINE_LATENCY, JOB_START,
 CREATION, CLEANUP, ELECTIONS, TEXTURE_READS, TEXTURE_LATENCY, READS_FAILURES, DEADLINE,
 UNKNOWN_OUTCOMES, PEAK, SILENT_PEAK, RECOVERY, HIGHEST_RATE, HEALTHY_BACKFILL, LOSS_BACKFILL, DATA,
 NIGHT_SPREAD, PEAK_SPREAD) = range(24)
LOSS_SECOND = 80
TAKEOVER_KEY = 'raft_elections_total{cause="takeover"}'


def make_operations(write_count):
    return {"operations": {
        name: {"latency": {"count": write_count, "p50_us": 19_000, "p99_us": 50_000,
                           "max_us": 90_000},
               "error_latency": {"max_us": 0}, "errors": {"file_gone": 1}}
        for name in ("write", "write_call", "create")}}


def make_report(**fields):
    return {"generator_count": 2, "counters": {},
            "verification": {"failure_count": 0, "file_count": 1, "bytes": 1}, **fields}


def make_summary(operation, latency):
    return {"phase": {"operations": {operation: {"latency": latency}}}}


def make_load(step, start_time):
    phases = PLAN.get_phases(step)
    seconds = range(phases[-1].end_second + 1)
    result = StepResult(step, PLAN, start_time, start_time + phases[-1].end_second, start_time,
                        generator_names=PLAN.get_names("generator"))
    result.reports["load"] = make_report(
        summary={phase.name: make_operations(phase.rate * phase.get_duration())
                 for phase in phases},
        intervals=[make_operations(phase.rate)
                   for phase in phases for _ in range(phase.get_duration())])
    for name in ("storage0", *PLAN.get_silent_names(), *PLAN.get_names("metadata")):
        result.records[name] = HostRecord([
            {"time": start_time + second, "process_cpu_seconds_total": second / 2,
             "backfill_oldest_age_seconds": 5, "raft_leaders": name == "metadata0",
             "controller_epoch": 2, TAKEOVER_KEY: 0,
             "compaction_written_bytes_total": 2e7 * second * name.startswith("storage"),
             "storage_read_bytes_total": 1000 * second}
            for second in seconds], {"was_paused": True})
    for name in result.generator_names:
        # The median commit takes 10 ms.
        result.records[name] = HostRecord([
            {"time": start_time + second} | {
                f'client_write_commit_seconds_bucket{{le="{bound}"}}': count * second
                for bound, count in [("0.008", 25), ("0.012", 75), ("+Inf", 100)]}
            for second in seconds], {"phase_p99_us": {phase.name: 40_000 for phase in phases}})
    return result


class Run:
    """Meets every target."""

    def __init__(self):
        self.night, self.ramp = make_load("night", 1000), make_load("ramp", 1110)
        self.floor = StepResult("floor", PLAN, 900, 920, 902, records={
            name: HostRecord(values={"floor": {"write": {"p99_ms": 20}}})
            for name in PLAN.get_names("generator")})
        self.reads = make_load("reads", 1224)
        self.texture_reads = {"count": 3000, "buckets": [[1_000_000, 3000]]}
        self.reads.reports["lookups"] = make_report()
        self.reads.reports["texture"] = make_report(
            client_count=3000, summary=make_summary("read_all", self.texture_reads))
        self.send_texture(1.1)
        self.night.down_names = ["storage0", "metadata0"]
        for name in self.night.down_names:
            del self.night.records[name].samples[LOSS_SECOND:]
        self.night.reports["slow"] = make_report()
        self.deletes = {"latency": {"count": 50_000}, "errors": {}}
        self.cleanups = {"count": 10, "buckets": [[2_000_000, 9], [9_000_000, 1]]}
        self.night.reports["cleanup"] = make_report(
            intervals=[{"operations": {"delete": self.deletes}}],
            summary=make_summary("delete_all", self.cleanups))
        self.backfill = StepResult("backfill", PLAN, 1300, 1310, down_names=self.night.down_names)
        self.verify = StepResult(
            "verify", PLAN, 1320, 1400, down_names=["metadata0", *PLAN.get_names("storage")[:5]],
            records={name: HostRecord(values={"manifest_count": 3})
                     for name in PLAN.get_names("generator")}, reports={"verify": make_report()})
        self.results = [self.floor, self.night, self.ramp, self.reads, self.backfill, self.verify]

    def send_texture(self, amplification):
        for sample in self.reads.records["storage0"].samples[51:]:
            sample["storage_read_bytes_total"] += amplification * 3000 * (16 << 20)

    def get_rows(self, baseline=None):
        lines = format_targets(self.results, baseline and baseline.results).splitlines()
        return [line.strip("| ").split(" | ") for line in lines if line.startswith("| ")][1:]

    def get_unmet_targets(self, baseline=None):
        return {index: verdict.split("**")[1]
                for index, (_, _, verdict) in enumerate(self.get_rows(baseline)) if "**" in verdict}


def get_statistics(result, second, operation):
    return result.reports["load"]["intervals"][second]["operations"][operation]


def get_latency(result, phase_name):
    return result.reports["load"]["summary"][phase_name]["operations"]["write"]["latency"]


@pytest.fixture
def run():
    return Run()


def test_design_size_has_the_design_load():
    assert PLAN.format_description().splitlines()[1] == (
        "3,000 mounts, 150,000 writes/s, 1,500 directories, 50,000 deletes under 2,000 writers.")


def test_silent_nodes_are_one_metadata_node_and_one_rack():
    assert PLAN.get_silent_names() == ["metadata9", "storage599"]
    hosts = tuple(host._replace(rack=f"rack{index // 3}") for index, host in enumerate(HOSTS))
    assert dataclasses.replace(PLAN, hosts=hosts).get_silent_names() == [
        "metadata9", "storage597", "storage598", "storage599"]


def test_ramp_holds_twice_the_rate_longer_than_its_other_steps():
    phases = dataclasses.replace(PLAN, step_percent=50, peak_percent=250).get_phases("ramp")
    assert [(phase.rate, phase.get_duration()) for phase in phases[1:]] == [
        (150_000, 8), (225_000, 8), (300_000, 20), (300_000, 10), (375_000, 8), (150_000, 10),
        (150_000, 10)]


def test_run_without_defects_meets_every_target(run):
    assert run.get_unmet_targets() == {}
    assert run.get_rows()[HIGHEST_RATE][1] == "At least 600 writes/s"
    assert run.get_rows()[PEAK_SPREAD][1] == "1.00 times; 5.0 cores in all at 300,000 writes/s"


@pytest.mark.parametrize("step, second, operation, error, expected_targets", [
    ("night", 0, "write", "overloaded", [FAILURES]),
    ("night", 89, "create", "outcome_unknown", [FAILURES, UNKNOWN_OUTCOMES]),
    ("ramp", 49, "write", "overloaded", []),
    ("ramp", 50, "write", "overloaded", [PEAK]),
    ("reads", 74, "write", "unavailable", [READS_FAILURES]),
    ("ramp", 70, "write", "overloaded", [SILENT_PEAK]),
    ("ramp", 80, "write", "outcome_unknown", [UNKNOWN_OUTCOMES]),
    ("ramp", 110, "write", "overloaded", [RECOVERY]),
])
def test_one_error_misses_its_targets(run, step, second, operation, error, expected_targets):
    get_statistics(getattr(run, step), second, operation)["errors"][error] = 1
    assert run.get_unmet_targets() == dict.fromkeys(expected_targets, "missed")


@pytest.mark.parametrize("step, phase_name, key, value, expected_target", [
    ("night", "start", "p99_us", 301_000, JOB_START),
    ("night", "slow", "p99_us", 58_000, SLOW_LATENCY),
    ("ramp", "200%", "count", 20 * 280_000, PEAK),
])
def test_phase_beyond_a_limit_misses_it(run, step, phase_name, key, value, expected_target):
    get_latency(getattr(run, step), phase_name)[key] = value
    assert run.get_unmet_targets() == {expected_target: "missed"}


@pytest.mark.parametrize("step, phase_name, p99_us, expected_targets", [
    ("night", "slow", 40_100, [SLOW_FLOOR]),
    ("reads", "merging", 50_000, []),
    ("reads", "merging", 50_100, [MERGING_FLOOR]),
    ("reads", "lookups", 50_100, [LOOKUPS_FLOOR]),
    ("reads", "texture", 60_100, [TEXTURE_LATENCY]),
])
def test_median_generator_beyond_a_limit_misses_it(run, step, phase_name, p99_us, expected_targets):
    for record in getattr(run, step).get_records("generator").values():
        record.values["phase_p99_us"][phase_name] = p99_us
    assert run.get_unmet_targets() == dict.fromkeys(expected_targets, "missed")


def add_takeovers(run, count):
    for sample in run.night.records["metadata1"].samples[20:]:
        sample[TAKEOVER_KEY] = count


@pytest.mark.parametrize("change_run, expected_targets", [
    (lambda run: run.night.reports["load"]["summary"]["healthy"]["operations"]["create"][
        "latency"].update(p50_us=20_100), [CREATION]),
    (lambda run: run.cleanups.update(buckets=[[2_000_000, 8], [2_100_000, 2]]), [CLEANUP]),
    (lambda run: add_takeovers(run, 1), []),
    (lambda run: add_takeovers(run, 2), [ELECTIONS]),
    (lambda run: run.texture_reads.update(count=2999), [TEXTURE_READS]),
    (lambda run: run.send_texture(0.16), [TEXTURE_READS]),
])
def test_defect_misses_its_target(run, change_run, expected_targets):
    change_run(run)
    assert run.get_unmet_targets() == dict.fromkeys(expected_targets, "missed")


def test_repeated_step_hides_no_late_answer_or_wrong_data(run):
    get_statistics(run.ramp, 3, "write_call")["error_latency"]["max_us"] = 2_001_000
    run.ramp.reports["load"]["verification"]["failure_count"] = 1
    run.results.insert(3, make_load("ramp", 1200))
    assert run.get_unmet_targets() == {DEADLINE: "missed", DATA: "missed"}


@pytest.mark.parametrize("second, age, expected_targets", [
    (LOSS_SECOND - 5, 60, [HEALTHY_BACKFILL]),
    (LOSS_SECOND + 5, 60, []),
    (LOSS_SECOND + 5, 600, [LOSS_BACKFILL]),
])
def test_backfill_limit_changes_at_the_losses(run, second, age, expected_targets):
    run.night.records["metadata1"].samples[second]["backfill_oldest_age_seconds"] = age
    assert run.get_unmet_targets() == dict.fromkeys(expected_targets, "missed")


def test_healthy_latency_is_compared_with_the_baseline(run):
    baseline = Run()
    get_latency(baseline.night, "healthy")["p99_us"] = 30_000
    assert run.get_unmet_targets(baseline)[BASELINE_LATENCY] == "missed"
    get_latency(run.night, "healthy")["p99_us"] = 40_000
    assert BASELINE_LATENCY not in run.get_unmet_targets(baseline)


def test_busy_metadata_node_misses_the_spread(run):
    for sample in run.night.records["metadata1"].samples:
        sample["process_cpu_seconds_total"] *= 1.7
    assert run.get_unmet_targets() == {NIGHT_SPREAD: "missed"}


@pytest.mark.parametrize("change_run, expected_targets", [
    (lambda run: run.night.records["metadata0"].samples[-1].update(raft_leaders=0),
     [FAILURES, LOSS_BACKFILL]),
    (lambda run: run.night.records["storage0"].samples[-1].update(time=1089),
     [FAILURES, LOSS_BACKFILL]),
    (lambda run: run.deletes["latency"].update(count=49_999), [FAILURES]),
    (lambda run: run.night.reports.pop("slow"),
     [FAILURES, SLOW_FLOOR, SLOW_LATENCY, HEALTHY_BACKFILL]),
    (lambda run: run.results.remove(run.floor), [SLOW_FLOOR, MERGING_FLOOR, LOOKUPS_FLOOR]),
    (lambda run: [sample.update(compaction_written_bytes_total=1e6 * sample["time"])
                  for record in run.reads.records.values() for sample in record.samples],
     [MERGING_FLOOR, LOOKUPS_FLOOR]),
    (lambda run: [sample.update(controller_epoch=1)
                  for record in run.reads.records.values() for sample in record.samples],
     [MERGING_FLOOR, LOOKUPS_FLOOR]),
    (lambda run: run.ramp.records["metadata9"].values.clear(), [SILENT_PEAK]),
    (lambda run: run.ramp.reports["load"].update(generator_count=1),
     [DEADLINE, UNKNOWN_OUTCOMES, PEAK, SILENT_PEAK, RECOVERY, HIGHEST_RATE, DATA, PEAK_SPREAD]),
    (lambda run: run.results.remove(run.ramp),
     [DEADLINE, UNKNOWN_OUTCOMES, PEAK, SILENT_PEAK, RECOVERY, HIGHEST_RATE, PEAK_SPREAD]),
    (lambda run: setattr(run.backfill, "error", "timeout"), [LOSS_BACKFILL, DATA]),
    (lambda run: run.verify.down_names.pop(), [DATA]),
    (lambda run: run.verify.reports["verify"]["counters"].update(unverified_files=1), [DATA]),
    (lambda run: run.results.append(make_load("ramp", 1500)), [DATA]),
])
def test_omission_makes_its_targets_incomplete(run, change_run, expected_targets):
    change_run(run)
    assert run.get_unmet_targets() == dict.fromkeys(expected_targets, "incomplete")


@pytest.mark.parametrize("failure_second, baseline_failure_second, expected_verdict", [
    (80, 88, "met"), (49, 88, "missed"), (49, None, "missed"), (88, None, "incomplete")])
def test_highest_rate_is_compared_with_the_baseline(run, failure_second, baseline_failure_second,
                                                    expected_verdict):
    baseline = Run()
    for ramp, second in (run.ramp, failure_second), (baseline.ramp, baseline_failure_second):
        if second:
            get_statistics(ramp, second, "write")["errors"]["overloaded"] = 1
    assert run.get_rows(baseline)[HIGHEST_RATE][2].strip("*").startswith(expected_verdict)
