"""Checks the write lease models exhaustively, and that each flawed variant is detected."""

import pytest

from spin_runner import find_violation

FENCE = "lease_fence.pml"
SETTLEMENT = "lease_settlement.pml"
TWO_WRITES = "WRITE_COUNT=2 RENEWAL_COUNT=1"


@pytest.mark.parametrize("model_name, definitions", [
    (FENCE, ""),
    (SETTLEMENT, ""),
    (SETTLEMENT, TWO_WRITES),
])
def test_protocol_has_no_counterexample(model_name, definitions, tmp_path):
    assert find_violation(model_name, definitions, tmp_path) is None


@pytest.mark.parametrize("model_name, definitions, expected_violation", [
    # Tokens and renewals.
    (FENCE, "RESPOND_BEFORE_SYNC", "is_write_durable"),
    (FENCE, "TOKEN_BEFORE_SYNC", "is_acknowledged_write_kept"),
    (FENCE, "TOKEN_WITHOUT_INCARNATION", "is_later_write_fenced"),
    (FENCE, "VOID_AT_CONFIRMATION", "is_acknowledged_write_kept"),
    (FENCE, "RENEW_WITHOUT_COMMIT", "is_acknowledged_write_kept"),
    (FENCE, "RENEW_AFTER_REVOCATION", "is_later_write_fenced"),
    (FENCE, "COUNT_UNKNOWN_TOKEN", "is_acknowledged_write_kept"),
    (SETTLEMENT, "RENEW_WITHOUT_COMMIT", "is_acknowledged_write_kept"),
    (SETTLEMENT, "START_OFFSET_PASSES_WRITE", "is_acknowledged_write_kept"),
    (SETTLEMENT, "ADD_SEGMENT_AT_SEND", "is_acknowledged_write_kept"),
    (SETTLEMENT, "REMOVE_SEGMENT_AT_CONFIRMATION", "is_acknowledged_write_kept"),
    (SETTLEMENT, "IGNORE_RENEWAL_SEQUENCE", "is_acknowledged_write_kept"),
    # The fence.
    (FENCE, "FENCE_BEFORE_REVOCATION", "is_later_write_fenced"),
    (FENCE, "LIST_BEFORE_FENCE", "is_acknowledged_write_kept"),
    (FENCE, "NEW_LEADER_SKIPS_FENCE", "is_later_write_fenced"),
    (SETTLEMENT, "FENCE_ONE_SEGMENT", "is_acknowledged_write_kept"),
    (SETTLEMENT, "EXPIRE_WITHOUT_FENCE", "is_later_write_fenced"),
    (SETTLEMENT, "DELETE_BEFORE_FENCE", "is_later_write_fenced"),
    # The recall.
    (SETTLEMENT, "APPEND_WITHOUT_RECALL", "is_offset_correct"),
    (SETTLEMENT, "RELEASE_WITHOUT_COMMIT", "is_acknowledged_write_kept"),
    (SETTLEMENT, "ACKNOWLEDGE_DURING_RELEASE", "is_acknowledged_write_kept"),
    (SETTLEMENT, "FORGET_EARLY_RECALL", "is_acknowledged_write_kept"),
    # The recovery rule.
    (FENCE, "DROP_THRESHOLD=FAULT_LIMIT", "is_later_write_fenced"),
    (FENCE, "IGNORE_INCARNATION", "is_acknowledged_write_kept"),
    (FENCE, "LOSS_KEEPS_INCARNATION", "is_acknowledged_write_kept"),
    (FENCE, "SILENCE_MEANS_ABSENCE", "is_acknowledged_write_kept"),
    (FENCE, "ACKNOWLEDGE_INCOMPLETE_WRITE", "is_write_durable"),
    # Hedged copies.
    (SETTLEMENT, "COUNT_ANY_SEGMENT", "is_acknowledged_write_kept"),
    (SETTLEMENT, "RECOVER_ONE_SEGMENT", "is_acknowledged_write_kept"),
    (SETTLEMENT, "COMMIT_EVERY_COPY", "is_write_applied_once"),
    # Fallbacks and refusals.
    (SETTLEMENT, f"{TWO_WRITES} RENEW_DURING_REVOCATION", "is_acknowledged_write_kept"),
    (SETTLEMENT, "RENEW_AFTER_SETTLEMENT", "is_acknowledged_write_kept"),
    (SETTLEMENT, f"{TWO_WRITES} KEEP_SUCCESSOR_OFFSETS", "is_acknowledged_write_kept"),
    (SETTLEMENT, "REFUSE_BEFORE_SETTLEMENT", "is_refused_write_invisible"),
    (SETTLEMENT, "SETTLE_TWICE", "is_refused_write_invisible"),
    (SETTLEMENT, "WITHOUT_FINAL_SIZE", "is_write_applied_once"),
])
def test_flawed_variant_has_counterexample(model_name, definitions, expected_violation, tmp_path):
    assert find_violation(model_name, definitions, tmp_path) == expected_violation


def test_restarts_and_one_silent_node_can_block_recovery(tmp_path):
    violation = find_violation(FENCE, "ONLY_SILENT_NODES_ARE_FAILED", tmp_path)
    assert violation == "is_recovery_decidable"
