# Real programs against CephFS

**Goal.** A geometric mean of 0.5 times CephFS's time, and no job above 1.2. It was missed: the mean is 0.79, and the worst job has 14.
The first 12 jobs use write-once and published trees, and have a mean of 0.37. The others use ordinary trees, and have 1.80.
There each change [is durable when it returns](small-file-copies.md), while CephFS buffers.

`tools/compare_programs.py` ran `a2df9be` with 18 nodes on one disk of an idle 32-core machine, alternately with that disk. **CephFS ran on another machine of that size, so the two did not alternate.**
Two of its three runs waited much longer for their host's processors, which favours quorumfs. A first, alternating attempt also ran the ordinary trees, and exceeded its limit of 200 s each time. That was not diagnosed.
Cells are medians of three runs, in seconds.

| Job | Local disk | CephFS | quorumfs | Over CephFS |
|---|---|---|---|---|
| blender renders frames | 1.68 | 2.08 | 1.71 | 0.82 |
| oiiotool writes frames | 1.22 | 3.1 | 1.72 | 0.56 |
| oiiotool reads frames | 0.47 | 0.767 | 0.571 | 0.74 |
| texture tiles by pread, cold | 0.026 | 4.01 | 0.875 | 0.22 |
| texture tiles by pread, again | 0.026 | 0.041 | 0.045 | 1.10 |
| texture tiles by mmap, again | 0.011 | 0.0229 | 0.028 | 1.22 |
| testtex, 6 processes | 0.568 | 1.88 | 0.773 | 0.41 |
| Python imports numpy, cold | 0.092 | 3.15 | 0.546 | 0.17 |
| Python imports numpy, warm | 0.12 | 0.814 | 0.152 | 0.19 |
| Python with 50 search directories | 0.112 | 2.15 | 0.269 | 0.13 |
| Python, 6 processes | 0.123 | 1.58 | 0.197 | 0.12 |
| oiiotool with 20 library directories | 0.27 | 7.58 | 2.38 | 0.31 |
| tar x | 0.02 | 1.59 | 3.87 | 2.43 |
| cp -a | 0.025 | 2.51 | 5.27 | 2.10 |
| cp -al | 0.006 | 0.975 | 2.83 | 2.90 |
| rsync -a | 0.075 | 2.44 | 5.8 | 2.38 |
| rsync -a, unchanged | 0.031 | 0.376 | 0.326 | 0.87 |
| git clone | 0.192 | 2.1 | 5.71 | 2.72 |
| log lines | 0.001 | 0.0841 | 1.21 | 14.36 |
| create files, 16 threads | 0.448 | 3.27 | 4.48 | 1.37 |
| du | 0.015 | 5.89 | 1.95 | 0.33 |
| ls -lR | 0.026 | 2.01 | 1.86 | 0.93 |
| rm -rf | 0.048 | 5.46 | 6.89 | 1.26 |
