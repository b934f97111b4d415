# After a move, a half-full vat was over its quota

**Showed.** Vats that held 1.5 MiB under a quota of 3 MiB were moved. In three runs, 4, 6 and 3 of 30 refused their first call, with "has saved 3908824 bytes".
Of 30 others, 4, 10 and 5 parked a `void` call. The first turn under a new quota did the same.

**Cause.** Until a vat has been weighed, its tables' size is 16 times a sample. `QuotaCheck` started the weighing, and refused the same turn by the estimate.

**Options.**
- Count the rows as a move copies them. Rejected: it reads each row, and leaves a new quota and a change of leader as they were.
- Let turns run until the weighing ends. Rejected: a full vat would get one free turn for each 128 of its rows, at each move.
- Have only a turn that the estimate would refuse wait for the weighing. Chosen.

**Fix.** Such a turn has no effect, and its message waits in its object's stall, as when it lacks memory. The vat is weighed to the end, 128 rows a step,
and the turn runs again. Nothing new is saved: a new leader runs the turn, and comes to the same wait.

**Costs.** A vat that is full, or seems so, answers nothing while it is weighed, once after each move.

**Test.** `MovedQuotaTest`.

Found by: an independent test.
