"""The rule that an open file stays readable after its delete or replacement."""

from collections.abc import Callable, Iterator

from .history import Operation, Result

# A deleted file waits this long for the first claim of a reader.
UNCLAIMED_FILE_RETENTION_SECONDS = 5


def find_lost_open_files(
    operations: list[Operation], may_delay_claim: Callable[[int, float, float], bool]
) -> Iterator[Operation]:
    """Yields the reads that wrongly got GONE. `operations` have one key and are sorted by start.

    `may_delay_claim(client, start, end)` tells whether faults could cut `client` off in that time.
    """
    open_times: dict[str, float] = {}
    for operation in operations:
        if operation.action in ("create", "open", "get"):
            open_times[operation.thread] = operation.start
        if operation.action not in ("read", "size", "get") or operation.result != Result.GONE:
            continue
        open_time = open_times.get(operation.thread, operation.start)
        is_retained = operation.end - open_time < UNCLAIMED_FILE_RETENTION_SECONDS
        if is_retained or not may_delay_claim(operation.client, open_time, operation.end):
            yield operation
