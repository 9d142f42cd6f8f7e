# A store that refilled a punched record was lost

Found by a model that tested the fixes for mappings.

## How it showed

An `fcntl` lock covered part of a page. That record was punched during a write of its page, and later got its former bytes by a store. 5 to 11 of 100 such stores were lost, although `msync` succeeded.

## Cause

The page write omitted the hole, but put the hole's old bytes into the mount's copy of the page. The record then looked unchanged.

## Fix

The copy keeps the hole. No store was lost in 300. It has no cost.

## Rejected or failed

The first version cleared the whole hole, also in the copies of pages that the page write did not cover. A model testing it lost later stores to those pages.

A fuzzer then found a second cause, in 1 of 36 files. A page read that overlapped the punch put the old bytes into the copy, although the kernel clears its page once the read unlocks it. Such a read now clears the copy too. None of 116 files failed afterwards.

## Test

`test_page_write_during_a_hole_punch_keeps_the_hole`, `test_page_write_during_a_hole_punch_keeps_later_stores_to_another_page` and `test_store_refills_a_locked_record_that_was_punched_during_its_page_read` in `tests/cluster/test_mappings_beside_calls.py`.
