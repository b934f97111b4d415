# After an upgrade, `once` refused the retry of a request with a completed stage

**How it showed.** The older build ran `client.once("pay", () -> bank.pay(client.promise(completed)))`. After the upgrade the same line got `KeyReused` and `NOT_RUN`. No release did this.

Found by: an independent tester (a model), on real nodes.

**Cause.** The saved fingerprint counted the stage's decision, which is [now left out](bug-stage-timing-refused-a-retry.md).

**Fix.** A request that leaves out a decision carries an empty group, which adds nothing to its sum. An older key takes a request with groups for a retry.

**Cost.** While an older key lasts, it [does not notice](bug-older-key-answers-another-request.md) that such a request is another one. It still refuses a retry whose stage had completed in the first attempt and has not in this one.

**Test.** `SavedReplicasTest.anOlderKeyDoesNotRefuse*`.
