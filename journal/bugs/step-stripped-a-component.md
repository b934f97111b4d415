# After a rollback, a record lost a component on its way to a step

**How it showed.** The older version passed a payment with a fee of 25 to a step, which moved it to another table. After the next upgrade its fee was 0. Calls, results and resolutions stripped it too.

Found by: an independent test of programs (by a model), on real nodes.

**Cause.** Unknown components were written only into fields, rows and a feed's read. The turn that stripped one overwrote nothing, so no loss was counted.

**Fix.** Every writer of a turn now [says what it writes for](../design/provenance.md). Steps, results and resolutions carry the component. A turn that would send it in a call or a blueprint is parked, and so is one that passes on a changed copy.

**Cost.** More turns wait after a rollback. So does a step of the older version that is given such a record, or reads it from a result.

**Tests.** `UnknownComponentsTest`, `RandomHistoriesTest`.
