# A turn with no effect logged as if it had one

Found by: an independent test of the [node's budget](heavy-turns-filled-the-heap-together.md), on a real node.

**How it showed.** Twelve heavy turns wrote 21 lines that said "settled", and none was marked `(undone)`.

**Cause.** The mark went by how the program's code ended. But the kernel may still drop the turn: for a quota or a limit, or to run it again once it has memory or a confirmed time.

**Fix.** The lines wait for the kernel's decision (`Delivery.whenDecided`). A turn that takes effect and returns a failure is no longer marked.

**Cost.** A held turn's lines appear when it ends. If its leader stops first, only the next run's appear.

**Tests.** `UndoneLinesTest`.
