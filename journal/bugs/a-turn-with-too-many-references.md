# A turn that sent or saved too many references ended its node

Found by: a model that read the code, and then ran it on a real node.

**How it showed.** On a node with 256 MiB, one turn read 250,000 references from its rows and sent them in a list. The node ran out of heap and exited. So it did when a turn copied 500,000 to other rows. Both were within every stated limit. With 200,000 and 400,000 it lived.

**Cause.** The limits count a reference as eight bytes. But each different one has an entry, and often a copy, a frame and the recipient's entry, which all stay in memory until the batch ends. The turn's own meter does not see that.

**Fix.** Such a turn fails with `TooLarge`, before its entries are fetched. The limit is one for each 580 bytes of the heap, and half that for sending, which is just above what worked. It follows the whole node's heap, since a kernel's share would refuse turns that work beside idle neighbours.
Repeats do not count: 300 sends of one list of 5,000 lived. Nor do a turn's new objects, or what its fields already had.

At the limit, nodes with 128 and 256 MiB each lived through both kinds of turn, twice. The send took up to 9 s.

**Cost.** A turn within about a fifth above the limit may have got through before, on an idle node. A step that is refused is parked, and runs on a larger heap.

**What stays.** Such turns in two kernels now [wait for each other](heavy-turns-filled-the-heap-together.md). One beside other heavy work can still fill the heap. The [last resort](a-turn-stopped-leader-after-leader.md) then applies.

**Test.** `TurnReferencesTest`.
