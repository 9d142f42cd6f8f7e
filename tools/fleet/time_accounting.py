"""Tables of what the machines and the nodes' event loops did in each phase."""

from collections import Counter, defaultdict
from statistics import fmean

from fleet.formatting import format_table
from fleet.plan import NODE_ROLES, Phase
from fleet.quantities import compute_metadata_load, list_floor_values, select_series
from fleet.results import Sample, StepResult

MAX_LISTED_SERIES_COUNT = 6
OWN_KEYS = ("product_user_seconds", "product_system_seconds")
LOAD_KEYS = ("load_user_seconds", "load_system_seconds")


def compute_machine_rates(result: StepResult, role: str, phase: Phase) -> list[Sample]:
    """Return the rates of each machine. The hosts of a role with one address share a machine."""
    host_rates = result.compute_host_rates(role, phase)
    machines: dict[str, Sample] = defaultdict(lambda: defaultdict(float))
    for host in result.plan.get_hosts(role):
        for key, rate in host_rates.get(host.name, {}).items():
            machine = machines[host.address]
            machine[key] = rate if key.startswith("machine_") else machine[key] + rate
    for machine in machines.values():
        machine["own"] = sum(machine[key] for key in OWN_KEYS)
        machine["load"] = sum(machine[key] for key in LOAD_KEYS)
        machine["other"] = machine["machine_busy_seconds"] - machine["own"] - machine["load"]
    return list(machines.values())


def format_machine_row(machines: list[Sample], write_rate: float) -> list[str]:
    def format_mean(key: str, scale: float = 1, digit_count: int = 2) -> str:
        return f"{scale * fmean(machine[key] for machine in machines):.{digit_count}f}"

    return [*map(format_mean, (*OWN_KEYS, "load", "other", "machine_idle_seconds")),
            f"{format_mean('machine_steal_seconds')} "
            f"({max(machine['machine_steal_seconds'] for machine in machines):.2f})",
            format_mean("product_run_queue_seconds"),
            format_mean("machine_disk_busy_seconds", 100, 0),
            " / ".join(format_mean(f"machine_{name}_bytes", 1e-6, 1)
                       for name in ("received", "sent")),
            format_mean("own", 1e6 * len(machines) / write_rate, 0) if write_rate else "-"]


def format_machine_table(result: StepResult) -> list[str]:
    rows = [["Cores per machine", "Own code", "Its system calls", "Load generator", "Other", "Idle",
             "Steal (max)", "Waiting for a core", "Disk busy %", "MB/s in / out",
             "CPU per write, us"]]
    for phase in result.plan.get_phases(result.step)[result.step == "floor":]:
        write_rate = (sum(list_floor_values(result, "write", "count")) / phase.get_duration()
                      if result.step == "floor" else result.get_goodput(phase))
        rows += [[f"{phase.name}: {role}", *format_machine_row(machines, write_rate)]
                 for role in (*NODE_ROLES, "generator")
                 if (machines := compute_machine_rates(result, role, phase))]
    return format_table(rows)


def format_largest(series: dict[tuple[str, ...], float], number_format: str) -> str:
    largest = Counter(series).most_common(MAX_LISTED_SERIES_COUNT)
    return ", ".join(f"{labels[0]} {rate:{number_format}}"
                     for labels, rate in largest if rate > 0) or "-"


def compute_stall_rates(rates: Sample) -> dict[tuple[str, ...], float]:
    """Return the iterations over 8 ms per second, by source."""
    stall_rates: dict[tuple[str, ...], float] = defaultdict(float)
    for (source, bound), rate in select_series(rates, "loop_iteration_seconds_bucket").items():
        stall_rates[source,] += rate if bound == "+Inf" else -rate
    return stall_rates


def format_request_table(result: StepResult) -> list[str]:
    rows = [["Phase", "Metadata cores, max / mean", "Metadata requests/s", "Storage requests/s",
             "Metadata loops' cores", "Their iterations over 8 ms per s", "Rewritten MB/s"]]
    for phase in result.plan.get_phases(result.step):
        storage, metadata = (result.compute_total_rates(role, phase) for role in NODE_ROLES)
        rows.append([phase.name, "{:.1f}, {:.2f}".format(*compute_metadata_load(result, phase)),
                     *(format_largest(select_series(rates, "rpc_requests_total"), ",.0f")
                       for rates in (metadata, storage)),
                     format_largest(select_series(metadata, "loop_busy_seconds_total"), ".2f"),
                     format_largest(compute_stall_rates(metadata), ".1f"),
                     f"{storage['compaction_written_bytes_total'] / 1e6:.1f}"])
    return format_table(rows)
