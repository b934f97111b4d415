# A slowed client's worker was taken for dead

**Found by** an independent test of services and their workers.

**How it showed.** A process that also flooded a slow vat had calls that it had answered fail with "its worker's silence".

**Cause.** Heartbeats and reports waited behind the session's slowed calls.

**Fix.** An exchange with no reports goes ahead of those, and past the window. One with reports [must follow them](answer-overtook-its-methods-calls.md), so a bare heartbeat goes beside it. A session of its own would not do, since a method's arguments must belong to the program's client.

**Test.** `WorkersTest.aWorkerIsNotTakenForDeadWhileItsClientIsSlowed`
