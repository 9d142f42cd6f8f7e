# `admin recover` beside renames left wrong link counts

Found by a model that tested the correction of link counts.

## How it showed

Files that lacked 2 links were renamed during the command, which added 1. A repetition on the idle cluster reported the other as added, but changed nothing, for 33 and 27 of 48 files. In the same runs, 3 and 1 of 48 intact files got a link too many, and accepted writes after their removal. That effect is new with the correction.

## Cause

A scan can miss a moving name or count it twice. The repetition uses the first command's session and `link_index`, and gets the stored result.

## Fix

Removals, renames and hard links are refused from the announcement of a recovery until its repair completes. One scan is then exact. A correction
sets an absolute value and carries the repair's id, so the three scans, the derived sessions and the `LinkInode` without a name are gone.
[The design](../../docs/design/metadata.md#repair-after-a-recovery) has the steps.

Cost: the refusal covers healthy partitions, and recoveries that lose nothing, because a member's disk may be old. It lasts for a scan, whose duration was
not measured on a large cluster, or until an interrupted command is repeated.

## Rejected or failed

| Option | Why not |
|---|---|
| A compare-and-set on the inode's ctime (by reading) | Writes change it too, so a file that is being appended to would never be corrected. Removals before the correction remain |
| Scanning a backup's instant (by reading) | The counts are old when they are applied, and removals before the correction remain |
| The suspension of a restore (by reading) | It stops the scan, the corrections and replica moves |
| A test of a removal after a read-only recovery | With 10 of 27 nodes running, the partition stayed read-only for 180 s in 7 of 8 runs, because a replica move to a lost node blocked its promotions |
| Failing at once while another partition is read-only | An existing test timed out once, probably in that state: a repetition replaced only the lost voters of its own partition. It now does so for all |

## Tests

`test_link_counts_are_exact_after_repairs_beside_renames_and_creations`, `test_removals_are_refused_while_the_repair_is_pending`, `RepairTest`.
