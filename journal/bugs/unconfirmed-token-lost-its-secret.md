# `token create` deleted the secret of a token that it had made

**How it showed.** The command ran in the first seconds after the second of two regions was lost. It failed with the words for a change that is held back, and deleted the secret. But the token was listed, and its name was taken.

Found by: an independent tester (a model), on real nodes.

**Cause.** The first attempt committed in the first region, [unconfirmed](map-in-two-regions-waits-after-a-cut.md). The leader then held the later attempts back as if they were new. And the command took every failure for a refusal.

**Fix.** A change that the map already has is answered as in force but unconfirmed. After a failure the command reads the map, and keeps the secret if the token is there.

**Cost.** Against a cluster that does not answer, the command fails ten seconds later. It then [still deleted the secret](unanswered-token-lost-its-secret.md).

**Tests.** `TokenCommandTest`, and `MapInTwoRegionsTest.noChangeIsConfirmedWhileTheSecondRegionIsCutOff`.
