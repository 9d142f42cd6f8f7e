# What the fixes and the restructuring of 0.6.0 cost a write

**Question.** The single mutation path, the version gate, the space limits and the new nonces all touch
the write path. Did they make it slower?

**Method.** `cluster up` with 18 nodes, then `bench night --rate 5000 --clients 32 --duration 12`, on an
otherwise idle 32-core AMD EPYC virtual machine. Four alternating runs, in the order shown. Every run
verified all files, and no write failed except with `file_gone`.

| | `77e9cc0` | `4bba08a` |
|---|---|---|
| Write p50, ms | 8.03, 8.32, 7.30, 7.07 | 8.16, 8.10, 7.39, 7.62 |
| Write p99, ms | 13.6, 18.2, 12.4, 11.2 | 14.2, 12.8, 17.9, 15.2 |
| Write p99.9, ms | 21.2, 27.3, 28.4, 15.0 | 23.4, 19.5, 29.3, 26.0 |
| Client CPU per write, us | 601, 607, 560, 540 | 615, 592, 572, 567 |
| Server CPU per write, us | 2,152, 2,163, 2,020, 2,001 | 2,156, 2,079, 2,041, 2,024 |

**Result.** Each median is inside the range of the old commit. The median p99 is 13% higher, but runs of
one commit differ by 60%, so four runs of 12 s cannot show or exclude a change of that size.
