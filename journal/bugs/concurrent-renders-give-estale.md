# Concurrent renders of one frame rarely gave `ESTALE`

**Found by** a model, when `test_concurrent_renders_of_one_frame_all_open_it` failed once. Its output was lost, but a longer run of the same calls gave `ESTALE` in 1 of 6,300 truncating opens.

To find the causes, a patched mount delayed a third of the opens for writing by up to 60 ms, and logged each refused truncation. Both cases fail the kernel's only repetition, whose reserved node was frozen after its lookup.

| Case | Fix | Failures with the delays, before that fix |
|---|---|---|
| Another mount started the next generation. A lookup here gave that a second node, because the reserved one was still open | Such a lookup waits for the closes, within the reservation's 1 s | 2 of 5,900 |
| The truncation held the inode's lock and waited 1 s for another open with `O_TRUNC` to close, whose SETATTR waited for that lock | The OPEN of that call is refused, as it already was with `O_RDWR` | 3 of 16,400 |

With both, 18,200 opens had no failure.

**Cost.** A lookup of a frame can wait up to 1 s beside a repeated truncation on its mount, if a reader keeps the frame open.

**Test.** No new one. A deterministic test would have to order five calls within the reservation's 1 s, which a loaded machine does not guarantee.
