# A wrong clock ended the refusal of lost keys

**How it showed.** A kernel was abandoned, and a session that it had held was refused with `KeyLost`. The clocks then jumped two days ahead. The session was admitted, so its keyed requests could run again.

**Cause.** The refusal ended at an instant, and so counted the [leaps](wrong-clock-expired-keys.md) that a key's life leaves out.

**Fix.** It asks its kernel whether a key's lifetime has been measured since the wait began.

**Cost.** Like a key, the refusal can last longer than its time. `abandon --forget-keys` still ends it.

**Test.** `LostKeysAndClocksTest`.

Found by: a model that tried to break earlier fixes.
