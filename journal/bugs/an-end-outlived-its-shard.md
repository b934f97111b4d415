# An `end` that waited through `abandon` ended a later vat

**Found by** a reading of the [stamps' design](../design/ends-and-creations.md), and then shown in the simulator.

**How it showed.** A bank sent `end` for a free name, and had a payer create that account and pay into it. The `end` waited in a cut. The kernel that kept the name was destroyed and abandoned,
and the `end` reached its heir, which ended the account with its confirmed deposit.

**Cause.** Only the shard had the creation's stamp. The heir listed the vat with none, and any `end` beats that.

| Option | Against it |
|---|---|
| Each vat keeps its stamp, and tells the heir | It changes the rows of vats, their moves and the order to build, for a case that takes a destroyed kernel. |
| Fail every `end` that meets a lost shard | One that is still in a vat's link when the repairs end meets the heir directly. |
| **The heir stamps each vat that it lists with its own clock** | Chosen. |

Only the last was built. No frame outruns the clock, so the vat's kernel has had its creation's stamp, and the heir has had it from there. A shard that survives keeps the stamps that it has.

**Cost.** One row for each inherited name. An `end` that is sent while `abandon` runs, for a name that a lost kernel kept, can now fail with `EndOvertaken` although its vat is older. Repeating it works.

**Test.** `NamesAndOrderTest.anEndThatWaitsThroughTheLossOfItsShardSparesALaterVat`.
