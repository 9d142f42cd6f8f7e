# `link` of a write-once file gave `ENOENT` while it was rendered again

**Found by** a model that ran a studio's workflows.

**How it showed.** One mount rewrote a frame while another called `chmod` and `link` on it. Under 1% of the links failed.

**Cause.** A retained generation has a link count of 0, although a recreation keeps the names. Only GETATTR corrected that, so the reply to `chmod` stored 0 in the kernel.

**Fix.** No result for an ended frozen generation lowers the recorded count. GETATTR still reports the exact one.

**Cost.** None.

**Test.** `test_link_succeeds_after_a_reply_for_a_rewritten_frame`.
