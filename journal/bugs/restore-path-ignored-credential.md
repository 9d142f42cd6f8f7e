# `admin restore-path` copied files of other volumes

**Found by** two models, testing the administration commands and the credentials.

**How it showed.** With a credential for `/orca`, the restore of `/assets/model` gave the contents of the cluster's `/assets/model`, and exited with 0.

**Cause.** The source path started at the cluster's root, and the new path at the client's. No partition sees the reads of a backup, and the command checked no volume.

**Fix.** Both paths start at the client's root, and every inode that is read must be in a volume of the credential.

**Cost.** A backup from before a volume's conversion needs a credential that has the former volume.

**Test.** `test_restore_path_reads_only_the_volumes_of_its_credential`.
