# A field that a release removed and added again did not count as late

**How it showed.** An object made while the field was gone lacks it. A later change of its initializer was accepted, so that such an object got another value than a twin that had had a turn.

Found by: a model that read the code.

**Cause.** The releases did not note which parts came late, so that is [worked out from a program's first versions](bug-stricter-checks-hit-old-programs.md). Only the first that had the class was asked.

**Fix.** Each loaded version that has the class must have the field. The same holds for a record's components.

**Cost.** None.

**Still open.** One turn loads at most 12 versions or 4 MiB, so a gap after those is missed. Taking every field of such a program for late would refuse harmless upgrades, some with any flag.

**Tests.** `RegistryTest.aFieldThatAReleaseRemoved*`, and `soDoesOneThatItRemoved*`, which is expected to fail.
