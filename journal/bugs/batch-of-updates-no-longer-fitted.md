# A batch of updates no longer fitted in a turn

**How it showed.** 10,000 updates of one small map passed a budget of 64 MiB. Release 0.4.0 fitted about 14,800.

Found by: an independent test of [the stricter check of copies](changes-to-copies-were-excused.md) (by a model), on real nodes.

**Cause.** The turn was charged for two more snapshots at each update, for comparing the copies, and for noting [what the row shared](rows-and-messages-lost-sharing.md).

**Fix.** A snapshot is taken again only if the copy has changed. Comparing copies is not charged, since it grows only with the snapshots, which are. What a row shares is no longer noted.

**Test.** `UnsavedChangesTest.aLargeBatchOfUpdatesOfOneRowFitsInATurn`.
