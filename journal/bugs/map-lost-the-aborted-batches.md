# A turn counted twice after an override of the map

**How it showed.** With `run_ahead`, an override lost a kernel's list of aborted batches. The kernel was then abandoned, and a neighbour kept the first run of a turn that had run again.

Found by: a review of the project's known faults.

**Cause.** A leader sent its list only once.

**Fix.** With `run_ahead`, every leader sends it again whenever the map answers from another term or after a silence. That is one small commit of the map for each kernel.
If the kernel is destroyed before the map is back, every copy of the list is gone.

**Tests.** `RunAheadTest.anOverrideOfTheMap*`.
