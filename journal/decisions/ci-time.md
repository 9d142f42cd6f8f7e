# CI: concurrent stages, isolated workers and a cached linter

**Problem.** `.ci/run` took 40 to 50 minutes on 32 cores, and failed four of nine submissions, mostly in tests that pass alone.
Its stages ran one after another, and 8 pytest workers shared one session, `/run`, disk and set of CPUs.

The figures are from a 32-core machine with a load average of 100 to 200, so they are processor times where possible.

## Where the time goes

| Stage | Processor minutes, cold | Longest item | Basis |
|---|---|---|---|
| Release build | About 55 | 19 s | Sum of the steps in Ninja's log |
| ASan build | About 63 | | 43 minutes for about 550 of 797 files |
| TSan build | About 45 | | Extrapolated from its share of the files |
| clang-tidy 22 | 68 | | All 876 files. Version 19 needed about 3 times that |
| C++ tests, release | 43 | 65 s, asleep | All 1,889 |
| Simulations, ASan | About 91 | 200 s and 3.3 GiB | 25 minutes in release with one seed, times the 3.6 of four long ones |
| Python tests | 144 minutes of a worker with 2 CPUs | 170 s | All 1,777 on 4 workers took 38 minutes |

A build whose objects are all cached takes 7 to 20 s.

The first run on all 32 cores, beside other work, took 0:28 for a cached release build, 2:21 for CTest, 7:29 and 3:50 for the ASan and TSan builds, and 1:05 and 1:07 for their unit tests.

**Extrapolated to 32 idle cores:** the stages at normal priority take 1.5 (CTest), 1 (overload), 9 (pytest) and 3 minutes (sanitized unit tests), so a warm run takes about 15.
A cold run has about 520 processor minutes, so its limit is 16 minutes. Two cores need over four hours for it.

**Measured:** with warm caches on an idle machine, a run took 16 minutes. The simulations under ASan were its last stage. A mostly cold run beside other work took 28.

## The linter

| Option | Result |
|---|---|
| ctcache or cltcache | Debian has neither, and conda-forge has no ctcache |
| A key from the preprocessed text | Rejected: it omits `NOLINT` comments and macro definitions, which the checks read |
| A key from the contents of the files that `clang-scan-deps` lists | Chosen. Scanning all sources takes 29 processor seconds, and also notices a header that shadows another |
| clang-tidy 22, which does not match in system headers | Chosen. Two files took 6.7 and 5.7 s instead of 20.5 and 16.7 s. This also helps a cold run |

Version 22 has all 100 checks that were enabled, and 19 more. Five of the new ones are off, because they reject constant seeds in tests, static registrations and the like.
It cannot read the compiler's precompiled header, so it also finds an `#include` that the header hides.

## Workers

| Choice | Reason |
|---|---|
| 2 CPUs of its own for each worker | Sharing all CPUs is more efficient, but then a neighbour decides whether a deadline holds. A run on 4 CPUs is now a sample of a run on 32 |
| ext4 on a loop device in memory | tmpfs accepts unaligned `O_DIRECT`, so it would need a list of the tests that require a disk. With `discard`, a worker's image held about 2 GiB, and its processes 1.5 GiB |
| No PID namespace | Mounts inspect their callers through `/proc`, and some tests are about PID namespaces |
| Batches of one file and up to 30 s, the longest first | Their durations come from earlier runs. It replaces a rule that spread the compatibility tests, which had also waited for each other's ports |

**The cost in coverage.** A node with 2 CPUs starts one network thread instead of eight, a mount on a busy machine does not poll, and races have 2 CPUs instead of 32.
The overload test keeps all CPUs and the real disk, and `--numprocesses 0` gives them to any test.

## Stages

Disjoint CPUs would leave half of the machine idle while tests sleep, so the stages without deadlines run at idle priority on all CPUs.
`chrt --idle` alone is not enough: with `sched_autogroup`, sessions get equal shares first. Each idle stage therefore also sets its session's nice value to 19.

The unit tests under sanitizers use real timers, so they run at normal priority after `make test`.
The 32 longest simulations need about 61 GiB under ASan, beside 56 GiB for 16 workers, so only half of the cores run them.

CTest's record of durations was lost with each clone, and cannot hold names with spaces. It is now in the user's cache, and the names of parameterized tests end with their index.

## What went wrong

- Deleting each test's `tmp_path` to free memory made pytest reuse its name, and tests name volumes after it. The empty directory now stays.
- An upgrade of a package made every precompiled header unusable, and Ninja did not rebuild it. It now depends on dpkg's database.
- In the first run, one failed simulation ended `make test` before the Python tests. CI now passes `--keep-going`.
- On a machine that other programs saturated, the simulations at idle priority got 13% of a processor each. The estimates above need an otherwise idle machine.
- Repeating a test after a stall of the machine, which the design review suggested, was not built. No test is repeated.

The product is unchanged, so this has no cost at full size.
