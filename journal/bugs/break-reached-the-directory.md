# `break` on a move left a vat that nobody could end

**How it showed.** An operator broke the promise of a move that hung. The move completed, the directory kept the old kernel, and `vats end` then freed the name and failed.
Breaking another promise of the move made the shard take turns without a pause. `why` said that the move waited for room on a connection.

**Cause.** The directory is an ordinary vat, so `break` acted on its insides. It freed a name before it knew the outcome, and waited again for promises that had settled.

**Fix.** `break` declines a promise that a host decides. A name is freed only once its vat has ended, and later requests about it wait for that. A settled move is never waited for.

**Cost.** After `end`, a `create`, a `lookup` or a `list` of that name waits for the vat's kernel. Hosts have a new table.

**Test.** `DirectoryAndMovesTest`.

Found by: an independent review of cedfcb98, by models.
