# Damage beside an empty disk asked for an override, though nothing could be lost

The gate stays shut if the empty and damaged disks could have held a commit alone. In two cases something else shows that they did not.

| How it showed | The evidence | What that left |
|---|---|---|
| A replica finds old damage in its checkpoint just after another has lost its disk. The third is intact. | The process remembers its term, and where its log ended. If the third has as much, the damage has lost nothing. | The third is a few entries behind. It now [borrows them](damaged-replica-kept-the-last-commits.md). |
| A new kernel's founder joins, and its log is damaged before the other two have joined. | The keepers know that an added kernel has confirmed nothing. | The map, and a cluster's first kernels. A [file of its own](damaged-founder-looked-old.md) now shows that the log had no term. |

The keepers' word can be out of date on a node that has been cut off from them since. So a process that has seen the group commit ignores it. That was read from the replica's status, which shows no commits while
it waits for an election: damage at that moment let it found the group again beside a founder that had never joined, and lose every commit. It is now read from the log.

**Cost.** None: both only open the gate sooner.

**Tests.** `HiddenDamageTest` and `DamagedFounderTest`.

Found by: a model that reviewed cedfcb98's code and the faults that its documents admitted.
