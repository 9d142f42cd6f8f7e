"""The stored result of a step, and the quantities that are derived from it."""

import gzip
import json
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from fleet.plan import Host, Phase, Plan

# A JSON object of `quorumfs bench`, as described in docs/benchmarks.md.
Report = dict[str, Any]
Sample = dict[str, float]
# A failed create ends its file before the first write.
WRITE_OPERATIONS = ("write", "create", "scratch_write")
READ_OPERATIONS = ("open", "read", "tail")


@dataclass
class HostRecord:
    samples: list[Sample] = field(default_factory=list)
    values: dict[str, Any] = field(default_factory=dict)

    def get_samples(self, key: str) -> list[Sample]:
        return [sample for sample in self.samples if key in sample]

    def compute_rates(self, begin_time: float, end_time: float) -> Sample:
        """Return each counter's mean increase per second, over its sampled part of the period."""
        increases: Sample = defaultdict(float)
        durations: Sample = defaultdict(float)
        for first, second in zip(self.samples, self.samples[1:]):
            overlap = min(second["time"], end_time) - max(first["time"], begin_time)
            for key in first.keys() & second.keys() if overlap > 0 else ():
                increases[key] += ((second[key] - first[key]) * overlap
                                   / (second["time"] - first["time"]))
                durations[key] += overlap
        return {key: increase / durations[key] for key, increase in increases.items()}


@dataclass
class StepResult:
    step: str
    plan: Plan
    begin_time: float = field(default_factory=time.time)
    end_time: float = 0
    # The Unix time of second 0 of the load.
    load_start_time: float = 0
    # Why the step ended early.
    error: str = ""
    problems: list[str] = field(default_factory=list)
    records: dict[str, HostRecord] = field(default_factory=dict)
    generator_names: list[str] = field(default_factory=list)
    # The merged reports: "load", "cleanup", "slow", "lookups", "texture" and "verify".
    reports: dict[str, Report] = field(default_factory=dict)
    # The nodes that did not run at the end of the step.
    down_names: list[str] = field(default_factory=list)
    # The nodes of one segment that the night wrote before its losses.
    segment_names: list[str] = field(default_factory=list)

    def get_records(self, *roles: str) -> dict[str, HostRecord]:
        return {name: self.records[name] for name in self.plan.get_names(*roles)
                if name in self.records}

    def get_absent_names(self) -> list[str]:
        return [host.name for host in self.plan.hosts
                if host.name not in self.records and host.role != "coordinator"]

    def compute_host_rates(self, role: str, phase: Phase) -> dict[str, Sample]:
        return {name: record.compute_rates(self.load_start_time + phase.begin_second,
                                           self.load_start_time + phase.end_second)
                for name, record in self.get_records(role).items()}

    def compute_rates(self, role: str, key: str, phase: Phase) -> dict[str, float]:
        return {name: rates[key] for name, rates in self.compute_host_rates(role, phase).items()
                if key in rates}

    def compute_total_rates(self, role: str, phase: Phase) -> Sample:
        """Return the sum over the role's hosts, which is 0 for a key that none has."""
        totals: Sample = defaultdict(float)
        for rates in self.compute_host_rates(role, phase).values():
            for key, rate in rates.items():
                totals[key] += rate
        return totals

    def get_phase(self, name: str) -> Phase:
        return self.plan.get_phase(self.step, name)

    def list_generator_p99s_ms(self, phase: Phase) -> list[float]:
        return [p99_us / 1e3 for record in self.records.values()
                if (p99_us := record.values.get("phase_p99_us", {}).get(phase.name))]

    def get_completion_latency(self, report: str, operation: str) -> Report:
        """Return the histogram of an operation that each client or generator performs once."""
        summaries = self.reports.get(report, {}).get("summary", {}).values()
        return next((summary["operations"][operation]["latency"] for summary in summaries
                     if operation in summary["operations"]), {"count": 0, "buckets": []})

    def get_maximum(self, role: str, key: str, end_time: float = float("inf")) -> float | None:
        return max((sample[key] for record in self.get_records(role).values()
                    for sample in record.get_samples(key) if sample["time"] <= end_time),
                   default=None)

    def get_losses(self) -> dict[str, Sample]:
        """Return the last sample of each node that stopped during this step."""
        return {name: samples[-1] for name in self.down_names if name in self.records
                if (samples := self.records[name].get_samples("process_cpu_seconds_total"))}

    def get_latency(self, phase: Phase, operation: str, key: str) -> float:
        operations = self.reports["load"]["summary"][phase.name]["operations"]
        return float(operations[operation]["latency"][key]) if operation in operations else 0

    def get_statistics(self, operations: tuple[str, ...],
                       phase: Phase | None = None) -> list[Report]:
        """Return the statistics of `operations` for each second of `phase`, or of the step."""
        seconds = slice(phase.begin_second, phase.end_second) if phase else slice(None)
        return [statistics for name in ("load", "cleanup") if name in self.reports
                for interval in self.reports[name]["intervals"][seconds]
                for operation, statistics in interval["operations"].items()
                if operation in operations]

    def count_errors(self, operations: tuple[str, ...], phase: Phase | None = None) -> Counter[str]:
        errors: Counter[str] = Counter()
        for statistics in self.get_statistics(operations, phase):
            errors.update(statistics["errors"])
        # The load deletes files that it writes. Any other file_gone is a verification failure.
        del errors["file_gone"]
        return errors

    def get_max_call_seconds(self, phase: Phase | None = None) -> float:
        return float(max((statistics[key]["max_us"] / 1e6 for key in ("latency", "error_latency")
                          for statistics in self.get_statistics(("write_call",), phase)),
                         default=0))

    def get_goodput(self, phase: Phase) -> float:
        return self.get_latency(phase, "write", "count") / phase.get_duration()

    def count_deletes(self) -> dict[int, int]:
        """Return the cleanup's acknowledged deletes for each second that has any."""
        intervals = self.reports.get("cleanup", {}).get("intervals", [])
        return {second: interval["operations"]["delete"]["latency"]["count"]
                for second, interval in enumerate(intervals) if "delete" in interval["operations"]}

    def count_missing_reports(self, name: str) -> int:
        report_count = int(self.reports.get(name, {}).get("generator_count", 0))
        return len(self.generator_names) - report_count

    def count_verification_failures(self) -> int:
        return sum(report["verification"]["failure_count"] for report in self.reports.values())


def list_result_paths(output_directory: Path) -> list[Path]:
    return sorted(output_directory.glob("[0-9][0-9][0-9]-*.json.gz"))


def save_result(result: StepResult, output_directory: Path) -> Path:
    paths = list_result_paths(output_directory)
    number = int(paths[-1].name[:3]) + 1 if paths else 1
    path = output_directory / f"{number:03}-{result.step}.json.gz"
    path.write_bytes(gzip.compress(json.dumps(result, default=vars).encode(), 3))
    return path


def load_result(path: Path) -> StepResult:
    fields = json.loads(gzip.decompress(path.read_bytes()))
    hosts = tuple(Host(*host) for host in fields["plan"]["hosts"])
    fields["plan"] = Plan(**fields["plan"] | {"hosts": hosts})
    fields["records"] = {name: HostRecord(**record) for name, record in fields["records"].items()}
    return StepResult(**fields)


def load_run(output_directory: Path) -> list[StepResult]:
    """Return the results of the last setup, the floors just before it, and the steps after it."""
    paths = list_result_paths(output_directory)
    first_index = max((index for index, path in enumerate(paths) if "-setup." in path.name),
                      default=0)
    while first_index > 0 and "-floor." in paths[first_index - 1].name:
        first_index -= 1
    return [load_result(path) for path in paths[first_index:]]
