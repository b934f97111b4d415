# A second timer in a constructor never started in old objects

Found by: a review of what the journal admitted.

**How it showed.** An upgrade added a timer for a step that the constructor already started. It was accepted, and existing objects never ran it.

**Cause.** The check compared sets of names.

**Fix.** It [counts the ways](../design/what-migrations-must-prove.md) to each step and call, with the loops and conditions around them. It also follows libraries that were written for vats.

**Cost.** A change to a loop or a condition around such work needs `--vouch constructor:CLASS`.

**Tests.** `ConstructorWorkTest`, `MutatedProgramsTest`.
