# Checking locks in the log

## Problem

Only the client checked its locks: a write waited until the last renewal was recent, and a renewal said whether the client held *any*
lock in the partition. A model-labelled review traced two faults, and simulations written before the fix showed the first and a third.

1. A cut-off client requests a second lock. The first expires, another client takes it, and the request then applies. Renewals succeed
   again, and both clients write.
2. `CLOCK_MONOTONIC` stops during a suspension, so the lease looked valid afterwards. With a pause hidden from the clock, 304 writes passed.
3. Truncation, `fallocate`, `chmod` and extended attributes were never checked.

## Options

| Option | Verdict |
|---|---|
| `CLOCK_BOOTTIME` alone | Misses a paused virtual machine, and a commit that is delayed after the check. Kept for directory leases, which need a clock |
| A tombstone for each expired client | It must outlive a laptop that sleeps for a week, so it can never be dropped |
| A lock epoch for each client and partition | It ends with the client's last lock, so a concurrent unlock and lock look like an expiry. A restore would issue epochs again |
| A token in each lock | The first design. It proved redundant: if a lock request is conditional too, an owner cannot regain a lost lock without unlocking |
| **The mutation lists the owners that must hold a lock on its inode** | Chosen. It adds no stored state, and a mutation of an unlocked file carries nothing |

## Details

- Two concurrent first requests of one owner would both be unconditional, and the second could hide the expiry of the first. So a client
  sends one lock request per inode at a time.
- Another thread's unlock can overtake a write that lists its owner. The write is then sent again with the remaining owners, which orders it after the unlock.
- A restore would revive released locks, and shrink ranges without their owners' knowledge. Its fence command releases all locks. Fence
  commands of 0.3.0 lack that flag, so they apply as before.
- The refusal is a replicated result, which `unavailable` never is, so it has its own code. Buffered writes do not repeat it.

## Not covered

- `unlink` and `rename` name an entry, whose inode the client does not know. A lock file says nothing about the files that it protects.
- The kernel does not write a mapping's pages at an unlock, and the mount must not wait for a kernel notification.
- The kernel's entry timeouts count jiffies, which stop during a suspension.
- No test suspends a machine. The lock check reads no clock, so a pause is equivalent for it.
