# An `abandon` that was run again ended a trial in silence

**Found by** an independent test, on real processes.

**How it showed.** The command was killed after its first survey and run again, as the manual says. The trial's vats ran the old code again, and neither run said so. That happened in three runs of three.

**Cause.** The relisting makes the notes and also removes their cause. The command kept them in memory, and printed them last.

| Option | Verdict |
|---|---|
| Print the notes as soon as the relisting returns | Done. It is not enough if the command stops during the relisting. |
| Keep them in a new table until a command has shown them | Rejected. It needs a new saved form, and nobody can tell that a note was read. |
| **Also enter each in the audit log** | Done. The turn that finds the cause saves the entry, in a form that exists. |

**Test.** `NotesOfAnAbandonTest`.
