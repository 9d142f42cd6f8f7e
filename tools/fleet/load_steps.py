"""The part of the steps "night", "reads" and "ramp" that runs on nodes and generators."""

import contextlib
import json
import math
import signal
import time
from collections import defaultdict
from pathlib import Path
from typing import Any, NamedTuple

from fleet.barriers import BarrierClient, Release
from fleet.local_host import BenchProcess, LocalHost
from fleet.plan import (ASSET_ROOT, NIGHT_ROOT, NODE_ROLES, SILENT_PHASE_NAME, TEXTURE_BYTES,
                        FleetError, Plan, get_share)
from fleet.probes import find_unreachable_nodes

BENCH_SETUP_TIMEOUT_SECONDS = 60
# From the end of the last phase to the exit of a bench process.
BENCH_EXIT_TIMEOUT_SECONDS = 45
WRITERS_PER_CLIENT, FILES_PER_DELETER, FILES_PER_DIRECTORY = 25, 25, 125
ASSETS_PER_DIRECTORY = 4
LOOKUPS_PER_WRITE = 2


class Scenario(NamedTuple):
    """One bench process. The reports with the same name are merged."""

    report_name: str
    arguments: list[object]
    mount_points: list[Path]
    begin_second: int = 0


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def get_asset_arguments(plan: Plan, name: str) -> list[object]:
    """Return the scenario "texture" or "lookups", with the arguments that determine its files."""
    if name == "texture":
        return ["shared-read", "--root", ASSET_ROOT, "--directories", 1, "--size", TEXTURE_BYTES]
    return ["lookups", "--root", ASSET_ROOT, "--directories", plan.get_directory_count(),
            "--files", ASSETS_PER_DIRECTORY * plan.get_directory_count()]


def get_night_arguments(plan: Plan, step: str, process_count: int) -> list[object]:
    phases = plan.get_phases(step)
    arguments: list[object] = [
        "night", "--root", NIGHT_ROOT, "--directories", plan.get_directory_count(), "--no-mkdir",
        "--rate", plan.get_rate() / process_count, "--duration", phases[-1].end_second,
        "--read-fraction", 0.03, "--tail-fraction", 0.03]
    for phase in phases[1:]:
        arguments += ["--rate-step", phase.begin_second, phase.rate / process_count]
    return arguments


def get_cleanup_arguments(plan: Plan, name: str, names: list[str]) -> list[object]:
    file_count = max(1, get_share(plan.get_delete_count(), name, names))
    writer_count = max(1, get_share(plan.get_writer_count(), name, names))
    # Without a retry interval, the writers of deleted files would occupy a core of each generator.
    return ["cleanup", "--root", f"/scratch/{name}", "--clients", 1, "--threads", 1, "--rate", 0.01,
            "--duration", plan.get_phase("night", "cleanup").begin_second, "--retry-interval", 0.01,
            "--files", file_count, "--directories", math.ceil(file_count / FILES_PER_DIRECTORY),
            "--deleters", math.ceil(file_count / FILES_PER_DELETER), "--writers", writer_count,
            "--writer-clients", math.ceil(writer_count / WRITERS_PER_CLIENT)]


def plan_scenarios(local_host: LocalHost, step: str, names: list[str], client_count: int,
                   mount_points: list[Path]) -> list[Scenario]:
    plan = local_host.plan
    all_clients = ["--clients", client_count, "--threads", local_host.thread_count]
    if mount_points:
        # One process per mount, as on a render machine. Its second mount reads and deletes.
        arguments = get_night_arguments(plan, step, max(plan.get_client_count(), len(names)))
        scenarios = [Scenario("load", [*arguments, "--clients", 1, "--threads", 1],
                              [mount_point, mount_points[index - 1]])
                     for index, mount_point in enumerate(mount_points)]
    else:
        arguments = get_night_arguments(plan, step, len(names))
        scenarios = [Scenario("load", arguments + all_clients, [])]
    if step == "night":
        scenarios.append(Scenario("cleanup", get_cleanup_arguments(
            plan, local_host.host.name, names), mount_points))
    if step == "reads":
        call_rate = LOOKUPS_PER_WRITE * plan.get_rate() / plan.get_client_count()
        lookup_arguments = [
            "--client-rate", call_rate, "--open-files", round(call_rate),
            "--duration", plan.get_phase(step, "lookups").get_duration()]
        for name in ("lookups", "texture"):
            own_arguments = lookup_arguments if name == "lookups" else []
            scenarios.append(Scenario(
                name, [*get_asset_arguments(plan, name), *own_arguments, *all_clients, "--no-mkdir",
                       "--no-create"], mount_points, plan.get_phase(step, name).begin_second))
    return scenarios


def summarize_writes(local_host: LocalHost, step: str, report_text: str) -> dict[str, Any]:
    """Return the figures that distinguish this generator, which the merged report lacks."""
    summary = json.loads(report_text)["summary"].get("night", {})
    writes = summary.get("operations", {}).get("write", {"errors": {}, "latency": {"p99_us": 0}})
    writes["errors"].pop("file_gone", None)
    phases = local_host.merge_reports([report_text], local_host.plan.get_phases(step))["summary"]
    return {"failure_count": sum(writes["errors"].values()), "p99_us": writes["latency"]["p99_us"],
            "phase_p99_us": {name: phase["operations"]["write"]["latency"]["p99_us"]
                             for name, phase in phases.items() if "write" in phase["operations"]}}


def report_unreachable_nodes(local_host: LocalHost, client: BarrierClient) -> None:
    """Also completes address resolution in the network, before the clients need it."""
    names = find_unreachable_nodes(local_host.plan.get_hosts(*NODE_ROLES))
    client.send_message(values={"unreachable_names": names})


def wait_for_start_time(local_host: LocalHost, client: BarrierClient) -> float:
    return client.wait_at_barrier("ready").time + local_host.plan.get_start_delay()


def run_node_part(local_host: LocalHost, client: BarrierClient, step: str) -> None:
    if local_host.host.role == "metadata":
        report_unreachable_nodes(local_host, client)
    start_time = wait_for_start_time(local_host, client)
    if step == "ramp" and local_host.host.name in local_host.plan.get_silent_names():
        phase = local_host.plan.get_phase(step, SILENT_PHASE_NAME)
        sleep_until(start_time + phase.begin_second)
        try:
            local_host.signal_node(signal.SIGSTOP)
            sleep_until(start_time + phase.end_second)
        finally:
            local_host.signal_node(signal.SIGCONT)
        client.send_message(values={"was_paused": True})


def run_scenarios(local_host: LocalHost, client: BarrierClient, step: str,
                  scenarios: list[Scenario], run_id: str) -> dict[str, list[str]]:
    """Return the texts of the reports by name. A name is absent if one of its reports is."""
    reports = defaultdict(list)
    problems: dict[str, str] = {}
    with contextlib.ExitStack() as stack:
        processes = []
        for index, scenario in enumerate(scenarios):
            name = f"{step}-{scenario.report_name}-{run_id}-{index}"
            processes.append((scenario, stack.enter_context(contextlib.closing(BenchProcess(
                local_host, name, *scenario.arguments, "--warmup", 0, "--wait-for-start",
                "--manifest", local_host.directory / f"{name}.manifest", "--verify-later",
                mount_points=scenario.mount_points)))))
        for scenario, process in list(processes):
            try:
                process.wait_until_ready(BENCH_SETUP_TIMEOUT_SECONDS)
            except FleetError as error:
                processes.remove((scenario, process))
                process.close()
                problems[scenario.report_name] = str(error)
        start_time = wait_for_start_time(local_host, client)
        for scenario, process in processes:
            process.set_start_time(start_time + scenario.begin_second)
        duration = local_host.plan.get_phases(step)[-1].end_second
        deadline = start_time + duration + BENCH_EXIT_TIMEOUT_SECONDS
        # Nothing is sent until all processes have exited, so they survive a lost coordinator.
        for scenario, process in processes:
            try:
                report_text = process.wait_for_report(deadline - time.time())
                reports[scenario.report_name].append(report_text)
            except FleetError as error:
                problems[scenario.report_name] = str(error)
    for name, problem in problems.items():
        reports.pop(name, None)
        client.send_message(problem=problem)
    return reports


def run_load(local_host: LocalHost, client: BarrierClient, step: str, release: Release) -> None:
    plan, names = local_host.plan, release.generator_names
    if local_host.host.name not in names:
        run_node_part(local_host, client, step)
        return
    client_count = max(1, get_share(plan.get_client_count(), local_host.host.name, names))
    report_unreachable_nodes(local_host, client)
    with contextlib.ExitStack() as stack:
        mount_points = [stack.enter_context(local_host.mount_file_system(index))
                        for index in range(client_count if plan.interface == "mounts" else 0)]
        scenarios = plan_scenarios(local_host, step, names, client_count, mount_points)
        texts = run_scenarios(local_host, client, step, scenarios, f"{release.time:.0f}")
    reports = {name: json.dumps(local_host.merge_reports(texts[name], [])) for name in texts}
    write_summary = summarize_writes(local_host, step, reports["load"]) if "load" in reports else {}
    client.send_message(values={"reports": reports, **write_summary})
