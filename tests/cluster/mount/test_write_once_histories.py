"""Overlapping calls on a frozen file, on two mounts, have results that a serial order explains.

As on a local file system, a call by path first resolves its name and then acts on that inode.
"""

import contextlib
import errno
import functools
import itertools
import math
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from local_cluster import wait_until
from mount_support import add_mount

INITIAL_CONTENTS = {"frame": b"old;", "other": b"other;"}
NAMES = ("frame", "other", "moved", "linked")
WRITE_FLAGS = os.O_APPEND | os.O_DSYNC
JOB_KINDS = ("render", "append", "append", "truncate", "rename", "replace", "link", "unlink")


class Call(NamedTuple):
    steps: tuple
    result: str
    start_time: float
    end_time: float


class File(NamedTuple):
    contents: bytes = b""
    is_frozen: bool = False
    generation: int = 0


def apply_step(step, job, names, files, handles):
    """Change the three dictionaries of the model, and return the name of the error or "ok"."""
    inode, generation = handles.get(job, (None, None))
    is_live = inode in names.values()
    if step in ("resolve", "create"):
        if step == "create" and "frame" not in names:
            names["frame"], files[f"new{job}"] = f"new{job}", File()
            handles[job] = (names["frame"], 0)
            return "created"
        handles[job] = (names.get("frame"), None)
        return "ok" if "frame" in names else "ENOENT"
    if step in ("open", "truncate"):
        if step == "truncate" and is_live:
            files[inode] = File(generation=files[inode].generation + files[inode].is_frozen)
        elif is_live and files[inode].is_frozen:
            files[inode] = File(files[inode].contents, generation=files[inode].generation + 1)
        handles[job] = (inode, files[inode].generation)
    elif step == "write":
        if not is_live or generation != files[inode].generation:
            return "ESTALE"
        files[inode] = files[inode]._replace(contents=files[inode].contents + b"%d;" % job)
    elif step in ("see_data", "see_empty"):
        is_current = is_live and generation == files[inode].generation
        if is_current and bool(files[inode].contents) != (step == "see_data"):
            return "wrong size"
    elif step == "link":
        if not is_live:
            return "ENOENT"
        names["linked"] = inode
    else:
        source, target = {"rename": ("frame", "moved"), "replace": ("other", "frame"),
                          "unlink": ("frame", None)}[step]
        if source not in names:
            return "ENOENT"
        inode = names.pop(source)
        if target:
            names[target] = inode
    return "ok"


def has_serial_order(jobs, final_contents):
    """EIO means that a call changed nothing. After ETIMEDOUT, it may have, even after its end."""
    def get_end_time(call):
        return math.inf if call.result == "ETIMEDOUT" else call.end_time

    @functools.cache
    def search_orders(positions, state):
        pending = {job: jobs[job][index] for job, (index, _) in enumerate(positions)
                   if index < len(jobs[job])}
        if not pending:
            names, files, _ = map(dict, state)
            return final_contents == {name: files[names[name]].contents for name in names}
        for job, call in pending.items():
            if call.start_time > min(map(get_end_time, pending.values())):
                continue
            index, step_index = positions[job]

            def continue_at(position, next_state):
                return search_orders((*positions[:job], position, *positions[job + 1:]), next_state)

            if call.result in ("EIO", "ETIMEDOUT") and continue_at((index + 1, 0), state):
                return True
            if call.result == "EIO":
                continue
            model = list(map(dict, state))
            result = apply_step(call.steps[step_index], job, *model)
            next_state = tuple(frozenset(table.items()) for table in model)
            if result == "ok" and step_index + 1 < len(call.steps):
                if continue_at((index, step_index + 1), next_state):
                    return True
            elif call.result in (result.replace("created", "ok"), "ETIMEDOUT"):
                if continue_at((index + 1, 0), next_state):
                    return True
        return False

    return search_orders(((0, 0),) * len(jobs), (
        frozenset((name, name) for name in INITIAL_CONTENTS),
        frozenset((name, File(contents, True)) for name, contents in INITIAL_CONTENTS.items()),
        frozenset()))


def run_job(job, kind, directory, access_mode, delay_seconds, descriptors):
    calls, path = [], directory / "frame"

    def record_call(steps, function, *arguments):
        start_time, value, result = time.monotonic(), None, "ok"
        try:
            value = function(*arguments)
        except OSError as error:
            result = errno.errorcode[error.errno]
        calls.append(Call(steps, result, start_time, time.monotonic()))
        return value

    time.sleep(delay_seconds)
    descriptor = record_call(*{
        "render": (("create", "truncate"), os.open, path,
                   access_mode | os.O_CREAT | os.O_TRUNC | WRITE_FLAGS),
        "append": (("resolve", "open"), os.open, path, access_mode | WRITE_FLAGS),
        "truncate": (("resolve", "truncate"), os.truncate, path, 0),
        "link": (("resolve", "link"), os.link, path, directory / "linked"),
        "rename": (("rename",), os.rename, path, directory / "moved"),
        "replace": (("replace",), os.rename, directory / "other", path),
        "unlink": (("unlink",), os.unlink, path),
    }[kind])
    if descriptor is not None:
        # It stays open, so that the file does not freeze during the round.
        descriptors.append(descriptor)
        if kind == "append":
            status = record_call(("see_data",), os.fstat, descriptor)
            if not status:
                calls.pop()
            elif status.st_size == 0:
                calls[-1] = calls[-1]._replace(steps=("see_empty",))
        record_call(("write",), os.write, descriptor, b"%d;" % job)
    return calls


def prepare_round(roots, seed):
    directory = roots[0] / str(seed)
    directory.mkdir()
    for name, contents in INITIAL_CONTENTS.items():
        (directory / name).write_bytes(contents)
    wait_until(lambda: all(os.getxattr(directory / name, "quorumfs.frozen") == b"1"
                           for name in INITIAL_CONTENTS))
    return [os.open(root / str(seed) / "frame", os.O_RDONLY)
            for root in roots[:random.Random(seed).randrange(3)]]


def run_round(roots, seed):
    """Return the calls of each job."""
    generator, descriptors = random.Random(seed), []
    kinds = ["render"] * generator.randint(1, 2) + generator.sample(JOB_KINDS, 3)
    max_delay_seconds = generator.choice([0.002, 0.005, 0.02])
    with ThreadPoolExecutor(len(kinds)) as executor:
        futures = [executor.submit(run_job, job, kind, generator.choice(roots) / str(seed),
                                   generator.choice([os.O_WRONLY, os.O_RDWR]),
                                   generator.uniform(0, max_delay_seconds), descriptors)
                   for job, kind in enumerate(kinds)]
    for descriptor in descriptors:
        os.close(descriptor)
    return [future.result() for future in futures]


def check_round(roots, seed, jobs, readers, allowed_errors=()):
    for reader in readers:
        assert os.pread(reader, 99, 0) == INITIAL_CONTENTS["frame"]
        os.close(reader)
    results = {call.result for calls in jobs for call in calls}
    assert results & {"EIO", "ETIMEDOUT"} <= set(allowed_errors), f"seed={seed}: {jobs}"
    final_contents = {}
    for name in NAMES:
        with contextlib.suppress(FileNotFoundError):
            final_contents[name] = (roots[seed % 2] / str(seed) / name).read_bytes()
    assert has_serial_order(jobs, final_contents), f"seed={seed}: {final_contents}, {jobs}"


def test_checker_rejects_a_second_truncation():
    render = [Call(("create", "truncate"), "ok", 0, 9)]
    append = [Call(("resolve", "open"), "ok", 1, 2), Call(("see_empty",), "ok", 2, 3),
              Call(("write",), "ok", 3, 4)]
    assert has_serial_order([render, append], {"frame": b"1;", "other": b"other;"})
    assert not has_serial_order([render, append], {"frame": b"", "other": b"other;"})


def test_overlapping_calls_have_a_serial_order(shared_directories):
    os.setxattr(shared_directories[0], "quorumfs.write_once", b"1")
    for seed in range(150):
        readers = prepare_round(shared_directories, seed)
        check_round(shared_directories, seed, run_round(shared_directories, seed), readers)


def test_calls_have_a_serial_order_through_an_outage(start_cluster):
    worker_count, seeds = 12, range(120)
    cluster = start_cluster(node_count=14, mount_count=2)
    cluster.run_command("write-once", "on", "/")
    with add_mount(cluster, "-o", "hard") as (first_hard, _), \
            add_mount(cluster, "-o", "hard") as (second_hard, _), \
            ThreadPoolExecutor(worker_count) as executor:
        def get_roots(seed):
            return [first_hard, second_hard] if seed % 4 < 2 else cluster.mounts

        readers = list(executor.map(lambda seed: prepare_round(get_roots(seed), seed), seeds))
        start_counter, is_running = itertools.count(), threading.Event()

        def run_counted_round(seed):
            if next(start_counter) == 3 * worker_count:
                is_running.set()
            return run_round(get_roots(seed), seed)

        rounds = executor.map(run_counted_round, seeds)
        assert is_running.wait(60)
        cluster.pause_nodes(range(cluster.node_count))
        # Longer than the timeout of a metadata operation.
        time.sleep(12)
        cluster.resume_nodes(range(cluster.node_count))
        rounds = list(rounds)
        # A change settles the unknown outcomes of its mount in the partition.
        for seed, mount in itertools.product(seeds, cluster.mounts):
            wait_until(lambda: os.access(mount / str(seed), os.F_OK))
            os.utime(mount / str(seed))
        for seed, jobs in zip(seeds, rounds):
            allowed_errors = ("EIO", "ETIMEDOUT") * (get_roots(seed) is cluster.mounts)
            check_round(get_roots(seed), seed, jobs, readers[seed], allowed_errors)
