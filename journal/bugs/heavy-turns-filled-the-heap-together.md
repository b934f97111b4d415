# Heavy turns in several kernels filled the heap together

Found by: a model that tried to break the limit on a turn's references, on a real node.

**How it showed.** Eight kernels each sent over half of the references that one turn may. Their node ran out of heap in five tries of eight.

**Cause.** The limit allows each turn the node's whole heap.

**Fix.** A turn that weighs over a quarter of its kernel's share claims its weight from one budget for the node, before it fetches any entry, and until its batch commits. Claims share half of the heap, and a larger one goes alone.
A turn that is refused has no effect. Its message waits as a held turn's does, and its vat asks again every 10 ms, keeping its place in a queue. The turn then runs once more. The kernel's other vats go on.

**Not chosen.** A limit by the kernel's share would refuse turns that work today. Blocking the loop would stop other vats, and perhaps the commit that frees the memory.

**Cost.** Such turns take turns on a node, one commit apart, and one that waits runs twice. A kernel whose commit stalls holds them up until it stops leading. Nothing stored changes.

**Tests.** `HeapWaitsTest`, `HeapBudgetTest`, and `ManyReferencesIT`, whose turns meet before they send.
