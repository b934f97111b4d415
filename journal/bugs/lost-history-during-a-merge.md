# A kernel that lost history during a merge could not be abandoned, nor its heir copied

**How it showed.** A node's folder went back by a second during a merge. The retiring kernel refused to serve, and its heir had lost nothing. `status` advised `abandon`, which refused the one without the other, and the two since the heir was not lost.
No backup could be taken, so stopping the heir's nodes to abandon it would have left no copy of its vats.

Found by: a model that read the code.

**Cause.** A healthy kernel counted as lost with its partner only if that one's nodes were silent. And `backup --stopped-kernel` took only a kernel that had lost history itself.

**Fix.** It counts as lost whenever its partner cannot serve. `--stopped-kernel` also copies a running kernel whose partner has lost history.

**Cost.** None.

**Still open.** The heir's vats end with it, and their copy can be exported but not restored. [An heir cannot drop a part of a hand-over](lost-retiring-kernel-took-its-heir.md), and a kernel that a peer contradicts
[cannot go on](a-contradicted-kernel-stays-down.md), not even to finish one: it would ship counts that lack what its peers have been told.

**Tests.** `OldFoldersInAMergeTest.bothCanBeAbandonedThoughTheirNodeRuns` (since renamed or removed) and `ExportTest.soCanAnHeirThatIsMergingWithOne` (since renamed or removed). `theHeirsVatsOutliveIt` is expected to fail.
