# Eight refused deployments pushed a real one out of the audit log

**How it showed.** A deployer sent eight jars that were no jars, each with 2 MiB of `--reach`. Only a count remained of all its earlier deployments.

Found by: a review of the project's known faults.

**Cause.** A full share always gave up its oldest entry. Refusing had been [ruled out](../design/audit-log.md#trimming) for the whole log, since a script could then stop everyone for ten years.

**Fix.** With shares, a refusal stops only one holder's one action. So the turn that starts a change of a program or a service fails if its entry pushes out one of the last 30 days. No row changes its form, and a leader of 0.4.0 still drops.

That left ends, moves, decisions and the map's changes. Since 0.6.0 [they are refused too](../design/audit-log.md#trimming), whatever the age of the entries.

**Tests.** `LostAuditEntriesTest.aHolder*` and `aChangeThatTheLog*`.
