# A kernel on an empty disk could not be abandoned if its node also had the map

**How it showed.** With one replica, the first founder lost its disk. While it ran, `abandon` said that its kernel was not lost. While it was stopped, the map had no leader.

Found by: an independent tester (a model), on real nodes.

**Cause.** The keepers took a kernel for down only if its nodes were silent, or its leader said that it had lost history. An empty replica waits at the gate, and never leads.

**Fix.** A kernel that has begun, and has had no leader for three check-ins, is also down if every holder that checks in is empty. So it can be abandoned, and is not chosen as an heir.

**Cost.** None.

**Test.** `WrongFolderTest.aKernelWhoseOnlyReplicaIsEmptyCanBeAbandonedWhileItsNodeRuns`. `ForgottenPastTest.norDoesOneThatIsBeingRetired` (since renamed or removed) now retires its kernel before the empty one counts as down, since a sound heir is chosen after that.
