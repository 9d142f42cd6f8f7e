# Open descriptors returned pages that a restore had undone

**Found by** a model that read the manual's limits against the brief.

**How it showed.** `admin restore` took a frozen file back to earlier contents. A descriptor from before kept returning the later ones.

**Cause.** Frozen and published files have no watch. After a rollback the mount gave new lookups new nodes, but left the pages of the old ones.

**Fix.** When the cluster map shows a rollback, the mount queries each such open file. Unless it is still final at the same version, the mount drops its pages and refuses page reads with `ESTALE`.
Reading the new contents instead would leave pages of a writable file without a watch.

**Cost.** One query per open file. A program that runs from a tree whose publication is undone gets `SIGBUS`. The pages stay until the map and that query's response have arrived.

**Test.** `tests/cluster/mount/test_pages_after_restore.py`.
