"""Relates each machine's monotonic clock to one reference clock, with error bounds."""

import bisect
import socket
import struct
import time
from dataclasses import dataclass
from typing import NoReturn

MAX_DRIFT_RATE = 0.001
_PROBE = struct.Struct("!dd")


@dataclass(frozen=True, order=True)
class ClockSample:
    """The reference clock read `reference_time` between the two local times."""

    send_time: float
    receive_time: float
    reference_time: float


class ClockMapping:
    """Bounds the reference time of a local time. Without samples the clocks are the same."""

    def __init__(self, samples: list[ClockSample]) -> None:
        self._samples = sorted(samples)

    def get_bounds(self, local_time: float) -> tuple[float, float]:
        if not self._samples:
            return local_time, local_time
        index = bisect.bisect(self._samples, local_time, key=lambda sample: sample.send_time)
        lower_bounds, upper_bounds = [], []
        for sample in self._samples[max(0, index - 3):index + 3]:
            distance = max(local_time - sample.send_time, sample.receive_time - local_time)
            drift = MAX_DRIFT_RATE * distance
            lower_bounds.append(sample.reference_time + local_time - sample.receive_time - drift)
            upper_bounds.append(sample.reference_time + local_time - sample.send_time + drift)
        if max(lower_bounds) > min(upper_bounds):
            raise ValueError(f"clock samples near local_time={local_time} contradict each other")
        return max(lower_bounds), min(upper_bounds)


def parse_address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


def serve_clock(address: tuple[str, int]) -> NoReturn:
    """Answers UDP probes with this machine's monotonic time."""
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(address)
        while True:
            probe, sender = server.recvfrom(_PROBE.size)
            if len(probe) == _PROBE.size:
                server.sendto(_PROBE.pack(_PROBE.unpack(probe)[0], time.monotonic()), sender)


def sample_clock(address: tuple[str, int]) -> ClockSample | None:
    """Returns None if the server at `address` does not answer within 0.2 s."""
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(0.2)
        try:
            client.connect(address)
            client.send(_PROBE.pack(time.monotonic(), 0))
            send_time, reference_time = _PROBE.unpack(client.recv(_PROBE.size))
        except OSError:
            return None
        return ClockSample(send_time, time.monotonic(), reference_time)
