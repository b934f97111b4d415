# A constructor's loop over constants excused an empty table

Found by: an independent test of [the last fix for loops](loops-and-inner-classes-passed-the-check.md) (by a model), on real nodes.

**How it showed.** A constructor newly said `Map.of("*", 1000L).forEach(limits::put)`, and the migration copied an empty map. The upgrade was accepted, and 999,999 passed the limit. So it did with a plain `put` beside a second constructor.

**Cause.** A migration's loop counted unless every constructor was sure to fill the field.

**Fix.** It counts only if no constructor may fill the field outside a loop over one of its parameters, or over a part or a view of one.
At first anything that was made from a parameter counted, and a second test showed the same wrong payment with `Map.of("*", limit)`. Now what is not known to be a part is refused.
A third showed it with `i <= given.size()`, so the loop's condition must also be one that an empty parameter fails at once.

**Tests.** `FirstValuesTest.aLoopDoesNotStandFor*`, `noLoopStandsForALoopOverWhatIsMadeFromAParameter` and `aLoopStandsOnlyFor*`.
