# A turn's frames for its own kernel took three rows each, in one batch

Found by: an independent test of the limit on copies, on real nodes.

**How it showed.** A turn just within the limit took 38 s to deliver, and its kernel changed leader.

**Cause.** Each copy of one of the kernel's own promises sends it a watch. A step acts on only 2,048 such frames, but it parked each of the others with an obstacle and a task. That takes more of the heap than acting on them.

**Fix.** From cluster version 5 they are parked in lots of 256, with one row, obstacle and task for a lot. A later step gives one lot's frames their own rows. A lot starts at a multiple of 256, so the gate finds a position's lot with no index.

**Cost.** Those frames are written once more.

**Test.** `TurnSizeTest.aTurnJustWithinTheLimitIsDeliveredInShortSteps`.
