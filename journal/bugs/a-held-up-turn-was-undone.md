# A turn that its machine held up was undone

**How it showed.** It was read, and then shown by its test. A deployed turn whose thread stood still for 1.5 s failed with "it ran for more than 500 ms of processor time". Two seconds more
would have had it [accused](a-turn-stopped-leader-after-leader.md). A page fault on a stalled disk or a crowded processor is enough. No release did this.

**Cause.** The watchdog took any long stillness in a program's code for blocking. It also read the thread's clock before its stack, so a slow read of the kernel's that ended between the two was charged to the turn.

**Fix.** A deployed turn has nothing to block on, so its stillness counts only after 30 s. For any turn, the clock must not have moved when the stack has been read. A thread that only lacks a processor has to run to show its stack.

**Cost.** A deployed turn that deadlocks inside the JDK holds its thread for 30 s before anything is done. A class-path turn that stands still inside a native method for 1.5 s is still undone, since a page fault there looks like a slow read of a file, which counts toward its limit.

**Test.** `HeldUpTurnsTest`. The second reading of the clock has none.

Found by: a model that tried to break earlier fixes.
