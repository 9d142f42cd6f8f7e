"""The rule that an open file stays readable after its delete or replacement."""

from collections.abc import Callable, Iterator

from .history import Operation, Result

# A deleted file waits this long for the first claim of a reader.
UNCLAIMED_FILE_RETENTION_SECONDS = 5
# A connected client has claimed a file this long after the open.
FIRST_CLAIM_SECONDS = 2
# A claim survives an outage of its client of this length.
MAX_CLAIM_OUTAGE_SECONDS = 60


def find_lost_open_files(
    operations: list[Operation], may_delay_claim: Callable[[int, float, float], bool]
) -> Iterator[Operation]:
    """Yields the reads that wrongly got GONE. `operations` have one key and are sorted by start.

    `may_delay_claim(client, start, end)` tells whether faults could cut `client` off in that time.
    """
    opens_by_thread: dict[str, Operation] = {}
    for operation in operations:
        if operation.action in ("create", "open", "get"):
            opens_by_thread[operation.thread] = operation
        if operation.action not in ("read", "size", "get") or operation.result != Result.GONE:
            continue
        open_call = opens_by_thread.get(operation.thread, operation)
        open_seconds = operation.end - open_call.start
        fault_window_end = operation.end
        if open_seconds <= MAX_CLAIM_OUTAGE_SECONDS:
            fault_window_end = min(operation.end, open_call.end + FIRST_CLAIM_SECONDS)
        is_retained = open_seconds < UNCLAIMED_FILE_RETENTION_SECONDS
        if is_retained or not may_delay_claim(operation.client, open_call.start, fault_window_end):
            yield operation
