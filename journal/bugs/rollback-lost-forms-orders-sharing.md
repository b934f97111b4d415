# A rollback lost a row's later form, a list's order and fields' sharing

Found by: an independent tester (a model), on real nodes.

| How it showed | Cause | Fix |
|---|---|---|
| A table's `Long` was migrated to a record. After a rollback a `put` replaced that unread. | Only tables of records were checked, and only where a record was declared. | Every table is, and a later form in any place parks the turn. |
| A `SortedSet` was widened to a `List`. After a rollback a mere read sorted it and saved that. | The reader sorted whatever it found. | What was saved unsorted, and is out of order, parks the turn. Maps are treated alike. |
| A new field shared a list with an old one. After a rollback they were two. | An unknown field was copied as bytes, outside the list of shared places. | It remembers its shared places. Each is written from the live object if the running version has that, and is listed again. |

**Cost.** After a rollback or the removal of a component, a `put` or `remove` reads the old row in any table. The order is demanded [only where a rollback is possible](stricter-checks-hit-old-programs.md).

**Test.** `RollbacksTest`.
