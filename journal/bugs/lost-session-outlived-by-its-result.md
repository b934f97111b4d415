# A lost session's keyed call could run again while its result was still undecided

**How it showed.** A named session's keyed call ran in a survivor and returned a promise, and the session's kernel was abandoned. A key's lifetime later the name was accepted again, though that promise had not settled, so a retry would run anew.

Found by: a model that read the code.

**Cause.** The survey [held the refusals](lost-key-outlived-by-its-call.md) only for calls that had not been delivered, and for results that a shard awaited.

**Fix.** It also says whether a survivor owes a result that a lost caller had kept. That holds the refusals of sessions' names, and not those of `/call` keys, which only shards keep.

**Cost.** Nothing tells a session from a vat, so any lost caller that awaited a survivor holds them, such as a feed's reader. The command then says so. New names in the lost shards are refused until a lifetime after an `abandon` that finds none, or `--forget-keys`.

**Test.** `LongWaitsTest.aLostSessionsNameIsRefusedWhileThePromiseThatItsCallReturnedIsUndecided`.
