# A session read all its labels in one step

Found by: reading the kernel's [scans](../design/bounded-steps.md).

**How it showed.** A client with 6,000 labels came back, and one step passed the rig's budget of 2,500 rows. Millions would fill the heap, of one leader after another.

**Cause.** As an incarnation began or ended, every label was read, marked as unclaimed and put into an event. The rows that say how far each claimed object's calls have been given were also removed all at once.

**Fix.** `LabelWalk` takes 256 labels in a step, and the session's row keeps its place. It waits while the client is behind with its events. No open call is given out or failed meanwhile.
The lease follows the last label, as it always did. Clients wait for that, so they need no change. The first page is taken at once, so a session with few labels is as before.

**Cost.** A new optional field in the session's row, so it needs cluster version 5.

**Tests.** `BacklogsTest.aClientWithManyLabels*`, `callsOnItsManyObjects*`.
