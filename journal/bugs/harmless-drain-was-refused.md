# Draining a queue that its row no longer had failed the turn

**How it showed.** A turn got a row, gave it an empty queue with `update`, and paid out the old queue. It failed with `UnsavedChange`. Release 0.4.0 ran it.

Found by: an independent test of [the stricter check of copies](changes-to-copies-were-excused.md) (by a model), on real nodes.

**Cause.** The copy that `update` was given always counted as kept, so all of any other copy was watched.

**Fix.** Emptying a collection of an earlier copy counts only if every put since has kept the collection in that place, and it still has items. A value that shares nothing with the copies is taken for a new one, unless a copy was changed and it equals one. If a constructor may have copied its collections, either sign is enough.

Both ways of being wrong are known issues. Nothing shows which copy a new collection was computed from.

**Tests.** `UnsavedChangesTest`, `OutdatedCopiesTest`.

Release 0.6.0 replaced this fix with [a rule that compares no items](../design/copies-of-a-row.md).
