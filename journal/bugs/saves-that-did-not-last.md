# An assignment to a table's field was undone, and some values came back different

**How it showed.** `today = table()` cleared a table for one turn only, and so did swapping two. An unmodifiable view of a set that ignores case came back sensitive to it. A `Failure` with no message parked its object. A map with a null key came back as a list.

**Cause.** Rows are saved under their field's name, whatever the field holds. The check of what is saved did not look through the JDK's views, or at those nulls.

**Fix.** Each fails its turn. A field may still be given a new table while it has no rows.

**Cost.** Programs that did so now get a failure.

**Tests.** `SilentChangesTest`.

Found by: an independent review of cedfcb98, by models.
