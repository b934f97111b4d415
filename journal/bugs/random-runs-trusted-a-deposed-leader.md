# The random runs reported a lost result that was not lost

**How it showed.** One of 22,000 runs said that a waiter never woke. It had twins and moves of vats, so it looked like a result lost in a move. A trace of the frames showed that the step had run and committed.

Found by: the random runs.

**Cause.** It was in the simulator, and not in the product. A retired or abandoned kernel has no rows left to read at the end, so the recorder kept the steps of the leader that had opened it last.
A node was paused just as it won term 3. Terms 4 and 5 ran the step and retired the kernel. Eight seconds later the node woke, read the acknowledgment that had been waiting, and opened the kernel on its old rows.
Such a leader can commit nothing, but the recorder took its steps for the last, and so forgot one.

**Fix.** The recorder keeps the steps of the leader with the highest term. With only that changed, the same run passes. The mistake could also have hidden a wrong step from the oracle.

**Cost.** None.

**Test.** `LastLeadersTest`.
