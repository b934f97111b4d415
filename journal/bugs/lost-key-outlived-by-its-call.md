# A keyed call that waited through `abandon` could run twice

**How it showed.** A keyed call waited in a surviving vat's promise, and the kernel with its key was abandoned. `KeyLost` ended a key's lifetime later, a retry was accepted, and both calls ran. So did a named session's.

Found by: a model that read the code.

**Cause.** A key's lifetime starts when its result settles, but the refusals counted from the repairs.

**Fix.** The last survey says whether a survivor still owes a lost shard an answer, or holds an undelivered call whose result a lost kernel kept. If so, the command stops the refusals from ending, and says so.
They end a lifetime after a later `abandon` that finds neither, or with `--forget-keys`.

Two other ways were rejected on paper. A mark on each keyed call would not be on those that a release has saved, and every kernel would have to report when its last one had gone. Refusing until an operator acts, always, would stop a third of new keys for no reason after most losses.

**Cost.** Nothing tells a session's call from that of a lost vat which kept its result, so such a call holds the refusals too. The front desk has a new method, and the command one more round of calls.

A call that [has run and returned an undecided promise](lost-session-outlived-by-its-result.md) holds only sessions' names.

**Test.** `LongWaitsTest`.
