# Reads fail just after a lossy recovery (open)

Found by a model testing the repair after `admin recover`: in 5 of 8 runs, and in 1 of 2 without that repair.

1 to 5 of 384 reads of another partition's files failed. The one recorded error was `EIO` for a reclaimed segment, and a second read was correct. The finder first mistook it for lost contents.

The cause is unknown. Whether those files stay readable after `gc run` was not checked. No fix was tried, and there is no test.
