# A payment by name passed the creation of its account

Found by: a model that read the code. Release 0.6.0 [judged it to be no bug](../design/skipping-lost-numbers.md), and an independent test then showed it on real nodes.

**How it showed.** A vat created accounts, and told a vat in another kernel each name. On three nodes with no fault, 262 and 100 of 620 payments by name got `NoSuchVat`. With one account in a turn, 3 of 20 did.

**Cause.** A creation goes by way of its creator's host, and the name goes straight to the payer. Text carries no fence, so the payer's lookup could reach the shard first. [An earlier fix](lookup-passed-its-create.md) covered only vats in one kernel.

**Fix.** A `lookup`, `service`, `beside` or POST that finds its name free waits at the shard, until every kernel has said that it has no creation of that name under way. It needs cluster version 7.
[The design](../design/names-and-order.md) has the options, the cost, what failed and what is left.

**Test.** `NamesAndOrderTest` crosses it with a move, a pause, a restore, `abandon` and absent kernels. Three of its tests are expected to fail. `NamesStormTest` runs it under every fault.
`BusyDirectoryTest` asserted that a lookup in another kernel fails, and now asserts that it succeeds.
