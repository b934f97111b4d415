# A held turn took effect after a pause and a rollback, with the bad version's code

**Showed.** Under load, an operator ran `pause`, `rollback` and `resume`. In three runs, 8 of 115, 5 of 148 and 9 of 143 waiting credits were
still doubled by the version that no longer ran. With a pause alone, 4 of 1,322 waiting calls had a `now()` from ten seconds before the `resume`.

**Cause.** A turn that reads the time, or has large values, is held with its finished effects. A pause left it in memory, and `TurnAttempt.approve`
checked the rules and the quota again, but not the version.

**Options.**
- Refuse in `approve` a turn that is over a second old. Rejected: a turn whose values take longer than that to write would never take effect.
- Compare `versionOf` when the turn is held and when it is approved. Rejected: that decodes the installation's row for each turn that reads the time.
- Drop the turn at a pause, and have `approve` ask whether its jar still runs. Chosen. It costs one lookup in a map.

**Fix.** The slice that finds a vat paused forgets its held turn, as that of an ending vat does, and the turn runs again after the `resume`.
`approve` asks `Surroundings.stillRuns`, which accepts the vat's current or staged jar. That also covers an upgrade, a trial and a rollback with no pause.

**Test.** `HeldTurnsAcrossChangesTest`. Each half of the fix has a test that needs it alone.

Found by: an independent test.
