# An object that slept through a version got zero or null

**How it showed.** Version 2 added `long limit = 100_000`, and version 3 migrated it. An account with no turn under version 2 got a limit of 0. A late `long` that became a `BigDecimal` was null in old rows.

**Cause.** The merged schema forgot that a part had been added by an upgrade, and so could still be absent.

**Fix.** Such a part is marked for good. An upgrade is refused if it would become null when absent, if it loses its initializer, or if a migration takes it as anything but `Optional`. A migration
that was accepted earlier parks an object that lacks the field. For a program that a release deployed, every part that its first version lacks counts as late.

**Cost.** More upgrades are refused, each with the change that makes it pass. A deployed migration that relied on zero now parks until its parameter is `Optional`. Schemas are stored with more marks.

**Tests.** `SleepingObjectsTest`, which also runs random chains of versions.

Found by: an independent review of cedfcb98, by models.
