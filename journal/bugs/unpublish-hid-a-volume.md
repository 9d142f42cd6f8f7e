# `unpublish` made a volume unreachable

**Found by** a model testing the operator's tools.

**Symptom.** A volume was created in a tree after the check of `publish`, and so got a published parent. `unpublish` stopped at it.
Every path into the volume then gave `file_gone`, it could be neither moved nor deleted, and `volume list` failed for the whole cluster.

**Cause.** A directory that is being removed refuses listings. Clients answer lookups in a published directory from its listing, and `volume list` finds names by listings too.

**Fix.** After that refusal, a client asks for the one entry, and accepts a directory. `volume list` uses the removal's kind of listing.
From version 3, a volume's root can be renamed out of such a directory. That also frees the volumes that 0.6.0 has enclosed.

**Rejected.** Refusing to publish a volume's parent would scan all entries of each directory while the command applies.
A move out of a directory that is only published would leave other clients its old listing for 10 minutes. A check before `unpublish` has the same race as that of `publish`.

**Cost.** One more request for a lookup that gives `ESTALE`. Such a volume can be moved only after `unpublish`, and the publication stays unfinished.

**Test.** `test_volume_that_enters_a_tree_during_its_publication_outlasts_the_tree`.
