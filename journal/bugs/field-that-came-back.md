# A field that a release removed and added again did not count as late

**How it showed.** An object made while the field was gone lacks it. A later change of its initializer was accepted, so that such an object got another value than a twin that had had a turn.

Found by: a model that read the code.

**Cause.** The releases did not note which parts came late, so that is [worked out from a program's first versions](stricter-checks-hit-old-programs.md). Only the first that had the class was asked.

**Fix.** Each version that has the class must have the field. The same holds for a record's components. One turn loads at most 12 versions or 4 MiB, which at first missed any later gap.
Taking every field of a longer history for late would have refused harmless upgrades. So the check now waits for a step for each version, whose jar is loaded away from the kernel's thread.

**Cost.** The first jar that is sent for a release's program with three or more versions waits until each of them has been loaded, once. Hosts have one more kind of step.

**Tests.** `RegistryTest.aFieldThatAReleaseRemoved*`, `aFieldThatAReleaseRemovedIn*` and `aFieldThatAllOf*`.
