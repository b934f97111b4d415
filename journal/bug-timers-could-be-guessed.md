# A guessed timer cancelled any step of its vat

**Showed.** A caller was given one `Timer`, and sent back the next few numbers to a method that cancels one. A step that was to release money never ran, and nothing was listed.

**Cause.** A timer was its step's id, and ids are in sequence.

**Fix.** A vat gets a secret with its first step, and a timer is the id enciphered with that (`TimerSeal`). A guess names a step about once in 2^48 tries for each that waits. A second
component in `Timer` would have been simpler, but would have changed tables' keys, and broken programs and clients that keep only the number. A step that was saved before its vat had
a secret is still cancelled by its plain id, unless it waits for promises.

**Costs.** About 17 more bytes in the row of a vat that has had a step. Delayed steps that were saved before the upgrade can be guessed until they have run. That cannot be cured: their
true timers are those very numbers, and are held by clients and in saved state, where no release noted which steps had been given one.

**Test.** `TimersTest`, in which `norDoesAGuessCancelAStepFromThen` is expected to fail.

Found by: an independent review of cedfcb98, by models.
