# A `link` into the mount's root took 2 s without a fault

**Found by** a model testing the mount, as [a lead](../experiments/final-checks-0.7.0.md#leads) without a script: "while another mount reads the file".

**How it showed.** A model tried 15 combinations of directory, reader and writer, each on new mounts. The first `link` took 2.01 to 2.02 s whenever the new name was in the mount's root and another mount changed the file's size.
It then succeeded. The root was locked meanwhile.

A reader made no difference. With only a reader, the slowest of 2,789 calls took 0.26 s on a loaded machine. So the lead either had a writer too, or has a second cause that did not show.
With 0.8.0, the slowest of 1,750 calls beside a reader that opened, read and mapped the file took 0.5 s, on 3 overloaded cores.

**Cause.** With `fs.protected_hardlinks`, the kernel checks the source's permissions after it has locked the target's directory. That GETATTR waits for a refresh if the size, mode or owner has changed.
A mount's first refresh looks up its hidden directory in the root, which needs the caller's lock, so it ran into its timeout. The same holds after the kernel has evicted that directory.

**Fix.** If the refresh needs the root's lock, the caller is in `link` or `linkat`, and its last lookup found no entry in the root, the GETATTR waits only 50 ms. The reply and the later refresh are the same as after the timeout.
In the same script, the slowest call then took 0.06 s.

| Rejected by reading | Reason |
|---|---|
| `ESTALE`, as for [a removal in the root](link-of-live-file-enoent.md) | The kernel takes a failed permission check for a refusal, and gives `EPERM` to other users than the owner |
| Look up the hidden directory at the start of the mount | The kernel can evict it |

**Cost.** Such a call still waits for 50 ms.

**Test.** `test_link_into_the_root_does_not_wait_for_its_own_lock` failed without the fix, with 6 of 6 calls above 2 s.
