# A change of `--reach` whose shard was lost left kernels with different reach

**How it showed.** A program's shard was lost when a new `--reach` had got to only one survivor. After `abandon`, the program's vats could look a name up in one kernel and not in another, and nothing would have ended that.

Found by: a model that read the code.

**Cause.** The heir took the reach of the first kernel to tell it of the program, and only kernels with a staged jar fetched the program again.

**Fix.** The heir sends its reach to each kernel that tells it of another. The command notes which reach is in force, and asks for the change to be repeated.

**Cost.** One call to each such kernel.

**Test.** `ProgramsAndFeedsTest.everySurvivorHasOneReachAfterAChangeOfItHasLostItsShard`.
