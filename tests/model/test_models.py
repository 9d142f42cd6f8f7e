"""Checks the Promela models exhaustively with spin, and that each flawed variant is detected."""

import pytest

from spin_runner import find_violation

SETTLEMENT = "intent_settlement.pml"
ORDERING = "intent_ordering.pml"


@pytest.mark.parametrize("model_name, definitions", [
    (SETTLEMENT, "SILENT_COUNT=0"),
    (SETTLEMENT, "SILENT_COUNT=2 ONLY_READABLE_WRITES"),
    (SETTLEMENT, "SILENT_COUNT=2 ABORT_THRESHOLD=3 LOSS_LIMIT=0"),
    (ORDERING, ""),
])
def test_protocol_has_no_counterexample(model_name, definitions, tmp_path):
    assert find_violation(model_name, definitions, tmp_path) is None


@pytest.mark.parametrize("model_name, definitions, expected_violation", [
    (SETTLEMENT, "ABORT_THRESHOLD=3 LOSS_LIMIT=1", "is_acknowledged_write_kept"),
    (SETTLEMENT, "ABORT_THRESHOLD=4", "is_acknowledged_write_kept"),
    (SETTLEMENT, "WITHOUT_FENCE", "is_acknowledged_write_kept"),
    (SETTLEMENT, "COMMIT_THRESHOLD=10", "is_visible_write_durable"),
    (SETTLEMENT, "COMMIT_THRESHOLD=11", "is_visible_write_durable"),
    (SETTLEMENT, "REFUSE_WITHOUT_ABORT", "is_refused_write_invisible"),
    (ORDERING, "WITHOUT_INODE_LOCK", "is_offset_correct"),
    (ORDERING, "READ_DESPITE_INTENT", "is_acknowledged_write_read"),
    (ORDERING, "CLOSE_DESPITE_INTENT", "is_visible_write_stored"),
    (ORDERING, "HEDGE_COUNTS_FOR_INTENT", "is_visible_write_stored is_acknowledged_write_kept"),
])
def test_flawed_variant_has_counterexample(model_name, definitions, expected_violation, tmp_path):
    assert find_violation(model_name, definitions, tmp_path) in expected_violation.split()


@pytest.mark.parametrize("definitions", ["SILENT_COUNT=1", "SILENT_COUNT=3 ONLY_READABLE_WRITES"])
def test_safe_thresholds_can_leave_intent_undecidable(definitions, tmp_path):
    assert find_violation(SETTLEMENT, definitions, tmp_path) == "is_intent_decidable"
