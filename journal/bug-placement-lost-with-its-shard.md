# A placed vat moves with no `--force` once its shard has been abandoned

**Open.** Nothing is lost, and no answer is wrong.

**How it showed.** `vats move` refused a vat that was created with `--kernel`. After the kernel with its name was abandoned, the same command moved it.

Found by: an independent tester (a model).

**Cause.** Only a vat's listing says whether it was placed. The heir lists a survivor with no such record, like a vat of the first release: the balancer leaves it alone, and any request moves it.

**What a fix needs.** The vat's own kernel would have to keep the record too, and hear of each vat that is put beside it. Refusing all survivors of a lost shard was not built, since most were never placed.

**Test.** `PlacedVatsTest.soItDoesIfItsShardWasLost` is expected to fail.
