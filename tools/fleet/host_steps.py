"""The part of each step that runs on nodes and generators."""

import contextlib
import shutil
import threading
import time

from fleet.barriers import BarrierClient, compute_step_id
from fleet.floor_step import run_floor
from fleet.load_steps import run_load
from fleet.local_host import BenchProcess, LocalHost, get_last_line
from fleet.plan import LOAD_STEPS, NODE_ROLES, FleetError
from fleet.probes import fetch_metrics, group_messages
from fleet.sampler import SAMPLE_INTERVAL_SECONDS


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
            client.send_message(sample=local_host.sampler.take_sample(local_host.directory))
            stopped.wait(SAMPLE_INTERVAL_SECONDS)


def pass_barriers(local_host: LocalHost, client: BarrierClient, step: str) -> None:
    is_node = local_host.host.role in NODE_ROLES
    if step == "setup":
        local_host.reset_directory()
    elif step == "floor":
        local_host.prepare_floor()
    elif not local_host.directory.exists():
        raise FleetError(f"{local_host.directory} does not exist; run the step setup first")
    local_host.sample_node()
    log_offset = len(local_host.read_log())
    release = client.wait_at_barrier(
        "begin", free_bytes=shutil.disk_usage(local_host.directory).free)
    # After that barrier, no node of an earlier setup is left for a new node to join.
    if step == "setup":
        if is_node:
            local_host.start_node()
            local_host.sample_node()
            while not fetch_metrics(local_host.host):
                time.sleep(0.2)
                if not local_host.find_node_pid():
                    raise FleetError(f"the node exited: {get_last_line(local_host.read_log())}")
        client.wait_at_barrier("ready", has_started=is_node)
    elif step == "floor":
        run_floor(local_host, client, release)
    elif step in LOAD_STEPS:
        run_load(local_host, client, step, release)
    elif step == "verify":
        verify_files(local_host, client)
    client.wait_at_barrier("finished")
    client.wait_at_barrier("end", messages=group_messages(local_host.read_log()[log_offset:]),
                           metrics=fetch_metrics(local_host.host) if is_node and step != "floor"
                           else {})


def run_host_step(local_host: LocalHost, step: str) -> None:
    coordinator = local_host.plan.get_hosts("coordinator")[0]
    client = BarrierClient((coordinator.address, coordinator.port), local_host.host.name,
                           compute_step_id(step, local_host.plan))
    stopped = threading.Event()
    local_host.sampler.clear()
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
