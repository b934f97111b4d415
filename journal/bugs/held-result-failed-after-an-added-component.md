# A held result could not be read once its record gained a component

Found by: an independent test of upgrades, on real nodes.

**How it showed.** A generic outbox held a payment that had come as a promise's value. After an upgrade added a fee, the step that took it out was parked.

**Cause.** Results do not name their classes, so it was read as a map, which must have every component.

**Fix.** A record of no known class may lack a component, if it has exactly those that its reader's class once had in the same form.

**Test.** `UntypedRecordsTest.aResultThatCameBeforeAComponentWasAddedMayLackIt`.
