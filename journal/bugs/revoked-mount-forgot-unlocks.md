# A revoked mount forgot its unlocks

**Found by** a model testing mounts and gateways.

**How it showed.** A program unlocked a file after its mount's credential was revoked. A takeover gave the mount a new key before the lock had expired.
Other mounts then could not lock the file for as long as that mount had another open file in the partition.

**Cause.** The client took the refusal of its key for a release. Its successor renewed all locks of their common client id.

**Fix.** A range whose release is refused for the client's key or version stays in `requested_ranges`. A successor releases the requested ranges that are not granted.
It selects them under the inode's mutex, because a deferred request of the same owner may lock one of them again first.

**Rejected by reading.** Repeating the release would keep the mount from becoming quiescent, and so prevent the takeover. Keeping the lock, as after `kTooManyLocks`, leaves nobody to release it after a `close`.

**Cost.** One request per such range after a takeover. The unlock still succeeds, since either the expiry or the successor completes it.

**Test.** `test_unlock_on_a_revoked_mount_takes_effect_after_a_takeover` timed out without the fix. In the finder's 7 cases, the other mount now gets the lock at once.
