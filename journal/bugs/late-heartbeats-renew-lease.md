# On a slow link, copies missed acknowledged appends

**Found by** a model testing the [watch leases](stale-size-without-a-lease.md).

**How it showed.** A mount's downlink had 20 Mbit/s and a queue of 500 KB, which one reader filled. About 60% of the copies and AIO reads of a log ended before an acknowledged append.

**Causes.** A lease counted from the arrival of a response, so a series of late responses kept it. A response with a new registration id renewed all leases, although a leader that has dropped the watches notifies nobody.
And a late notification restored the exact size during the expiry.

**Fix.** A lease counts from the start of its heartbeat. A new registration id renews it only if the leader reports `is_registering`. Only the end of the expiry, or a call that needs the size, restores that.
The same run then had no short result in 135 calls, and none in 275 with 15% packet loss.

**Not applied to files with pages.** By reading, their page faults would wait for as long as a round trip exceeds 150 ms. They keep the old rule, and are a [listed limit](../../docs/design/file-watches.md#limits).

**Cost.** While round trips exceed 150 ms, the sizes of the other open files are inflated, with [those refusals](../../docs/known-issues.md#refusals-at-inflated-size).

**Test.** `test_late_heartbeats_do_not_renew_a_lease`.
