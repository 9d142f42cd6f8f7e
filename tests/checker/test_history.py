"""Cell encoding, the merging of history files and the search, against brute force."""

import itertools
import math
import random

import pytest

from history_checker.cells import CORRUPT_TOKEN, decode_cells, encode_cells
from history_checker.clocks import ClockMapping, ClockSample
from history_checker.history import HistoryWriter, Operation, Result, load_history
from history_checker.linearizability import Step, find_order_violation
from history_checker.promises import check_history


def test_any_changed_byte_makes_a_cell_corrupt():
    data = encode_cells("key", [5, 0, 6], 20)
    assert decode_cells("key", data, 20) == [5, 0, 6]
    assert decode_cells("other", data, 20) == [CORRUPT_TOKEN, 0, CORRUPT_TOKEN]
    assert decode_cells("key", data[:-1], 20) == [5, 0, CORRUPT_TOKEN]
    for index in range(len(data)):
        changed = data[:index] + bytes([data[index] ^ 1]) + data[index + 1:]
        assert decode_cells("key", changed, 20)[index // 20] == CORRUPT_TOKEN


def test_clock_bounds_contain_the_reference_time():
    generator = random.Random(1)

    def get_reference_time(local_time):
        return 5000 + local_time * 1.0005

    mapping = ClockMapping([
        ClockSample(time, time + 0.004, get_reference_time(time + generator.uniform(0, 0.004)))
        for time in range(10)
    ])
    for local_time in (-30, 0.002, 4.5, 9, 100):
        lower_bound, upper_bound = mapping.get_bounds(local_time)
        assert lower_bound <= get_reference_time(local_time) <= upper_bound
        assert upper_bound - lower_bound < 0.2


def test_contradictory_clock_samples_are_refused():
    with pytest.raises(ValueError, match="contradict"):
        ClockMapping([ClockSample(0, 0.001, 10), ClockSample(1, 1.001, 20)]).get_bounds(0.5)


def write_process(path, clock_offset, round_trip, calls):
    writer = HistoryWriter(path)
    writer.write_record("process", client=0, interface="library")
    writer.write_record(
        "clock", send_time=clock_offset, receive_time=clock_offset + round_trip,
        reference_time=round_trip / 2,
    )
    for call_id, (action, start, end, value, arguments) in enumerate(calls):
        writer.write_record(
            "call", id=call_id, time=start + clock_offset, thread="main", key="path",
            action=action, arguments=arguments,
        )
        if end is not None:
            writer.write_record(
                "return", id=call_id, time=end + clock_offset, result="ok", value=value
            )
    return writer


@pytest.mark.parametrize("round_trip, is_violation", [(0.002, True), (0.2, False)])
def test_stale_read_across_machines_must_exceed_the_clock_error(tmp_path, round_trip, is_violation):
    write_process(tmp_path / "a", 7000, round_trip, [
        ("set", 0, 0.1, None, {"tokens": [1]}), ("set", 1, 1.1, None, {"tokens": [2]}),
    ])
    write_process(tmp_path / "b", -300, round_trip, [("get", 1.15, 1.2, [1], {})])
    assert bool(check_history(load_history(tmp_path.iterdir())).violations) == is_violation


@pytest.mark.parametrize("has_exited, expected", [(True, Result.HUNG), (False, Result.INTERRUPTED)])
def test_call_without_return_has_hung_unless_the_process_died(tmp_path, has_exited, expected):
    writer = write_process(tmp_path / "a", 0, 0, [("get", 0, None, None, {})])
    if has_exited:
        writer.write_record("exit")
    [operation] = load_history([tmp_path / "a"]).operations
    assert (operation.result, operation.end) == (expected, math.inf)


def create_random_step(generator):
    start, value = generator.uniform(0, 5), generator.randrange(3)
    operation = Operation("key", "step", start, start + generator.uniform(0, 3))
    if generator.random() < 0.5:
        return Step(
            operation, operation.end, lambda state: state if state == value else None,
            is_read_only=True,
        )
    is_optional = generator.random() < 0.3
    end = generator.choice([operation.end, math.inf]) if is_optional else operation.end
    return Step(operation, end, lambda state: (2 * state + value) % 3, is_optional=is_optional)


def is_valid_order(order):
    state = 0
    for index, step in enumerate(order):
        state = step.apply(state)
        if state is None or any(later.end < step.operation.start for later in order[index:]):
            return False
    return True


def test_search_agrees_with_all_permutations():
    generator = random.Random(1)
    verdicts = []
    for _ in range(400):
        steps = [create_random_step(generator) for _ in range(5)]
        choices = [[[step], []] if step.is_optional else [[step]] for step in steps]
        verdicts.append(any(
            is_valid_order(order) for subset in itertools.product(*choices)
            for order in itertools.permutations(sum(subset, []))
        ))
        assert (find_order_violation(steps, 0) is None) == verdicts[-1]
    assert 100 < sum(verdicts) < 300
