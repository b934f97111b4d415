# The oracle excused calls that no cut or loss had touched

Found by: a model that read the code.

| What it excused | Now |
|---|---|
| With a low hard cap, every call that never arrived | A kernel's observer hears of each cut. A call is excused only if its sender was cut, or a vat that resolved a promise on its way. |
| All that a vat did, if anyone had asked to move it to a kernel that was later lost | A move that fails with `MoveFailed` no longer counts, so the runs also check that such a vat has not moved. `NoSuchPlace` and `NoSuchVat` can follow a real move: taking those as refusals too gave ten false alarms in 600 runs. |
| Whatever one more `abandon` would mend, if it also freed a broken promise's entry | Only those entries are freed before the tables are checked. The manual says that they stay until the next command. |

A third of the runs of `sim --abandon` now also break promises, before, between and after the repairs.

**Cost.** `Observer` has one more method.

**Left.** A vat that really was in a lost kernel counts as affected for the whole run, since its places, its objects' rows and others' hints may still be there. With a low cap, any reference may still arrive broken.

**Test.** `OracleTest.aCutExcusesOnlyTheSendsOfTheVatThatWasCut`, and `LossReachTest`.
