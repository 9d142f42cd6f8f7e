# pjdfstest, fsx and real programs on a mount of 0.6.0

| Suite | Command, in a directory of the mount | Result |
|---|---|---|
| pjdfstest 85a8aea, with and without `-o writeback` | `prove -r pjdfstest/tests` | All 8,798 pass |
| fsx of xfstests 51346b3c, with mapped reads and writes, and operations of up to 60 KiB | `fsx --duration=120 -S 17 -o 61440 file` | 12,898 operations pass |
| With operations of up to 4 MiB | `fsx --duration=120 -E -S 12 -l 33554432 -o 4194304 file` | 6,384 operations pass |
| With `-o writeback` | `fsx --duration=120 -E -S 13 -l 4194304 -o 262144 file` | 13,737 operations pass |
| With both | `fsx --duration=120 -E -S 14 -l 33554432 -o 4194304 file` | 6,514 operations pass |

`-E` omits `copy_file_range`, because fsx does not expect the refusal of a long unaligned copy.
The fsx commands ran at once on a busy host, on one cluster of 18 local nodes on tmpfs, with 10 s between runs of `quorumfs gc run`.

Blender (four processes with placeholders, and saving over its `.blend`), oiiotool, ffmpeg with
`faststart`, tar, `cp -a`, git, `make -j` and SQLite with a rollback journal were run across two
mounts, also with a partition's leader paused, and gave the same results as on a local file system.
SQLite's WAL mode needs shared memory, so it works from one machine only.
