# Two random runs that abandon still fail

**How it showed.** At 5470916f, `vatline sim --abandon --runs 1500 --seed 82000001` had two failures. In seed 82001468 the oracle says that m1662 overtook m402 at o5.21. In seed 82000160,
where vats are made, moved and ended around the loss, the kernels were still committing after ten simulated minutes.

**Cause.** Not traced. Either could be the product's, or the checker's.

**Fix.** None has been tried.

**Tests.** `RandomRunsTest.aLossAmongMovesKeepsOrder` and `aLossAmongMovesAndNewVatsComesToRest` are expected to fail. A change that only shifts these seeds can make them pass, and is no fix.
