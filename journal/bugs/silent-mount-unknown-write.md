# A silent mount makes a late write unknown (open)

**Found by** a model that fixed [the stale sizes](stale-size-in-outage.md). It is the cost of that fix.

**Symptom.** A commit ends in the last 300 ms of its deadline, while another mount that has the file open is silent. The write is applied, and gives `outcome_unknown`.

**Cause.** The silent mount may use the old size until its lease ends. The leader waits for that from the commit on, which ends after the deadline.

**Not fixed.** This is reasoning; only the first row was ever built. A commit is sent with 900 ms left, so it must take over 600 ms.

| Answer at the deadline | Verdict |
|---|---|
| Success | The earlier behaviour. A copy on the other mount ends at the old size after the acknowledgement. `WriteThatIsCommittedNearItsDeadlineAwaitsTheWatcher` rejects it |
| An error | The write is applied |
| None until the lease ends | Up to 2.2 s. `-o hard` does that |
| Notify the watchers before the commit | A mount can acknowledge that and then become silent, as in the test |
| Confirm no lease while a commit is late | The leases would end during the commit. But each slow commit would then raise the sizes and drop the pages of healthy mounts, and a file with pages takes any response as a confirmation |

**Cost.** None, because nothing changed.

**Test.** `LateWriteBesideASilentWatcherHasADefiniteResult` shows the issue.
