# Linked queues, generic arrays and ranges came back as something else

Found by: an independent test of programs (by a model), on real nodes. The last two rows were found by reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| A `Queue` that was a `LinkedList` refused null, and a key that held one was not found again. | Every queue was read as an `ArrayDeque`. | A vat writes a linked one with no length, which earlier releases read as before. They would refuse a new tag. |
| A record's `T[]` could not be used as a `String[]`. | It was read as its erasure. | It is read as an array of what `T` is. |
| `set.reversed()` added at the other end, and `map.tailMap(key)` took any key. | Only what was behind a view was checked for rules. | None: it is a known issue. Refusing such views stopped deployed programs that say `recent = recent.tailMap(cutoff)`. |
| A constructor changed a nested record at each reading. | The check asked the record's own `equals`, which compared ids. | All such checks compare part by part. |
| A record with a null `Optional` was saved, and could not be read. | Its constructor was tried with null, but is given an empty one. | It is tried with what it will be given. |

**Tests.** `SameAgainTest`, `RandomValuesTest`.

Release 0.6.0 [keeps what a row shares, and refuses ranges](../design/copies-of-a-row.md#sharing-and-views).
