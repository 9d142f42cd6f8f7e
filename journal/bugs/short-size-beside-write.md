# A copy missed another mount's append beside a buffered one

Found by a model testing the core. 0.7.0 fixed a part, and 0.8.0 [the rest](#the-remaining-cases).

**How it showed.** Mount A appended to a buffered file and mapped its last page, while mount B appended records of the same length. Without a fault, `copy_file_range` and `FIONREAD` on A lacked B's acknowledged record for up to 0.3 s, in 3 to 10 of 12 rounds.
Without the mapping it was rarer and shorter: the writer then only waits for a processor.

**Wrong guess.** The report suspected that `wait_for_update` gives up, because all appenders stalled for 280 ms. A trace showed that the wrong acknowledgement came within 1 ms, before the stall.

**Cause.** At the reply to A's write, the mount raises its expected size, and takes the kernel to have it. The kernel first drops the written page, and so waits for a page fault, which waits for the buffer's commit.
B's append was committed first, and ended at exactly the expected size. So the mount recorded no change, and acknowledged without a refresh.

**Fix.** If a watched file has grown and its attributes can lack a buffered write, the update always refreshes the kernel's size.

**Cost.** Those appends now wait like the others. Beside constant page faults, 49 to 70 of 200 took about 0.29 s, against 43 in one run before.
That stall remains: a refresh waits for the page's lock, and `raise_size` waits 250 ms for that refresh.

**Test.** `test_size_includes_an_append_beside_a_buffered_one_of_equal_length` had 16 and 27 short sizes in 200 rounds without the fix, and none in 600 with it. The finder's script passes too, also without the mapping: 0 of 20 rounds on busy cores, against 2 of 20.

## The remaining cases

| Case | Evidence in 0.7.0 | Fix |
|---|---|---|
| Another client overwrites the bytes of a committed local write that has not returned | 2 to 3 of 200 rounds of unbuffered writes to one range | Any local write that extends the file makes the next update refresh the size. This replaces the rule for buffered writes. A comparison with the last update's size would miss a local truncation in between |
| `send_size` assumed after 20 ms that its notification had raised the size. Its thread may not have run | 10 of 2,400 rounds with 12 clusters and 6 busy loops on 3 cores | It reads the kernel's size, and keeps waiting while that is short |

**Cost.** One refresh, which is local, at the first remote change after a local extension, and one `statx` per blocked notification. Files without a watch, and mounts without a writer of the file, do nothing more. So the cost does not grow with the number of mounts or files.

Both tests in `test_sizes_beside_local_writes.py` now accept no short size.
On 3 cores with four other clusters, the test of buffered appends failed 2 of 3 runs without these fixes, after appends of 83 and 262 ms. The other test failed its one run.
