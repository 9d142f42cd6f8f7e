"""Measurements of what this machine's disk, loopback device and processors allow."""

import ctypes
import mmap
import os
import socket
import statistics
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DISK_FILE_BYTES = 16 << 20
DISK_THREAD_COUNT = 16
SHARD_BYTES = 25_600
DATAGRAM_BYTES = 60_000


def measure_calls(function: Callable[[], object], seconds: float) -> list[float]:
    """Call `function` for `seconds`, and return the duration of each call."""
    times = [time.perf_counter()]
    while times[-1] < times[0] + seconds:
        function()
        times.append(time.perf_counter())
    return [end - begin for begin, end in zip(times, times[1:])]


def measure_median_us(function: Callable[[], object], seconds: float) -> float:
    return 1e6 * statistics.median(measure_calls(function, seconds))


def measure_disk(directory: Path, seconds: float) -> dict[str, float]:
    """Overwrite allocated blocks with O_DIRECT and O_DSYNC, as a journal does."""
    content = mmap.mmap(-1, DISK_FILE_BYTES)
    content.write(os.urandom(DISK_FILE_BYTES))
    paths = [directory / f"floor.{index}" for index in range(DISK_THREAD_COUNT)]
    descriptors = [os.open(path, os.O_CREAT | os.O_WRONLY | os.O_DIRECT | os.O_DSYNC)
                   for path in paths]

    def measure_writes(descriptor: int, length: int) -> list[float]:
        return measure_calls(lambda: os.pwrite(descriptor, memoryview(content)[:length], 0),
                             seconds)

    def measure_rate(length: int) -> float:
        with ThreadPoolExecutor(DISK_THREAD_COUNT) as executor:
            results = executor.map(measure_writes, descriptors, [length] * DISK_THREAD_COUNT)
            return sum(len(durations) / sum(durations) for durations in results)

    for path, descriptor in zip(paths, descriptors):
        path.unlink()
        os.write(descriptor, content)
    result = {"sync_us": 1e6 * statistics.median(measure_writes(descriptors[0], 4096)),
              "syncs_per_second": measure_rate(4096),
              "disk_mb_per_second": measure_rate(1 << 20) * (1 << 20) / 1e6}
    for descriptor in descriptors:
        os.close(descriptor)
    return result


def measure_loopback(seconds: float) -> dict[str, float]:
    """A datagram's cost is that of its send and receive calls, without a wake-up."""
    with socket.socket(type=socket.SOCK_DGRAM) as near, \
            socket.socket(type=socket.SOCK_DGRAM) as far:
        for endpoint in (near, far):
            endpoint.bind(("127.0.0.1", 0))
        near.connect(far.getsockname())
        far.connect(near.getsockname())
        buffer = bytearray(DATAGRAM_BYTES)
        small_us, large_us = (
            measure_median_us(lambda: (near.send(message), far.recv_into(buffer)), seconds)
            for message in (b"x", bytes(DATAGRAM_BYTES)))
        if (process_id := os.fork()) == 0:
            while message := far.recv(1):
                far.send(message)
            os._exit(0)
        round_trip_us = measure_median_us(lambda: (near.send(b"x"), near.recv(1)), seconds)
        near.send(b"")
        os.waitpid(process_id, 0)
    return {"round_trip_us": round_trip_us, "datagram_us": small_us,
            "datagram_ns_per_byte": 1e3 * (large_us - small_us) / DATAGRAM_BYTES}


def measure_processor(seconds: float) -> dict[str, float]:
    """Time the libraries that quorumfs uses, on cached data."""
    isal = ctypes.CDLL("libisal.so.2")
    shards = [ctypes.create_string_buffer(os.urandom(SHARD_BYTES)) for _ in range(14)]
    data, parity = ((ctypes.c_void_p * len(part))(*map(ctypes.addressof, part))
                    for part in (shards[:10], shards[10:]))
    tables, stripe = ctypes.create_string_buffer(32 * 40), os.urandom(10 * SHARD_BYTES)
    isal.ec_init_tables(10, 4, os.urandom(40), tables)
    coding_us = measure_median_us(
        lambda: isal.ec_encode_data(SHARD_BYTES, 10, 4, tables, data, parity), seconds)
    checksum_us = measure_median_us(lambda: isal.crc32_iscsi(stripe, len(stripe), 0), seconds)
    output = subprocess.check_output(
        "openssl speed -mr -seconds 1 -bytes 16384 -evp aes-256-gcm".split(), text=True,
        stderr=subprocess.DEVNULL)
    return {"coding_ns_per_byte": 1e3 * coding_us / len(stripe),
            "checksum_ns_per_byte": 1e3 * checksum_us / len(stripe),
            "cipher_ns_per_byte": 1e9 / float(output.rsplit(":", 1)[1])}


def measure_floors(directory: Path, seconds: float) -> dict[str, float]:
    return (measure_disk(directory, seconds) | measure_loopback(seconds / 4)
            | measure_processor(seconds / 4))
