# `abandon` ended a survivor that had many calls at its gate

Found by: an independent test of the kernel, on real nodes.

**How it showed.** 73,800 calls of 8 kB followed a lost one. Their kernel's node ran out of a heap of 512 MiB again and again while `abandon` ran.

**Cause.** The repair loaded every parked frame in one step, to find those that were relayed to the lost kernel. It also listed every position that frames waited for, as did a move whose source was lost.

**Fix.** Frames are looked at without being kept, 256 at a time. From version 5 on, a task on the agenda stands for the rest. A survey is not the last while a relayed frame has yet to be stranded.
Before version 5 the pages follow each other in one step, since a leader of the last release could not read that task.

**Test.** `BacklogsTest.manyCallsThat*`.
