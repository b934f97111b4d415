# After `ServiceFull`, later calls on the same reference ran

**Found by** an independent test of clients and connectors.

**How it showed.** With a small backlog, call 12 of 200 on one reference was refused, and dozens of later ones ran.

**Cause.** The queue rejected one call, and remembered nothing.

**Fix.** A lane object now names itself with each call. At a refusal the queue tells it to break, and refuses whatever it had already passed on, until it says that it has broken. So the queue keeps no row for a broken reference, and other references to the lane are whole. Release 0.4.0 cannot read these messages, so this waits for cluster version 5.

**Test.** `ServicesTest.aFullBacklogBreaksTheReference*`
