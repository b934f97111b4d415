# After an upgrade, `once` refused the retry of a request with a completed stage

**How it showed.** The older build ran `client.once("pay", () -> bank.pay(client.promise(completed)))`. After the upgrade the same line got `KeyReused` and `NOT_RUN`. No release did this.

Found by: an independent tester (a model), on real nodes.

**Cause.** The saved fingerprint counted the stage's decision, which is [now left out](stage-timing-refused-a-retry.md).

**Fix, undone.** An older key took any such request for a retry, which [answered other requests wrongly](older-key-answers-another-request.md). That was worse, since it met the release's keys, and only unreleased builds saved the keys that it helped.

**Test.** `SavedKeysTest.aCompletedStage*` shows that the release's keys answer such a retry.
