# `List.of()` was taken for an earlier copy of a row

**How it showed.** A turn took a row's batch, put `List.of()` and sorted the batch. The second time in one turn, it failed with `UnsavedChange`. Release 0.4.0 ran it.

Found by: an independent test of [the stricter check of copies](changes-to-copies-were-excused.md) (by a model), on real nodes.

**Cause.** The JDK has one empty list, so the second put looked like an earlier copy that was put back.

**Fix.** Only a collection that can change, and that a table returned, marks an earlier copy.

**Test.** `UnsavedChangesTest.oneEmptyListMayBePutAgainAndAgain`.
