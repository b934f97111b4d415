# After an upgrade, a retry of `once` said that a payment had not run

**Found by** an independent test of clients, on real nodes.

**How it showed.** A process paid `Money(5)`, and died. The next had the upgraded jar, sent `Money(5, fee 0)`, and got `KeyReused`, as `NOT_RUN`. A migration, a widened type and an added parameter did the same.
The reverse was there too: after a migration from euros to cents, five cents got the result of five euros.

**Cause.** Two hashes were taken to be comparable, whichever types had written the values. A record's form was not hashed at all.

**Fix.** A fingerprint also covers its values' shapes. If those differ between two processes, the answer is `UNKNOWN`. See [the design](../design/comparing-requests.md).

**Elsewhere.** `failures` said `NOT_RUN` of the one-way calls in a repeat that could not be compared. That is now `UNKNOWN`.

**Tests.** `OnceAcrossProcessesTest.aRequestThatAnUpgradedJar*` and `fiveCents*`, `IgnoredResultsTest.aOneWayCallInARepeat*` and `FingerprintTest`.
