# Three kinds of change to a row's copy were confirmed and dropped

**How it showed.** Turns succeeded that replaced an item with one that was equal by its id, changed a second copy of a record whose constructor copies its list, or drained the queue that `update` returned. The rows lacked the changes.

Found by: an independent test of programs (by a model), on real nodes.

**Cause.** The check trusted the program's `equals`, knew which copy was put only by a shared collection, and excused whatever ended empty.

**Fix.** Values are compared part by part. Of several copies, each is watched unless it is the one that was used, or its changes are in what was put. A value that was put counts as a copy, and all are watched if an earlier one is put back, which a random test against a map showed to be needed. A collection that a table returned may be emptied only if [the row no longer has it](harmless-drain-was-refused.md).

One case cannot be decided, and is a known issue. Two turns add 30 to the only copy of `[1]`, and put a new `[1]`. One filtered its copy, and the other forgot it. The row gets what was put, as a map would.

**Cost.** If the record's constructor may copy, a turn that gets a row twice, changes one copy and puts something else that it computed from it now fails, and must use `update`. A turn that updates one row many times holds each state until it ends.

**Tests.** `UnsavedChangesTest`, `OutdatedCopiesTest`.

Release 0.6.0 replaced this fix with [a rule that compares no items](../design/copies-of-a-row.md).
