"""Constructed histories for the rules `write_once`, `published_tree` and `unnamed_file`."""

import pytest

from history_checker.immutable_workload import FRAME_KEY, TREE_KEY, UNNAMED_KEY
from test_contention import check_operations
from test_promises import create_operation


@pytest.mark.parametrize("start, value, is_valid", [
    (3, {"cells": [1, 2]}, True),
    (3, {"cells": [3]}, True),
    (3, {"cells": [3], "later_cells": [3]}, False),
    (3, {"cells": [1, 2], "later_cells": [3, 4]}, False),
    (6, {"cells": [3, 4], "later_cells": [3, 4]}, True),
    (6, {"cells": [3, 4], "later_cells": [3, 4], "is_overwritten": True}, False),
    (6, {"cells": [1, 2]}, False),
    (6, {"cells": []}, False),
])
def test_view_has_the_last_render_and_frozen_contents_are_final(start, value, is_valid):
    assert check_operations(
        FRAME_KEY, create_operation("render", 0, 1, frame=0, tokens=[1, 2]),
        create_operation("render", 2, 5, frame=0, tokens=[3, 4]),
        create_operation("view", start, start + 1, "ok", value, frame=0),
    ) == (set() if is_valid else {"write_once"})


@pytest.mark.parametrize("start, result, value, is_valid", [
    (0, "ok", True, True), (0, "absent", None, False), (0, "gone", None, False),
    (3, "gone", None, True), (3, "ok", False, False), (6, "ok", True, False),
    (6, "absent", None, True),
])
def test_tree_is_complete_until_its_removal_and_absent_afterwards(start, result, value, is_valid):
    assert check_operations(
        TREE_KEY, create_operation("unpublish", 2, 5, tree="1"),
        create_operation("browse", start, start + 1, result, value, tree="1"),
    ) == (set() if is_valid else {"published_tree"})


def test_unnamed_file_returns_what_was_written():
    use = create_operation("use_unnamed", 0, 1, "ok", [], tokens=[1])
    assert check_operations(UNNAMED_KEY, use) == {"unnamed_file"}
