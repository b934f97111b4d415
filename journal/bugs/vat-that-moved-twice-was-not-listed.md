# A vat that moved twice during one command was not listed

Found by: a model that read the code.

**How it showed.** In the simulator, a vat left its kernel just before each of a command's two readings. `parked`, `failures` and `vats` left it out, and named no silent kernel.

**Cause.** The [second reading](moving-vat-was-not-listed.md) was trusted. Nothing said whether a vat had moved during it.

**Fix.** A leader remembers the last 4,096 vats that it stopped for a move, and is asked for them after each reading. The command reads again until no vat has stopped during every reading.
Other vats' moves do not count, so a drain does not keep it going. After ten such readings it names that vat's kernel as silent. A new leader, which remembers nothing, costs one more reading.

**Cost.** One more small question to each kernel, and one more reading while vats move. The question is a new kind of query.

**Test.** `IncidentsOfMovingVatsTest.aVatThatDodges*` and `aListThatAVatDodges*`.
