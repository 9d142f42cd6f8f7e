"""The part of each step that runs on nodes and generators."""

import contextlib
import json
import math
import shutil
import threading
import time
from pathlib import Path
from typing import Any

from fleet.barriers import BarrierClient, Release, compute_step_id
from fleet.local_host import BenchProcess, LocalHost, get_last_line
from fleet.plan import NODE_ROLES, FleetError, get_share
from fleet.probes import (SAMPLE_INTERVAL_SECONDS, fetch_metrics, find_unreachable_nodes,
                          group_messages, take_sample)

NIGHT_ROOT = "/night"
BENCH_SETUP_TIMEOUT_SECONDS = 60
# From the end of the last phase to the exit of a bench process.
BENCH_EXIT_TIMEOUT_SECONDS = 45
WRITERS_PER_CLIENT, FILES_PER_DELETER, FILES_PER_DIRECTORY = 25, 25, 250


def get_load_arguments(local_host: LocalHost, step: str, names: list[str]) -> list[object]:
    plan = local_host.plan
    phases = plan.get_phases(step)
    client_count = get_share(plan.get_client_count(), local_host.host.name, names)
    arguments: list[object] = [
        "night", "--root", NIGHT_ROOT, "--directories", plan.get_directory_count(), "--no-mkdir",
        "--clients", max(1, client_count), "--threads", local_host.thread_count,
        "--rate", plan.get_rate() / len(names), "--duration", phases[-1].end_second,
        "--read-fraction", 0.03, "--tail-fraction", 0.03]
    for phase in phases[1:]:
        arguments += ["--rate-step", phase.begin_second, phase.rate / len(names)]
    return arguments


def get_mount_arguments(local_host: LocalHost, step: str, mount_points: list[Path]) -> list[object]:
    plan = local_host.plan
    return ["night", "--root", NIGHT_ROOT, "--directories", plan.get_directory_count(),
            "--no-mkdir", "--clients", len(mount_points), "--threads", 1,
            "--rate", plan.get_rate() / plan.get_client_count() * len(mount_points),
            "--duration", plan.get_phases(step)[-1].end_second,
            *(f"--mount={mount_point}" for mount_point in mount_points)]


def get_cleanup_arguments(local_host: LocalHost, names: list[str]) -> list[object]:
    plan, name = local_host.plan, local_host.host.name
    file_count = max(1, get_share(plan.get_delete_count(), name, names))
    writer_count = max(1, get_share(plan.get_writer_count(), name, names))
    # Without a retry interval, the writers of deleted files would occupy a core of each generator.
    return ["cleanup", "--root", f"/scratch/{name}", "--clients", 1, "--threads", 1, "--rate", 0.01,
            "--duration", plan.get_night_phase("cleanup").begin_second, "--retry-interval", 0.01,
            "--files", file_count, "--directories", math.ceil(file_count / FILES_PER_DIRECTORY),
            "--deleters", math.ceil(file_count / FILES_PER_DELETER), "--writers", writer_count,
            "--writer-clients", math.ceil(writer_count / WRITERS_PER_CLIENT)]


def summarize_writes(local_host: LocalHost, step: str, report_text: str) -> dict[str, Any]:
    """Return the figures that distinguish this generator, which the merged report lacks."""
    summary = json.loads(report_text)["summary"].get("night", {})
    writes = summary.get("operations", {}).get("write", {"errors": {}, "latency": {"p99_us": 0}})
    writes["errors"].pop("file_gone", None)
    phases = local_host.merge_reports([report_text], local_host.plan.get_phases(step))["summary"]
    return {"failure_count": sum(writes["errors"].values()), "p99_us": writes["latency"]["p99_us"],
            "phase_p99_us": {name: phase["operations"]["write"]["latency"]["p99_us"]
                             for name, phase in phases.items() if "write" in phase["operations"]}}


def run_load(local_host: LocalHost, client: BarrierClient, step: str, release: Release) -> None:
    scenarios: dict[str, list[object]] = {}
    if local_host.host.name in release.generator_names:
        scenarios["load"] = get_load_arguments(local_host, step, release.generator_names)
        if step == "night":
            scenarios["cleanup"] = get_cleanup_arguments(local_host, release.generator_names)
    if local_host.host.role != "storage":
        # Also completes address resolution in the network, before the clients need it.
        names = find_unreachable_nodes(local_host.plan.get_hosts(*NODE_ROLES))
        client.send_message(values={"unreachable_names": names})
    with contextlib.ExitStack() as stack:
        if scenarios and local_host.plan.mount_count:
            scenarios["mounts"] = get_mount_arguments(local_host, step, [
                stack.enter_context(local_host.mount_file_system(index))
                for index in range(local_host.plan.mount_count)])
        processes = {}
        for name, arguments in scenarios.items():
            unique_name = f"{step}-{name}-{release.time:.0f}"
            processes[name] = stack.enter_context(contextlib.closing(BenchProcess(
                local_host, unique_name, *arguments, "--warmup", 0, "--wait-for-start",
                "--manifest", local_host.directory / f"{unique_name}.manifest", "--verify-later")))
        for name in scenarios:
            try:
                processes[name].wait_until_ready(BENCH_SETUP_TIMEOUT_SECONDS)
            except FleetError as error:
                processes.pop(name).close()
                client.send_message(problem=str(error))
        start_time = client.wait_at_barrier("ready").time + local_host.plan.get_start_delay()
        for process in processes.values():
            process.set_start_time(start_time)
        duration = local_host.plan.get_phases(step)[-1].end_second
        deadline = start_time + duration + BENCH_EXIT_TIMEOUT_SECONDS
        # Nothing is sent until all processes have exited, so they survive a lost coordinator.
        reports, problems = {}, []
        for name, process in processes.items():
            try:
                reports[name] = process.wait_for_report(deadline - time.time())
            except FleetError as error:
                problems.append(str(error))
    for problem in problems:
        client.send_message(problem=problem)
    write_summary = summarize_writes(local_host, step, reports["load"]) if "load" in reports else {}
    client.send_message(values={"reports": reports, **write_summary})


def verify_files(local_host: LocalHost, client: BarrierClient) -> None:
    # The manifest of a process that did not finish is empty.
    paths = [path for path in local_host.directory.glob("*.manifest") if path.stat().st_size]
    if not paths:
        return
    arguments = ["--clients", local_host.thread_count, "--threads", local_host.thread_count]
    process = BenchProcess(local_host, "verify", "verify", *paths, *arguments)
    with contextlib.closing(process):
        client.send_message(values={
            "reports": {"verify": process.wait_for_report(local_host.timeout)},
            "manifest_count": len(paths)})


def send_samples(local_host: LocalHost, client: BarrierClient, stopped: threading.Event) -> None:
    with contextlib.suppress(OSError):
        while not stopped.is_set():
            client.send_message(sample=take_sample(local_host.host))
            stopped.wait(SAMPLE_INTERVAL_SECONDS)


def pass_barriers(local_host: LocalHost, client: BarrierClient, step: str) -> None:
    is_node = local_host.host.role in NODE_ROLES
    if step == "setup":
        local_host.reset_directory()
    elif not local_host.directory.exists():
        raise FleetError(f"{local_host.directory} does not exist; run the step setup first")
    log_offset = len(local_host.read_log())
    release = client.wait_at_barrier(
        "begin", free_bytes=shutil.disk_usage(local_host.directory).free)
    # After that barrier, no node of an earlier setup is left for a new node to join.
    if step == "setup":
        if is_node:
            local_host.start_node()
            while not fetch_metrics(local_host.host):
                time.sleep(0.2)
                if not local_host.find_node_pid():
                    raise FleetError(f"the node exited: {get_last_line(local_host.read_log())}")
        client.wait_at_barrier("ready", has_started=is_node)
    elif step in ("night", "ramp"):
        run_load(local_host, client, step, release)
    elif step == "verify":
        verify_files(local_host, client)
    client.wait_at_barrier("finished")
    client.wait_at_barrier("end", messages=group_messages(local_host.read_log()[log_offset:]),
                           metrics=fetch_metrics(local_host.host) if is_node else {})


def run_host_step(local_host: LocalHost, step: str) -> None:
    coordinator = local_host.plan.get_hosts("coordinator")[0]
    client = BarrierClient((coordinator.address, coordinator.port), local_host.host.name,
                           compute_step_id(step, local_host.plan))
    stopped = threading.Event()
    threading.Thread(target=send_samples, args=(local_host, client, stopped), daemon=True).start()
    try:
        pass_barriers(local_host, client, step)
    except (FleetError, OSError) as error:
        with contextlib.suppress(OSError):
            client.send_message(problem=str(error))
        raise
    finally:
        stopped.set()
        client.close()
