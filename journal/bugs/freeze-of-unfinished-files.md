# `write-once -r on` froze the files of a killed writer and of a running restore

**Found by** two models testing [the writers' claims](freeze-under-earlier-writer.md).

## A killed writer

**How it showed.** A renderer truncated a file during the command's wait of 8 s, and was killed. Its partial file was frozen.

**Cause.** That writer ends its registration without a freeze, so the command found an idle file.

**Fix.** The command skips a file whose size or mtime has changed since it set the attribute. The version would not do, because compaction raises it.
A writer that dies after its last change before the command leaves no trace, so its file freezes like a complete one. So does a file that is opened, changed and abandoned between the query and the freeze.

**Cost.** One query per file. A file whose mtime is set during the wait stays unfrozen.

**Test.** `test_recursive_command_skips_the_file_of_a_writer_that_is_killed_meanwhile`.

## A restore

**How it showed.** A restore that wrote nothing during the wait had its unfinished file frozen. A mirror to a volume uses the same code.

**Cause.** Copies that keep the flags made no writer's claim, because it would prevent their own freeze of a frozen source's copy.

**Fix.** They make the claim, release it after the last write, and repeat their freeze for up to 8 s, until the release has arrived.
The first version still left the copy unfrozen after the command: a write to a file that has got the attribute registers its client. The copy now ends that registration too.

**Rejected.** Setting the attribute and registering before the first write costs three more commits for every frozen file, however small.

**Cost.** The copy of a frozen file that has taken over 1 s takes up to about 1 s longer.

**Test.** `test_slow_restore_freezes_its_file_only_when_it_is_complete`.
