# A lone keeper was cleared by a node on an empty folder

**How it showed.** With one replica, the map's node started on an old folder, and its only witness on a bare mount point. Its kernel served an old balance, while `status` named the witness's folder as new.

Found by: an independent test on real nodes.

**Cause.** Any check-in counted as a witness's word, though what a witness remembers is in its folder.

**Fix.** A node on a [new folder](../folder-ids.md) does not count until that is accepted. So after a replaced disk, a restart of the map's node waits for `nodes accept`.
A keeper's folder that was written at cluster version 4 has no ids to compare, and the fault remains there.

**Tests.** `ForgottenPastTest.norByAWitnessWhose*` and `aWitnessOnAReplacedDisk*`. `norByOneAtVersionFour` is expected to fail.
