# A turn's garbage got it blamed for a full heap

**How it showed.** A turn that reads a large value, or is on the class path, may make any amount of garbage. If something else filled the heap meanwhile, the turn had "allocated a quarter of it", and was parked until an operator came.

Found by: a model that read the code.

**Cause.** The [last resort](a-turn-stopped-leader-after-leader.md) counted all that the turn had allocated.

**Fix.** It counts only what came after the heap was last seen half free, garbage and eden included. A turn that fills the heap allocates about half of it after that. Making the charge a mere suspicion would have cost a second node for each guilty turn.

**Cost.** None. A turn that makes a quarter of a heap of garbage while more than half is in use can still be blamed, but such a turn is undone at its next check.

**Test.** `HeapBlameTest` has an innocent turn and a guilty one.
