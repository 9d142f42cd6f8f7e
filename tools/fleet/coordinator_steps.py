"""The part of each step that runs on the coordinator."""

import contextlib
import json
import time
from concurrent.futures import ThreadPoolExecutor

from fleet.barriers import BarrierServer
from fleet.load_steps import (BENCH_EXIT_TIMEOUT_SECONDS, BENCH_SETUP_TIMEOUT_SECONDS,
                              get_asset_arguments, sleep_until)
from fleet.local_host import TERMINATION_TIMEOUT_SECONDS, BenchProcess, LocalHost
from fleet.plan import LOAD_STEPS, NIGHT_ROOT, NODE_ROLES, FleetError
from fleet.probes import find_unreachable_nodes
from fleet.results import StepResult
from fleet.sampler import SAMPLE_INTERVAL_SECONDS

# Of a barrier without long work before it.
BARRIER_TIMEOUT_SECONDS = 60
# Placement is uneven, and nodes keep a reserve.
FREE_SPACE_FACTOR = 2
INSPECTION_TIMEOUT_SECONDS = 15
REPORTS_PER_MERGE = 32


def bootstrap_cluster(local_host: LocalHost, server: BarrierServer, result: StepResult) -> None:
    server.open_barrier("ready", BARRIER_TIMEOUT_SECONDS)
    plan, config = result.plan, local_host.get_config_arguments()
    addresses = [f"{host.address}:{host.port}" for host in plan.hosts if host.name in result.records
                 and result.records[host.name].values.get("has_started")]
    local_host.run_quorumfs("cluster", "bootstrap", *config, *addresses, "--timeout", 90,
                            "--partitions", plan.get_partition_count())
    local_host.run_quorumfs("mkdir", "/scratch", *config)
    # Creates the directories, and checks that the cluster is writable.
    local_host.run_quorumfs(
        "bench", "night", *config, "--root", NIGHT_ROOT, "--directories",
        plan.get_directory_count(), "--clients", 1, "--rate", 50, "--warmup", 0, "--duration", 1,
        "--no-metrics", "--quiet")
    for name in ("texture", "lookups"):
        local_host.run_quorumfs("bench", *get_asset_arguments(plan, name), *config, "--clients", 1,
                                *(["--duration", 1] if name == "lookups" else []), "--keep",
                                "--no-metrics", "--quiet")


def check_free_space(result: StepResult) -> None:
    required_bytes = FREE_SPACE_FACTOR * result.plan.get_bytes_per_node(result.step)
    for name, record in result.get_records("storage").items():
        if (free_bytes := record.values.get("free_bytes", required_bytes)) < required_bytes:
            raise FleetError(f"{name} has {free_bytes / 1e9:.1f} GB free, and the {result.step} "
                             f"requires {required_bytes / 1e9:.1f} GB; repeat the setup, or lower "
                             "--phase-seconds or --rate-per-node")


def find_segment_nodes(local_host: LocalHost) -> list[str]:
    """Return the nodes of a segment that holds a part of a log, which the load never deletes."""
    deadline = time.monotonic() + INSPECTION_TIMEOUT_SECONDS

    def run_query(*arguments: str) -> str:
        return local_host.run_quorumfs(*arguments, *local_host.get_config_arguments(),
                                       timeout=deadline - time.monotonic())

    for directory in reversed(run_query("ls", NIGHT_ROOT).split()):
        for name in run_query("ls", f"{NIGHT_ROOT}/{directory}").split():
            if name.endswith(".log"):
                text = run_query("inspect", f"{NIGHT_ROOT}/{directory}/{name}", "--json")
                for segment in json.loads(text)["segments"]:
                    return [location["node"] for location in segment["locations"]
                            if location["has_answered"]]
    raise FleetError(f"no log below {NIGHT_ROOT} has a segment")


def request_losses(local_host: LocalHost, result: StepResult) -> None:
    """At the beginning of the phase "losses", print the busiest leader and a storage node."""
    sleep_until(result.load_start_time + result.plan.get_phase("night", "healthy").begin_second)
    try:
        result.segment_names = find_segment_nodes(local_host)
    except FleetError as error:
        result.problems.append(f"the nodes to lose may share no segment: {error}")
        result.segment_names = list(result.get_records("storage"))
    sleep_until(result.load_start_time + result.plan.get_phase("night", "losses").begin_second)
    records, now = result.get_records("metadata"), time.time()
    leaders = sorted(records, key=lambda name: records[name].compute_rates(
        now - 2 * SAMPLE_INTERVAL_SECONDS, now).get("raft_proposals_total", 0))
    print("Cut the power now:", *leaders[-1:], *result.segment_names[:1], flush=True)


def supervise_load(local_host: LocalHost, server: BarrierServer, result: StepResult) -> None:
    def start_load() -> None:
        release = server.open_barrier(
            "ready", BENCH_SETUP_TIMEOUT_SECONDS + BARRIER_TIMEOUT_SECONDS)
        result.load_start_time = release.time + result.plan.get_start_delay()
        print(f"The step {result.step} starts at {time.ctime(result.load_start_time)}",
              flush=True)

    if result.step == "floor":
        server.open_barrier("listening", BENCH_SETUP_TIMEOUT_SECONDS)
    if result.step != "night":
        start_load()
        return
    phase = result.plan.get_phase("night", "slow")
    injector = BenchProcess(
        local_host, "slow", "night", "--slow-percent", 1, "--duration", phase.get_duration(),
        "--rate", 0.01, "--clients", 1, "--warmup", 0, "--root", "/slow", "--directories", 1,
        "--slow-min-ms", 3, "--wait-for-start")
    with contextlib.closing(injector):
        injector.wait_until_ready(BENCH_SETUP_TIMEOUT_SECONDS)
        start_load()
        injector.set_start_time(result.load_start_time + phase.begin_second)
        timeout = 0
        try:
            request_losses(local_host, result)
            timeout = BENCH_EXIT_TIMEOUT_SECONDS
        finally:
            # A killed injector would leave its delays in place.
            try:
                result.reports["slow"] = json.loads(injector.wait_for_report(timeout))
            except FleetError as error:
                result.problems.append(str(error))


def pass_barriers(local_host: LocalHost, server: BarrierServer, result: StepResult) -> None:
    plan, step = result.plan, result.step
    absent_path = local_host.directory / "absent_hosts.json"
    if step == "setup":
        local_host.reset_directory()
    elif step == "floor":
        local_host.prepare_floor()
    needs_all_hosts = step in ("setup", "floor")
    if needs_all_hosts:
        absent_path.write_text("[]")
    # A host that did not finish the previous step is not awaited, unless it has files to verify.
    absent_names = set(json.loads(absent_path.read_text()))
    if step == "verify":
        absent_names -= set(plan.get_names("generator"))
    names = [name for name in plan.get_names("generator", *NODE_ROLES) if name not in absent_names]
    generator_names = [name for name in plan.get_names("generator") if name not in absent_names]
    server.wait_for_connections(names if needs_all_hosts else generator_names, names,
                                local_host.arrival_timeout)
    server.wait_for_arrivals("begin", BARRIER_TIMEOUT_SECONDS)
    if step in LOAD_STEPS:
        check_free_space(result)
    result.generator_names = server.open_barrier("begin", 0).generator_names

    duration = 0
    if step == "setup":
        bootstrap_cluster(local_host, server, result)
    elif step == "backfill":
        local_host.run_quorumfs("backfill", "wait", *local_host.get_config_arguments(),
                                "--timeout", local_host.timeout,
                                timeout=local_host.timeout + BARRIER_TIMEOUT_SECONDS)
    elif not result.generator_names:
        raise FleetError("no generator has connected")
    elif step == "verify":
        duration = local_host.timeout
    else:
        supervise_load(local_host, server, result)
        sleep_until(result.load_start_time + plan.get_phases(step)[-1].end_second)
        duration = BENCH_EXIT_TIMEOUT_SECONDS
    server.open_barrier(
        "finished", duration + TERMINATION_TIMEOUT_SECONDS + BARRIER_TIMEOUT_SECONDS)
    # A host that passes the last barrier connects for the next step at once.
    server.stop_listening()
    server.open_barrier("end", BARRIER_TIMEOUT_SECONDS)
    absent_path.write_text(json.dumps(server.get_missing_names("end")))


def merge_reports(local_host: LocalHost, result: StepResult) -> None:
    """Replace the generators' reports with the merged ones, without the buckets of each second."""
    reports = [record.values.pop("reports", {}) for record in result.records.values()]

    def merge_group(texts: list[str]) -> str:
        return json.dumps(local_host.merge_reports(texts, []))

    for name in sorted({name for host_reports in reports for name in host_reports}):
        phases = result.plan.get_phases(result.step) if name == "load" else []
        texts = [host_reports[name] for host_reports in reports if name in host_reports]
        report_count = len(texts)
        if report_count > REPORTS_PER_MERGE:
            with ThreadPoolExecutor() as executor:
                texts = list(executor.map(merge_group, (
                    texts[index:index + REPORTS_PER_MERGE]
                    for index in range(0, report_count, REPORTS_PER_MERGE))))
        result.reports[name] = local_host.merge_reports(texts, phases) | {
            "generator_count": report_count}
        for interval in result.reports[name]["intervals"]:
            for statistics in interval["operations"].values():
                del statistics["latency"]["buckets"], statistics["error_latency"]["buckets"]


def run_coordinator_step(local_host: LocalHost, step: str) -> StepResult:
    """Run `step`. After an error or a signal, the result has what was measured until then."""
    host, result = local_host.host, StepResult(step, local_host.plan)
    try:
        address = host.get_listen_address(), host.port
        with contextlib.closing(BarrierServer(address, result)) as server:
            pass_barriers(local_host, server, result)
        merge_reports(local_host, result)
    except (FleetError, OSError, KeyboardInterrupt) as error:
        result.error = str(error) or "interrupted by a signal"
    result.down_names = [] if step == "floor" else find_unreachable_nodes([
        node for node in result.plan.get_hosts(*NODE_ROLES)
        if node.name not in result.records or not result.records[node.name].values.get("metrics")])
    result.end_time = time.time()
    return result
