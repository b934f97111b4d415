# A placed vat moved with no `--force` once its shard had been abandoned

**How it showed.** `vats move` refused a vat that was created with `--kernel`. After the kernel with its name was abandoned, the same command moved it.

Found by: an independent tester (a model).

**Cause.** Only a vat's listing says whether it was placed. The heir listed a survivor with no such record, which any request could move.

**Fix.** The heir lists it as one that may have been placed, and the refusal says so. The other way is for the vat's own kernel to keep the record too. It would have to travel with each move and hear of each vat that is put
beside it, and no vat that exists has one.

**Cost.** A survivor that was never placed needs `--force` too. So does one that arrived from a lost kernel before its shard had heard of the move. The balancer leaves both alone, as before.

**Test.** `PlacedVatsTest.aPlacedVatWhoseShardWasLostMovesOnlyByForce`.
