# Moving a vat with many overdue timers ended every leader of its target

**How it showed.** A vat had 1.2 million timers waiting behind a parked one. At the cut of its move, each leader of the target ran out of heap, again after every restart.

Found by: an independent tester (a model), on real nodes.

**Cause.** A timer that rings at the target during the copy is kept in a row, and the cut set all those alarms again in one step. So did the end of a turn that was held for a large value.

**Fix.** They are set 16 at a time. Their rows are in the order of their ids and not of their deadlines, so none may ring before all are set. An alarm with a deadline of zero carries the work on, and so keeps later alarms waiting. It is saved, and a new leader goes on with it.

Reading the code found a second such step at the source, which sent the head of every object's queue of parked or paced turns at once. That now goes in pages too.

**Cost.** The kernel's other alarms wait meanwhile, as they do behind any overdue timers. There is a new kind of alarm, and a flag at the end of a move's row.

**Test.** `OverdueTimersTest`, `ManyQueuesTest`.
