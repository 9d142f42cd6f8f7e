# Six regressions from the fixes of the commands and mirrors

Found by a model that compared those fixes with 0.6.0 on real clusters. `test_release_regressions.py` has a test of each.

| Symptom | Cause | Fix |
|---|---|---|
| 0.6.0 called a mirror's state malformed | Its parser refuses unknown fields | The new fields are on comment lines |
| One unreadable file stopped the timer's deletions | Every file's header was required | Only the files that are older than it stay, because one of those may be its base |
| `put` with root squash could not replace a file of root | The copy was created with that owner | It gets the caller as its owner |
| A mirror failed after the source deleted a tree with a `.quorumfs-mirror` | The name alone marked another mirror's target | The diff's removals delete that entry first |
| A target with coarse timestamps got every file in each run | Times were compared to the nanosecond | A probe file measures the resolution |
| The mount's unit failed with empty `OPTIONS` | Every empty option was refused | The options of `mount` may be empty |

The same change makes `df` in a snapshot describe its volume instead of the root volume (`test_statfs_in_a_snapshot_describes_its_volume`).

**Cost.** A run writes one probe file. An unreadable backup file keeps the older ones.
