# A store that refilled a punched record was lost

Found by a model that tested the fixes for mappings.

## How it showed

An `fcntl` lock covered part of a page. That record was punched during a write of its page, and later got its former bytes by a store. 5 to 11 of 100 such stores were lost, although `msync` succeeded.

## Cause

The page write omitted the hole, but put the hole's old bytes into the mount's copy of the page. The record then looked unchanged.

## Fix

The copy keeps the hole. No store was lost in 300. It has no cost.

## Rejected or failed

The first version cleared the whole hole, also in the copies of pages that the page write did not cover. A model testing it lost later stores to those pages. No test of the project covers that case.

## Test

`test_page_write_during_a_hole_punch_keeps_the_hole` in `tests/cluster/test_mappings_beside_calls.py`.
