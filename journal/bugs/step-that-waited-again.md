# A step that waited again after an upgrade failed on an older result

**How it showed.** A step ran on a timer through an upgrade, and passed its promise on to the next step each time. The new version could not read the result, and the last step failed with `WrongType`. cedfcb98 had parked it, and a rollback then finished it.

Found by: an independent tester (a model), on real nodes.

**Cause.** [A step records the version that saved it](results-lost-across-versions.md), and the first timeout after the upgrade saved one of the new version.

**Fix.** A step records no version if it is passed a promise by a step that another version may have saved.

**Cost.** A caller's wrong value also parks those steps. Steps with new promises are not affected.

**Replaced** by [parking the step alone](../design/unreadable-results.md).
