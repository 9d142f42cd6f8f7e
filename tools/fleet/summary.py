"""The summary of one step, as Markdown."""

from collections import Counter
from statistics import median

from fleet.formatting import format_counts, format_list, format_quantiles, format_table
from fleet.plan import NODE_ROLES, Phase
from fleet.quantities import (compute_completion_seconds, compute_round_ms,
                              compute_texture_amplification, count_elections, list_floor_values)
from fleet.results import READ_OPERATIONS, WRITE_OPERATIONS, StepResult
from fleet.time_accounting import format_machine_table, format_request_table

MAX_WARNING_COUNT = 6


def format_phase_row(result: StepResult, phase: Phase) -> list[str]:
    def format_latency(operation: str, *keys: str) -> str:
        return " / ".join(f"{result.get_latency(phase, operation, key) / 1e3:.0f}" for key in keys)

    def format_round(name: str) -> str:
        values = [compute_round_ms(result, phase, name, fraction) for fraction in (0.5, 0.99)]
        return " / ".join(f"{value:.1f}" for value in values if value) or "-"

    return [phase.name, f"{phase.rate:,.0f}", f"{result.get_goodput(phase):,.0f}",
            format_latency("write", "p50_us", "p99_us", "p999_us"),
            format_quantiles(result.list_generator_p99s_ms(phase)),
            format_round("shards"), format_round("commit"), format_latency("create", "p50_us"),
            f"{1e3 * result.get_max_call_seconds(phase):.0f}",
            format_counts(result.count_errors(WRITE_OPERATIONS, phase)),
            format_latency("tail", "p99_us"), format_latency("start_delay", "p99_us"),
            format_counts(count_elections(result, phase))]


def format_floor_table(result: StepResult) -> list[str]:
    def format_medians(round_name: str, *keys: str) -> str:
        return " / ".join(f"{median(list_floor_values(result, round_name, key) or [0]):.1f}"
                          for key in keys)

    phase = result.get_phase("floor")
    unanswered_count = sum(record.values.get("floor", {}).get("unanswered_count", 0)
                           for record in result.records.values())
    return format_table([
        ["Offered/s", "Acknowledged/s", "Median generator's p50 / p99 / p99.9 ms",
         "Generators' p99 ms: median, 90%, last", "Shards p50 / p99 ms", "Commit p50 / p99 ms",
         "Unanswered"],
        [f"{phase.rate:,.0f}",
         f"{sum(list_floor_values(result, 'write', 'count')) / phase.get_duration():,.0f}",
         format_medians("write", "p50_ms", "p99_ms", "p999_ms"),
         format_quantiles(list_floor_values(result, "write", "p99_ms")),
         format_medians("shards", "p50_ms", "p99_ms"), format_medians("commit", "p50_ms", "p99_ms"),
         f"{unanswered_count:,}"]])


def format_completion(result: StepResult, report: str, operation: str) -> str:
    seconds = (compute_completion_seconds(result, report, operation, fraction)
               for fraction in (0.5, 0.9, 1))
    return "Half, 90% and the last finished after {:.1f}, {:.1f} and {:.1f} s".format(*seconds)


def describe_shared_reads(result: StepResult) -> list[str]:
    lines = []
    if report := result.reports.get("lookups"):
        operations = report["summary"]["lookups"]["operations"]
        lines.append("Lookups: " + "; ".join(
            f"{values['latency']['count']:,} {name} calls, p50 / p99 "
            f"{values['latency']['p50_us'] / 1e3:.1f} / "
            f"{values['latency']['p99_us'] / 1e3:.1f} ms, "
            f"failed: {format_counts(Counter(values['errors']))}"
            for name, values in operations.items()))
    if "texture" in result.reports:
        lines.append(
            f"{result.get_completion_latency('texture', 'read_all')['count']:,} of "
            f"{result.plan.get_client_count():,} clients read the texture. "
            f"{format_completion(result, 'texture', 'read_all')}. The nodes sent "
            f"{compute_texture_amplification(result):.2f} times its bytes")
    return lines


def describe_generators(result: StepResult) -> str:
    whole_load = Phase("", 0, result.plan.get_phases(result.step)[-1].end_second, 0)
    steal_rates = result.compute_rates("generator", "machine_steal_seconds", whole_load)
    entries = sorted(((record.values["failure_count"], record.values["p99_us"], name)
                      for name, record in result.records.items() if "p99_us" in record.values),
                     reverse=True)
    descriptions = [f"{name} ({failure_count:,} failed, p99 {p99_us / 1e3:.0f} ms, "
                    f"steal {steal_rates.get(name, 0):.2f} cores)"
                    for failure_count, p99_us, name in entries]
    return (f"Worst generators: {', '.join(descriptions[:2])}. "
            f"Median: {descriptions[len(entries) // 2]}")


def count_client_events(result: StepResult, name: str) -> float:
    """The library's counters are in the report, and those of mounts in the samples."""
    return float(result.reports["load"]["counters"].get(name, 0)) + sum(
        samples[-1][name] for record in result.get_records("generator").values()
        if (samples := record.get_samples(name)))


def describe_load(result: StepResult) -> list[str]:
    report = result.reports["load"]
    counter_names = ("client_segments_opened_total", "client_slow_nodes_total",
                     "client_hedged_writes_total", "group_call_retries_total")
    descriptor_count = max(result.get_maximum(role, "process_open_fds") or 0 for role in NODE_ROLES)
    lines = [
        f"{report['client_count']:,} clients on {report['generator_count']} generators. "
        f"Failed reads: {format_counts(result.count_errors(READ_OPERATIONS))}",
        describe_generators(result),
        ", ".join(f"{name} {count_client_events(result, name):,.0f}" for name in counter_names),
        f"Fullest disk: {(result.get_maximum('storage', 'storage_used_bytes') or 0) / 1e9:.2f} GB. "
        f"Most descriptors of a node: {descriptor_count:.0f}"]
    if deletes := result.count_deletes():
        lines.append(
            f"{sum(deletes.values()):,} deletes in {max(deletes) - min(deletes) + 1} s; "
            f"{result.reports['cleanup']['counters'].get('dead_handles', 0):,} writers got "
            f"file_gone. Failed deletes: {format_counts(result.count_errors(('delete',)))}. "
            + format_completion(result, "cleanup", "delete_all"))
    if count := result.reports.get("slow", {}).get("counters", {}).get(
            "unconfirmed_fault_requests"):
        lines.append(f"{count} requests to set or clear a delay were not confirmed")
    return lines + describe_shared_reads(result)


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
                  "Generators' p99 ms: median, 90%, last", "Shards p50 / p99 ms",
                  "Commit p50 / p99 ms", "Creation p50 ms", "Slowest call ms", "Failed",
                  "Tail p99 ms", "Start delay p99 ms", "Elections"]
        lines += format_table([header, *(format_phase_row(result, phase)
                                         for phase in result.plan.get_phases(result.step))])
        lines += format_machine_table(result) + format_request_table(result)
        items += describe_load(result)
    elif result.step == "floor" and result.load_start_time:
        lines += format_floor_table(result) + format_machine_table(result)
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
