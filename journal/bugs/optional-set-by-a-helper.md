# An `Optional` that a constructor's helper set was empty in old objects

Found by: an independent test of programs and upgrades, on real nodes.

**How it showed.** An upgrade added an `Optional` field, which a method that the constructor calls set to a constant. It was accepted, and old objects had none.

**Cause.** Every `Optional` was excused, though the reason holds only for one that is set from a parameter, which old objects were never given.

**Fix.** The check follows each value that a constructor assigns. Unless it is empty or comes from a parameter, a migration must assign the field.

**Cost.** A constant that a parameter only chooses needs a migration or `--vouch empty:FIELD` too.

**Tests.** `FirstValuesTest.anOptionalThat*`.
