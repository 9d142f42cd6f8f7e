"""Figures that both the summaries and the targets derive from the result of a step."""

import math
import re
from collections import Counter
from statistics import fmean

from fleet.plan import TEXTURE_BYTES, Phase
from fleet.results import Sample, StepResult


def select_series(rates: Sample, name: str) -> dict[tuple[str, ...], float]:
    """Return the series of the metric `name`, by the values of their labels."""
    return {tuple(re.findall(r'="([^"]*)"', key)): rate
            for key, rate in rates.items() if key.startswith(name + "{")}


def compute_round_ms(result: StepResult, phase: Phase, name: str, fraction: float) -> float | None:
    """Return a quantile of the round "shards" or "commit", interpolated in the mounts' buckets."""
    series = select_series(result.compute_total_rates("generator", phase),
                           f"client_write_{name}_seconds_bucket")
    buckets = [(0.0, 0.0), *sorted((float(bound), rate) for (bound,), rate in series.items())]
    rank = fraction * buckets[-1][1]
    for (lower_bound, lower_rank), (bound, upper_rank) in zip(buckets, buckets[1:]):
        if upper_rank >= rank > 0:
            width = 0 if math.isinf(bound) else bound - lower_bound
            return 1e3 * (lower_bound + width * (rank - lower_rank) / (upper_rank - lower_rank))
    return None


def compute_completion_seconds(result: StepResult, report: str, operation: str,
                               fraction: float) -> float:
    """Return when `fraction` of the successful clients or generators had finished."""
    latency = result.get_completion_latency(report, operation)
    remaining_count = fraction * latency["count"]
    for bound_us, count in latency["buckets"]:
        remaining_count -= count
        if remaining_count <= 0:
            return float(bound_us / 1e6)
    return math.inf


def count_elections(result: StepResult, phase: Phase) -> Counter[str]:
    """Return the new terms by cause. Releases before 0.8.0 export no cause."""
    rates = result.compute_total_rates("metadata", phase)
    series = (select_series(rates, "raft_elections_total")
              or {("unknown",): rates["raft_leaderships_total"]})
    return +Counter({cause: round(rate * phase.get_duration())
                     for (cause,), rate in series.items()})


def compute_metadata_load(result: StepResult, phase: Phase) -> tuple[float, float]:
    """Return the cores that all metadata processes use, and the busiest one's ratio to the mean."""
    rates = result.compute_rates("metadata", "process_cpu_seconds_total", phase).values()
    return (sum(rates), max(rates) / fmean(rates)) if any(rates) else (0, 0)


def compute_texture_amplification(reads: StepResult) -> float:
    """Return the bytes that nodes read beyond their usual rate, per byte that the clients need."""
    phase = reads.get_phase("texture")
    texture_rate, usual_rate = (
        reads.compute_total_rates("storage", period)["storage_read_bytes_total"]
        for period in (phase, reads.get_phase("merging")))
    return ((texture_rate - usual_rate) * phase.get_duration()
            / (TEXTURE_BYTES * reads.plan.get_client_count()))


def list_floor_values(floor: StepResult, round_name: str, key: str) -> list[float]:
    """Return each generator's value for the round "shards" or "commit", or the whole "write"."""
    return [values[key] for record in floor.records.values()
            if key in (values := record.values.get("floor", {}).get(round_name, {}))]
