# A guessed timer cancelled any step of its vat

**Showed.** A caller was given one `Timer`, and sent back the next few numbers to a method that cancels one. A step that was to release money never ran, and nothing was listed.

**Cause.** A timer was its step's id, and ids are in sequence.

**Fix.** A vat gets a secret with its first step, and a timer is the id enciphered with that (`TimerSeal`). A guess names a step about once in 2^48 tries for each that waits. A second
component in `Timer` would have been simpler, but would have changed tables' keys, and broken programs and clients that keep only the number.

**Cost.** About 17 more bytes in the row of a vat that has had a step.

**Steps from before the secret.** Their true timers are their plain ids, so at first they could still be guessed. Now such a timer counts only if the turn has read that very object from its vat's fields, rows or steps
(`UnsealedTimers`). Any other is refused when it is cancelled, saved or sent, so a guess never becomes saved data. Timers that clients hold, and bare numbers, are lost.

| Rejected | Why |
|---|---|
| A new saved form, and sealing old timers as they are read | That changes a timer's `id()` and what it equals. A row that is keyed by it would silently not be found. |
| A migration that rewrites them | The same, and stored bytes do not say which record is a `Timer`. |
| Failing a step that cancels one | It would lose the rest of its work. It is parked alone, and a retry gets through once the timer has fired. |

**Test.** `TimersTest`.

Found by: an independent review of cedfcb98, by models.
