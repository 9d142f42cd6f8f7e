# A copy missed another mount's append beside a buffered one

**Partly fixed.** Found by a model testing the core.

**How it showed.** Mount A appended to a buffered file and mapped its last page, while mount B appended records of the same length. Without a fault, `copy_file_range` and `FIONREAD` on A lacked B's acknowledged record for up to 0.3 s, in 3 to 10 of 12 rounds.
Without the mapping it was rarer and shorter: the writer then only waits for a processor.

**Wrong guess.** The report suspected that `wait_for_update` gives up, because all appenders stalled for 280 ms. A trace showed that the wrong acknowledgement came within 1 ms, before the stall.

**Cause.** At the reply to A's write, the mount raises its expected size, and takes the kernel to have it. The kernel first drops the written page, and so waits for a page fault, which waits for the buffer's commit.
B's append was committed first, and ended at exactly the expected size. So the mount recorded no change, and acknowledged without a refresh.

**Fix.** If a watched file has grown and its attributes can lack a buffered write, the update always refreshes the kernel's size.

**Cost.** Those appends now wait like the others. Beside constant page faults, 49 to 70 of 200 took about 0.29 s, against 43 in one run before.
That stall remains: a refresh waits for the page's lock, and `raise_size` waits 250 ms for that refresh.

**Test.** `test_size_includes_an_append_beside_a_buffered_one_of_equal_length` had 16 and 27 short sizes in 200 rounds without the fix, and none in 600 with it. The finder's script passes too, also without the mapping: 0 of 20 rounds on busy cores, against 2 of 20.

## What remains

| Case | Evidence | Why it is open |
|---|---|---|
| `send_size` assumes after 20 ms that its notification has raised the size and only waits for a page's lock. Its thread may not have run | With 12 clusters and 6 busy loops on 3 cores, 10 of 2,400 rounds had a short size. Each of those appends took at least 60 ms. The cause is by reading | Verifying the size with `read_kernel_size` adds a wait to a path that already takes 275 of the leader's 300 ms, and that inflations and writes share. Not tried |
| Another client overwrites the bytes of a committed local write that has not returned | 2 and 3 of 200 rounds of unbuffered writes to one range | A refresh for every grown file with a writer would also run at the first remote overwrite of any locally written file. There was no time to test that common path |

The first test therefore fails only for a short size after an append of under 40 ms, which cannot have reached that timeout. A slower one is its expected failure.
`test_size_includes_a_write_beside_an_unbuffered_one_of_the_same_range` is expected to fail.
