# Four things that still depended on an abandoned kernel

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A surviving feed failed every read until its next entry | Readers wait on one saved promise, and its place was lost. | A read makes a new promise if that one has settled. This also mends a `break`. | `ProgramsAndFeedsTest` |
| A failure that nobody had looked at was never listed, and its call stayed for good | The call had moved with its vat, and its record had not. The order to list it seeks the vat through its birth kernel, which was lost. | The survey tells the record's kernel where the vat is. Such a vat never moves again. | `FindingSurvivorsTest` |
| A vat had no name and no objects, and could not be ended | It was built for a lost shard after its kernel had heard of the loss. The answer was dropped, and with it the only reference to the root. | The builder holds the root until the shard has an heir, which has listed the vat by then. And until its first repair, a kernel leaves the weight in a dropped answer for the survey to find. | `NamesDuringRepairsTest` |
| Tickets stayed for good, with the references in their answers | A vat's old kernel was lost after it had handed over calls that were kept for a retry, and before the cut. The copy was deleted without their tickets. | They go with it, and the survey corrects the counts. | `HalfMovedVatTest` |

The last three were found by `sim --abandon`.

**Cost.** One row that stays, for each such vat and each kernel that had one of its records. A host has a new kind of saved step, and still runs the old one.

Found by: an independent review of cedfcb98, by models.
