# A change whose program's shard was lost stayed half made

**How it showed.** A program's shard was lost in the middle of an upgrade. After `abandon`, `programs` showed one version, while survivors ran the staged jar for calls that it could not read, or had not switched. That lasted until someone repeated the change.

Found by: a model that read the code.

**Cause.** The heir learned the program from the kernels that ran it, and sent nothing back.

**Fix.** Once the heir has heard from every kernel, each one with a staged jar fetches the program again. So all switch if any had, and otherwise all drop the jar.

**Cost.** `abandon` sends that program's jar to those kernels. Hosts have two new saved steps.

**Test.** `ProgramsAndFeedsTest.everySurvivorRunsOneVersionAfterAnUpgradeHasLostItsShard`.
