# The update of a frozen file failed beside a truncating open

**Found by** `test_calls_have_a_serial_order_through_an_outage` in a full run of the tests. An open for appending gave `EPERM` while other threads truncated and replaced the file. Nothing was lost.
The same calls, repeated on their own, failed in at least 5 of 6,000 rounds.

**Cause.** A log of the opens showed a node of generation 2 with the frozen attributes of generation 1. A truncating lookup had recorded those on the node that it reserves for the next generation.
The results of overlapping requests are ordered by version, ctime and request time. An update changes neither of the first two, so the later request won, although it had the older generation.

**Fix.** The generation comes first in that order. None of 6,000 rounds failed afterwards.

**Wrong guess.** That the kernel's one repetition had reached the replacement, which is frozen too. The log showed the same inode in both opens.

**Cost.** None.

**Tests.** Both cases of `KernelAttributesTest` failed without the fix.
