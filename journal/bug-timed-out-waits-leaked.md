# A result whose wait had timed out was never released

**How it showed.** A consumer polled an idle feed with a timeout. Each poll left a promise in the kernel, until the client was cut. In JavaScript that took about 26,000 polls, and a call that failed after its wait had been given up was listed nowhere.

Found by: an independent tester (a model), on real nodes.

**Cause.** A Java client pinned a result from its first wait until it settled. The gateway kept a result that had been asked for until it could be shown, also after JavaScript had disposed of it.

**Fix.** The Java client counts those who wait, and unpins at zero. A future that was cancelled or timed out no longer counts as a look at a failure. The gateway lets go of an unsettled result when it is disposed of.
It still keeps one until it settles if its call has not left the gateway, if another waiting call mentions it, or if only a part of it was asked for.

**Cost.** None.

**Test.** `ClientIT.soAreResultsThat*`, and `GatewayIT` in `unseen.test.js`.
