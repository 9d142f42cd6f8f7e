# Final checks of 0.7.0

These ran once each on 4683abaf, the last change of the product, on one loaded machine with Linux 7.3. The verdicts are model-labelled.

| Check | Result |
|---|---|
| `make run` and `make package` from a fresh clone, with a warm compiler cache | Pass |
| pjdfstest, on a default mount and one with `writeback` | 8,798 of 8,798 on each |
| fsx, four runs of 2 minutes beside `gc run` | 81,894 operations, no error |
| A rolling upgrade from 0.6.0 under appends and locks, with mixed nodes and mounts, a downgrade and takeovers | No failed call, and equal replicas |
| Histories under faults, by a model that wrote none of the code | No violation in 119,590 calls through mounts and the library, with 77 faults |
| The 237 scripts with which models had shown bugs of 0.6.0 and earlier releases | 224 pass |

The other 13 scripts:

| Count | Reason |
|---|---|
| 4 | Known issues: `directory-locks`, `syncfs`, `gateway-overwrite-of-frame` and `refusal-on-slow-disks` |
| 5 | They stop at a refusal that the changelog lists: `O_RDWR` on a frozen file (3), a bare `--release`, and a large asynchronous write |
| 3 | Their set-up fails, as it does with 0.6.0 |
| 1 | It hangs. It stores to a mapping during an outage that it ends only afterwards, and that store now [waits for a leader](../bugs/stale-size-without-a-lease.md). A copy that stores before the outage passes |

## Two cores

1,302 Python tests of d4d3dcc3, about three quarters, ran on two cores of that machine until the run was stopped.
One failed: a rename gave `ECONNABORTED`, and its mount logged an orderly stop. That was in the second in which a signal was sent to stop the run, but no connection between them was shown.
The test then passed 4 of 4 runs on those cores.

## Leads

- Without a fault, `link` sometimes takes 2 s while another mount reads the file. [One cause](../bugs/link-waits-for-its-own-lock.md) was found later, and needs a writer.
- By reading, an overloaded node that leads well over 8 partitions can still delete a file before [its first claim](../bugs/claim-waits-in-overload.md). 128 partitions on 14 nodes did not show it. A simulation did, and 0.8.0 fixes it.
- By reading, a snapshot that is in progress while a repair reverses a volume's conversion can show later writes. That was [fixed](../bugs/reversal-beside-unfinished-snapshot.md) before the release.

## Not run

The checker's four overload scenarios, and everything that needs separate machines.

## After the last fixes

These ran once each on the product code of 8271c6de, beside a linter.

| Check | Result |
|---|---|
| pjdfstest, on a default mount | 8,798 of 8,798 |
| Mixed nodes and mounts of 0.6.0 and 0.7.0 under load and faults, through the finalization | No wrong result in the audit, a clean `fsck`, and equal replicas |
| Histories under faults, by a model that wrote none of the code | No loss or wrong answer in 266,881 calls. 13 refusals were [false alarms of the checker](../bugs/checker-ignored-lost-locks.md) |

Further leads, of which only the first was observed:

- An `unpublish` that starts together with a restore can rename the restored tree to `.unpublishing-N`, and then gives `aborted`. [Fixed](../bugs/unpublish-damaged-restored-tree.md) in 0.8.0.
- A paused mount may record no stall, so `smbd` could still apply an abandoned change. A test showed that, and 0.8.0 [fixes](../bugs/samba-applies-abandoned-requests.md#a-paused-mount) it.
- The check of `publish` can miss a link that is created or moved while it runs. [Fixed](../bugs/publish-missed-a-moved-link.md) in 0.8.0.
- A `backfill wait` of 0.6.0 may take a newer node's partial answer for a complete one. 0.8.0 [refuses](../decisions/oldest-peer-release.md) that program.
