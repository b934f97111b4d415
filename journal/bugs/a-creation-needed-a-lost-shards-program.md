# While `abandon` ran, a creation failed for want of its program

**Found by** a reading of [an earlier fix](calls-by-name-during-abandon.md), and then shown in the simulator.

**How it showed.** A vat's name and its kernel had both survived, but that kernel had not yet fetched the program, whose shard was lost. The creation failed with `Abandoned`, as did the calls on it.

**Cause.** A builder asked the lost kernel for the program until the last repair, and passed on the failure.

| Option | Against it |
|---|---|
| The fetch waits for the heir, as requests by name do | A kernel has one fetch of a program at a time, and the repairs use it for an adopted program. They would wait for themselves. |
| **The order looks again each second, and fetches once the shard has its heir** | Chosen. Its name's queue keeps it in order, and 0.6.0 has the step. |

Only the last was built. An order whose fetch was already on its way to the lost kernel waits in the same way, since a fetch can be repeated. If no survivor had the program, the creation fails with `NoSuchProgram`.

**Cost.** One host's turn a second for each such order, until the command has finished.

**Left.** Lists, and commands about programs, topics and rounds, still fail with `Abandoned` meanwhile.

**Tests.** `WaitingForAnHeirTest.aCreationWaitsForItsProgramsShard` and `aCreationThatWaitedFails*`.
