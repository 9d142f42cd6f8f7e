"""The summary of one step, as Markdown."""

from collections import Counter
from statistics import fmean, median
from typing import Iterable, Sequence

from fleet.plan import NODE_ROLES, Phase
from fleet.results import READ_OPERATIONS, WRITE_OPERATIONS, StepResult

MAX_LISTED_COUNT = 8
MAX_WARNING_COUNT = 6


def format_table(rows: Sequence[Sequence[str]]) -> list[str]:
    lines = ["| " + " | ".join(row) + " |" for row in rows]
    return ["", lines[0], "|---" * len(rows[0]) + "|", *lines[1:], ""]


def format_list(items: Iterable[str]) -> str:
    texts = list(items)
    suffix = f" and {len(texts) - MAX_LISTED_COUNT} more" if len(texts) > MAX_LISTED_COUNT else ""
    return (", ".join(texts[:MAX_LISTED_COUNT]) or "none") + suffix


def format_counts(counts: Counter[str]) -> str:
    return ", ".join(f"{count:,} {name}" for name, count in counts.most_common()) or "0"


def format_percentages(result: StepResult, key: str, phase: Phase) -> str:
    """Return each role's mean and maximum rate of `key`, which counts seconds."""
    role_rates = [result.compute_rates(role, key, phase).values()
                  for role in (*NODE_ROLES, "generator")]
    return ", ".join(f"{100 * fmean(rates):.0f} ({100 * max(rates):.0f})" if rates else "-"
                     for rates in role_rates)


def format_generator_latency(result: StepResult, phase: Phase) -> str:
    values = [p99_us / 1e3 for record in result.records.values()
              if (p99_us := record.values.get("phase_p99_us", {}).get(phase.name))]
    return f"{median(values):.0f} ({max(values):.0f})" if values else "-"


def compute_metadata_load(result: StepResult, phase: Phase) -> tuple[float, float]:
    """Return the cores that all metadata processes use, and the busiest one's ratio to the mean."""
    rates = result.compute_rates("metadata", "process_cpu_seconds_total", phase).values()
    return (sum(rates), max(rates) / fmean(rates)) if any(rates) else (0, 0)


def format_phase_row(result: StepResult, phase: Phase) -> list[str]:
    def format_latency(operation: str, *keys: str) -> str:
        return " / ".join(f"{result.get_latency(phase, operation, key) / 1e3:.0f}" for key in keys)

    election_rates = result.compute_rates("metadata", "raft_leaderships_total", phase).values()
    return [phase.name, f"{phase.rate:,.0f}", f"{result.get_goodput(phase):,.0f}",
            format_latency("write", "p50_us", "p99_us", "p999_us"),
            format_generator_latency(result, phase),
            f"{1e3 * result.get_max_call_seconds(phase):.0f}",
            format_counts(result.count_errors(WRITE_OPERATIONS, phase)),
            format_latency("tail", "p99_us"), format_latency("start_delay", "p99_us"),
            *(format_percentages(result, key, phase) for key in ("busy_seconds", "steal_seconds")),
            "{:.1f}, {:.2f}".format(*compute_metadata_load(result, phase)),
            f"{sum(election_rates) * phase.get_duration():.0f}"]


def describe_generators(result: StepResult) -> str:
    whole_load = Phase("", 0, result.plan.get_phases(result.step)[-1].end_second, 0)
    steal_rates = result.compute_rates("generator", "steal_seconds", whole_load)
    entries = sorted(((record.values["failure_count"], record.values["p99_us"], name)
                      for name, record in result.records.items() if "p99_us" in record.values),
                     reverse=True)
    descriptions = [f"{name} ({failure_count:,} failed, p99 {p99_us / 1e3:.0f} ms, "
                    f"steal {100 * steal_rates.get(name, 0):.0f}%)"
                    for failure_count, p99_us, name in entries]
    return (f"Worst generators: {', '.join(descriptions[:2])}. "
            f"Median: {descriptions[len(entries) // 2]}")


def describe_load(result: StepResult) -> list[str]:
    report = result.reports["load"]
    intervals = report["intervals"]
    write_count = sum(statistics["latency"]["count"]
                      for statistics in result.get_statistics(("write",)))
    cpu_seconds = sum(interval["client_cpu_seconds"] for interval in intervals)
    memory_bytes = max(interval["client_memory_bytes"] for interval in intervals)
    counter_names = ("client_segments_opened_total", "client_slow_nodes_total",
                     "client_hedged_writes_total", "group_call_retries_total")
    descriptor_count = max(result.get_maximum(role, "process_open_fds") or 0 for role in NODE_ROLES)
    lines = [
        f"{report['client_count']:,} clients on {report['process_count']} generators: "
        f"{1e6 * cpu_seconds / max(1, write_count):.0f} us of CPU per write, "
        f"{memory_bytes / report['process_count'] / 1e6:.0f} MB per generator. "
        f"Failed reads: {format_counts(result.count_errors(READ_OPERATIONS))}",
        describe_generators(result),
        ", ".join(f"{name} {report['counters'].get(name, 0):,}" for name in counter_names),
        f"Fullest disk: {(result.get_maximum('storage', 'storage_used_bytes') or 0) / 1e9:.2f} GB. "
        f"Most descriptors of a node: {descriptor_count:.0f}"]
    if deletes := result.count_deletes():
        lines.append(
            f"{sum(deletes.values()):,} deletes in {max(deletes) - min(deletes) + 1} s; "
            f"{result.reports['cleanup']['counters'].get('dead_handles', 0):,} writers got "
            f"file_gone. Failed deletes: {format_counts(result.count_errors(('delete',)))}")
    if count := result.reports.get("slow", {}).get("counters", {}).get(
            "unconfirmed_fault_requests"):
        lines.append(f"{count} requests to set or clear a delay were not confirmed")
    return lines


def describe_hosts(result: StepResult) -> list[str]:
    lines = []
    if age := result.get_maximum("metadata", "backfill_oldest_age_seconds"):
        lines.append(f"Oldest backfill: {age:.0f} s")
    reference_time = result.load_start_time or result.begin_time
    lists = {
        "Lost": [f"{name} after second {sample['time'] - reference_time:.0f} "
                 f"(leader of {sample.get('raft_leaders', 0):.0f})"
                 for name, sample in result.get_losses().items()],
        "Nodes that are down": result.down_names,
        "Hosts that did not run the step": result.get_absent_names(),
        "Failed connections before the start": [
            f"{source} to {target}" for source, record in result.records.items()
            for target in record.values.get("unreachable_names", [])
            if target not in result.down_names]}
    return lines + [f"{label}: {format_list(items)}" for label, items in lists.items() if items]


def describe_warnings(result: StepResult) -> list[str]:
    """Return one example of each of the most frequent warnings and errors in the logs."""
    counts: Counter[str] = Counter()
    examples: dict[str, str] = {}
    for name, record in result.records.items():
        for pattern, (count, line) in record.values.get("messages", {}).items():
            if not pattern.startswith(" info "):
                counts[pattern] += count
                examples.setdefault(pattern, f"{name}: `{line[:250]}`")
    return [f"{count} log lines like {examples[pattern]}"
            for pattern, count in counts.most_common(MAX_WARNING_COUNT)]


def format_summary(result: StepResult) -> str:
    lines = [f"## {result.step}: {result.end_time - result.begin_time:.0f} s"]
    items = [f"**Failed:** {result.error}"] if result.error else []
    if "load" in result.reports:
        header = ["Phase", "Offered/s", "Acknowledged/s", "p50 / p99 / p99.9 ms",
                  "Median generator's p99 ms (max)", "Slowest call ms", "Failed", "Tail p99 ms",
                  "Start delay p99 ms", "Busy % (max): storage, metadata, generator",
                  "Steal % (max)", "Metadata cores, max / mean", "Elections"]
        lines += format_table([header, *(format_phase_row(result, phase)
                                         for phase in result.plan.get_phases(result.step))])
        items += describe_load(result)
    if report := result.reports.get("verify"):
        verification = report["verification"]
        items.append(
            f"Read back {verification['file_count']:,} files ({verification['bytes'] / 1e9:.1f} "
            f"GB), {verification['absent_file_count']:,} absent files and "
            f"{verification['refused_write_count']:,} refused writes; "
            f"{report['counters'].get('unverified_files', 0):,} files skipped")
    if count := result.count_verification_failures():
        items.append(f"**{count:,} verification failures:** " + format_list(
            failure for report in result.reports.values()
            for failure in report["verification"]["failures"]))
    items += describe_hosts(result)
    if result.problems:
        items.append(f"**Problems:** {format_list(result.problems)}")
    items += describe_warnings(result)
    return "\n".join([*lines, *(f"- {item}" for item in items), ""])
