"""The barriers of one step, over one TCP connection from each host to the coordinator.

Hosts send measurements. The coordinator replies only with a Release, or with an error message.
"""

import contextlib
import json
import socket
import struct
import threading
import time
import zlib
from typing import Any, BinaryIO, Callable, NamedTuple

from fleet.plan import FleetError
from fleet.results import HostRecord, StepResult

# A host that has sent nothing for this long delays no barrier.
SILENCE_TIMEOUT_SECONDS = 15
CONNECT_TIMEOUT_SECONDS = 120
MAX_MESSAGE_BYTES = 1 << 28
HEADER = struct.Struct("!I")


class Release(NamedTuple):
    """The Unix time at which a barrier opened, and the generators that had reached it."""

    time: float
    generator_names: list[str]


class StepMismatchError(FleetError):
    """The coordinator runs another step, or has another plan."""


def send_message(connection: socket.socket, **message: Any) -> None:
    payload = zlib.compress(json.dumps(message).encode(), 1)
    connection.sendall(HEADER.pack(len(payload)) + payload)


def receive_message(stream: BinaryIO) -> dict[str, Any]:
    try:
        length = min(HEADER.unpack(stream.read(HEADER.size))[0], MAX_MESSAGE_BYTES)
        return dict(json.loads(zlib.decompress(stream.read(length))))
    except (struct.error, zlib.error) as error:
        raise ConnectionError("the connection ended without a complete message") from error


def compute_step_id(step: str, plan: object) -> str:
    return f"{step} with plan {zlib.crc32(repr(plan).encode()):08x}"


class BarrierClient:
    def __init__(self, address: tuple[str, int], host_name: str, step_id: str) -> None:
        """Connect to the coordinator, which may start later. Raises StepMismatchError."""
        self._send_lock = threading.Lock()
        deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
        while True:
            try:
                self._connection = socket.create_connection(address, CONNECT_TIMEOUT_SECONDS)
                self._stream = self._connection.makefile("rb")
                self.send_message(name=host_name, step_id=step_id)
                reply = receive_message(self._stream)
                break
            except OSError as error:
                if time.monotonic() > deadline:
                    raise FleetError(f"no coordinator at {address}: {error}") from error
                time.sleep(0.3)
        if reply["step_id"] != step_id:
            raise StepMismatchError(f"the coordinator runs {reply['step_id']}, not {step_id}")
        self._connection.settimeout(None)

    def send_message(self, **message: Any) -> None:
        with self._send_lock:
            send_message(self._connection, **message)

    def wait_at_barrier(self, barrier: str, **values: Any) -> Release:
        self.send_message(barrier=barrier, values=values)
        reply = receive_message(self._stream)
        if reply["release"] is None:
            raise FleetError(f"the coordinator ended the step before the barrier {barrier!r}")
        return Release(*reply["release"])

    def close(self) -> None:
        self._stream.close()
        self._connection.close()


class BarrierServer:
    """Adds the messages of the hosts to `result`. A late host passes open barriers at once."""

    def __init__(self, address: tuple[str, int], result: StepResult) -> None:
        self._result = result
        self._step_id = compute_step_id(result.step, result.plan)
        self._host_names = {host.name for host in result.plan.hosts}
        self._listener = socket.create_server(address, backlog=len(self._host_names))
        # Guards `result.records` and the members below.
        self._condition = threading.Condition()
        self._last_message_times: dict[str, float] = {}
        self._last_connect_time = time.monotonic()
        self._arrivals: set[tuple[str, str]] = set()
        self._releases: dict[str, Release] = {}
        self._is_closed = False
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def wait_for_connections(self, required_names: list[str], expected_names: list[str],
                             timeout: float) -> None:
        """Wait for `required_names`, and for `expected_names` while hosts keep connecting."""
        def is_complete() -> bool:
            is_idle = time.monotonic() - self._last_connect_time > SILENCE_TIMEOUT_SECONDS
            names = required_names if is_idle else required_names + expected_names
            return all(name in self._result.records for name in names)

        self._wait_until(is_complete, timeout)

    def wait_for_arrivals(self, barrier: str, timeout: float) -> None:
        """Wait until every connected host has reached `barrier` or is silent."""
        def get_pending_names() -> list[str]:
            min_time = time.monotonic() - SILENCE_TIMEOUT_SECONDS
            return [name for name, message_time in self._last_message_times.items()
                    if message_time > min_time and (barrier, name) not in self._arrivals]

        self._wait_until(lambda: not get_pending_names(), timeout)
        with self._condition:
            self._result.problems += [f"{name}: not at the barrier {barrier!r} after {timeout} s"
                                      for name in get_pending_names()]

    def open_barrier(self, barrier: str, timeout: float) -> Release:
        self.wait_for_arrivals(barrier, timeout)
        with self._condition:
            self._releases[barrier] = Release(time.time(), [
                name for name in self._result.plan.get_names("generator")
                if (barrier, name) in self._arrivals])
            self._condition.notify_all()
            return self._releases[barrier]

    def get_missing_names(self, barrier: str) -> list[str]:
        with self._condition:
            return [name for name in self._host_names if (barrier, name) not in self._arrivals]

    def stop_listening(self) -> None:
        with contextlib.suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        """Fail the barriers that are not open. `result` does not change afterwards."""
        self.stop_listening()
        with self._condition:
            self._is_closed = True
            self._condition.notify_all()
        # Lets the connections' threads send their last replies before the process exits.
        self._wait_until(lambda: not self._last_message_times, 1)

    def _wait_until(self, predicate: Callable[[], bool], timeout: float) -> None:
        deadline = time.monotonic() + timeout
        with self._condition:
            while not predicate() and time.monotonic() < deadline:
                self._condition.wait(0.05)

    def _accept_connections(self) -> None:
        with self._listener, contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._serve_connection, args=self._listener.accept()[:1],
                                 daemon=True).start()

    def _serve_connection(self, connection: socket.socket) -> None:
        with connection, connection.makefile("rb") as stream, contextlib.suppress(OSError):
            hello = receive_message(stream)
            send_message(connection, step_id=self._step_id)
            name = hello["name"]
            with self._condition:
                if (hello["step_id"] != self._step_id or name not in self._host_names
                        or name in self._result.records or self._is_closed):
                    return
                self._result.records[name] = HostRecord()
                self._last_message_times[name] = self._last_connect_time = time.monotonic()
            try:
                while True:
                    message = receive_message(stream)
                    self._record_message(name, message)
                    if "barrier" in message:
                        # The host's samples keep arriving while it waits.
                        threading.Thread(target=self._send_release, daemon=True,
                                         args=(connection, message["barrier"])).start()
            finally:
                with self._condition:
                    del self._last_message_times[name]

    def _record_message(self, name: str, message: dict[str, Any]) -> None:
        with self._condition:
            if self._is_closed:
                return
            self._last_message_times[name] = time.monotonic()
            record = self._result.records[name]
            record.values.update(message.get("values", {}))
            if "sample" in message:
                record.samples.append(message["sample"])
            if "problem" in message:
                self._result.problems.append(f"{name}: {message['problem']}")
            if "barrier" in message:
                self._arrivals.add((message["barrier"], name))

    def _send_release(self, connection: socket.socket, barrier: str) -> None:
        with self._condition:
            self._condition.wait_for(lambda: barrier in self._releases or self._is_closed)
            release = self._releases.get(barrier)
        with contextlib.suppress(OSError):
            send_message(connection, release=release)
