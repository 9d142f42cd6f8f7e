"""The part of the step "floor" that runs on nodes and generators."""

import contextlib
import json
import time

from fleet.barriers import BarrierClient, Release
from fleet.load_steps import (BENCH_EXIT_TIMEOUT_SECONDS, BENCH_SETUP_TIMEOUT_SECONDS, sleep_until,
                              wait_for_start_time)
from fleet.local_host import ChildProcess, LocalHost
from fleet.plan import Host, get_share

FOLLOWER_COUNT = 5
# The floor's load waits this long for its last answers.
DRAIN_SECONDS = 2


def list_addresses(hosts: list[Host], port_offset: int = 0) -> list[str]:
    return [f"{host.address}:{host.port + port_offset}" for host in hosts]


def list_leaders(local_host: LocalHost) -> list[Host]:
    """Each of these hosts runs a leader on its metrics port, beside its follower."""
    return local_host.plan.get_hosts("metadata")[:local_host.plan.get_partition_count()]


def start_process(local_host: LocalHost, stack: contextlib.ExitStack,
                  *arguments: object) -> ChildProcess:
    process = stack.enter_context(contextlib.closing(ChildProcess(
        local_host, f"night_floor {arguments[0]}", "product", local_host.floor_binary, *arguments)))
    process.wait_until_ready(BENCH_SETUP_TIMEOUT_SECONDS)
    return process


def start_node(local_host: LocalHost, stack: contextlib.ExitStack, port: int,
               *arguments: object) -> None:
    journal_path = local_host.directory / f"floor-{port}.journal"
    stack.callback(journal_path.unlink, missing_ok=True)
    # The default of 128 MiB suits the design's 250 writes per second and node.
    journal_mib = min(128, 1 + local_host.plan.rate_per_node)
    start_process(local_host, stack, "node", "--listen",
                  f"{local_host.host.get_listen_address()}:{port}", "--journal", journal_path,
                  "--journal-mib", journal_mib, *arguments)


def run_floor_nodes(local_host: LocalHost, client: BarrierClient) -> None:
    host, plan = local_host.host, local_host.plan
    with contextlib.ExitStack() as stack:
        start_node(local_host, stack, host.port)
        if host in list_leaders(local_host):
            hosts = plan.get_hosts("metadata")
            followers = (hosts * 2)[hosts.index(host) + 1:][:FOLLOWER_COUNT]
            start_node(local_host, stack, host.port + 1, "--followers", *list_addresses(followers))
        client.wait_at_barrier("listening")
        sleep_until(wait_for_start_time(local_host, client)
                    + plan.get_phases("floor")[-1].end_second + DRAIN_SECONDS)


def run_floor_load(local_host: LocalHost, client: BarrierClient, names: list[str]) -> None:
    plan = local_host.plan
    warmup, phase = plan.get_phases("floor")
    client_count = max(1, get_share(plan.get_client_count(), local_host.host.name, names))
    client.wait_at_barrier("listening")
    with contextlib.ExitStack() as stack:
        process = start_process(
            local_host, stack, "load", "--storage", *list_addresses(plan.get_hosts("storage")),
            "--leaders", *list_addresses(list_leaders(local_host), 1), "--clients", client_count,
            "--threads", client_count, "--rate", plan.get_rate() / len(names),
            "--warmup", warmup.get_duration(), "--duration", phase.get_duration(),
            "--wait-for-start")
        start_time = wait_for_start_time(local_host, client)
        process.set_start_time(start_time)
        output = process.wait_for_output(
            start_time + phase.end_second + BENCH_EXIT_TIMEOUT_SECONDS - time.time())
    if not output:
        raise process.make_error("printed no result")
    client.send_message(values={"floor": json.loads(output)})


def run_floor(local_host: LocalHost, client: BarrierClient, release: Release) -> None:
    if local_host.host.name in release.generator_names:
        run_floor_load(local_host, client, release.generator_names)
    elif local_host.host.role != "generator":
        run_floor_nodes(local_host, client)
