# `once` refused a true retry if a stage that it passed completed at another moment

**How it showed.** Two processes ran `client.once("pay", () -> bank.pay(client.promise(approval)))`. In the second, `approval` had completed already, and it got `KeyReused`.

Found by: an independent tester (a model), on real nodes.

**Cause.** A stage that completes inside a block adds its decision to the block, and so to the fingerprint.

**Fix.** The fingerprint leaves such decisions out. They are also sent after a keyed block, since a repeat's own steps never run.

**Cost.** One more small request for each.

**Test.** `OnceTest.whenAStageCompletesDoesNotCount`.
