# A map that was made again founded a kernel for the second time

**How it showed.** Every folder was empty but one node's, and that node had not yet heard that some kernel had begun. The kernel started empty with no `init`, and confirmed calls.

Found by: a random run, whose seed was first put down to the simulated network.

**Cause.** Keepers that had lost their records took the word of whichever nodes answered for the whole truth.

**Fix.** Keepers that find that they have lost records count every kernel of the map as begun. They find that out if a node knows of a beginning or a charter that they lack, or if they have no records after an override.
A node founds a kernel only once the keepers have answered for a map that has that kernel, since an earlier answer may be from before they knew of it. The only keeper saves its evidence that the cluster exists before it acts on it.

Waiting for every node would not do: all can be ignorant, and a dead one would hold the map up for ever.

**Cost.** A kernel that had been added and not yet founded when the map lost its records needs an `override`, which loses nothing. A new kernel waits for one more answer from the map.

**Tests.** `ForgottenPastTest.aMapThatIsMadeAgainFoundsNoKernelThatItsWitnessHadNotHeardOf` and the one after it.
