# A record with a removed component could never be discarded

Found by: an independent test of upgrades, on real nodes.

**How it showed.** After `--allow-removals`, deleting an old row, polling it from a queue or replacing a field parked the object, and no version was coming that could go on.

**Cause.** The check that a turn loses nothing counted removed components as another version's.

**Fix.** Its scan leaves them out. That also ends the special rule for a row that another record takes.

**Test.** `RemovedComponentsTest.aRemovedComponentsRecordCanBeDiscarded`.
