# With two regions, a copy that was not saved confirmed a change of the map

**How it showed.** The map's third replica was down, and the other disks of its region had hung. A new token was confirmed, though only the first region had it on a disk.

Found by: a model that read the code.

**Cause.** A node's [copy stands in for that replica](map-in-two-regions-waits-after-a-cut.md), and a node gave the version that it had in memory.

**Fix.** It also says whether it has saved that version, and only a saved one counts.

**Cost.** One byte in the answer to a ping. Such a change waits for one more sync.

**Test.** `MapInTwoRegionsTest.aCopyThatIsNotSavedConfirmsNothing`.
