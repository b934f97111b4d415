# Under `spread`, a kernel that was kept stayed in its heir's region

**How it showed.** `retire --into` another region was cancelled after the kernel had moved to its heir's nodes. It was led there for good, and with four regions it could have no replica in its own. Its region's clients paid a trip abroad for each call, and `status` said healthy.

Found by: an independent tester (a model), on real nodes.

**Cause.** Only the placement `region` brought replicas home. Under `spread` nothing had taken a lead out of its region, until every retiring kernel began to move to its heir's nodes.

**Fix.** The planner passes such a kernel's lead to its replica at home, or moves the leading replica there if it has none (`Planner.bringHome`).

**Cost.** One more change of leader, or one more move, after such a cancellation.

**Test.** `SpreadRetirementTest.aKernelThatIsOpenedAgainIsLedInItsNewRegion`.
