# A list that a field shared with a record came back as two

**How it showed.** After `current = batch.cents()`, later turns' additions to `current` missed the batch.

Found by: an independent test of programs (by a model), on real nodes.

**Cause.** Both places were given one list, and the record's constructor copied it. The trial reading checked only types.

**Fix.** What the trial read is walked beside what was written, and the turn fails if one object has become two. Counting shared places would not do, since reading makes immutable lists mutable and so adds some.

**Cost.** One more walk of an object's fields, if they share anything.

**Test.** `SameAgainTest`.
