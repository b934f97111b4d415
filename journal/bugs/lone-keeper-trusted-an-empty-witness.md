# A lone keeper was cleared by a node on an empty folder

**How it showed.** With one replica, the map's node started on an old folder, and its only witness on a bare mount point. Its kernel served an old balance, while `status` named the witness's folder as new.

Found by: an independent test on real nodes.

**Cause.** Any check-in counted as a witness's word, though what a witness remembers is in its folder.

**Fix.** A node on a [new folder](../design/folder-ids.md) does not count until that is accepted. So after a replaced disk, a restart of the map's node waits for `nodes accept`.
Cluster version 4 has [a rule of its own](empty-witness-at-version-four.md).

**Tests.** `ForgottenPastTest.anOldMapIsNotClearedByAWitnessWhoseVolumeIsNotMounted` and `aWitnessOnAReplacedDisk*`.
