# A vat went back to the old version when it moved

**How it showed.** In an upgrade's second round, a vat moved from a kernel that had switched to one that had not. It answered "second", and then "first".

**Cause.** The target was only asked whether it had some version, and only before the copy.

**Fix.** The cut names the version that the vat has at the source. While the target has that one staged, it runs the vat with it. Every kernel has it staged before any switches.
Holding the vat until the target switches would make it wait for the program's shard, which may be cut off or lost.

**Cost.** The cut's frame and a moved vat's row have one more field.

**Test.** `ProgramsAcrossMovesTest`.

Found by: an independent review of cedfcb98, by models.
