# A result whose wait had timed out was never released

**How it showed.** A consumer polled an idle feed with a timeout. Each poll left a promise in the kernel, until the client was cut. In JavaScript that took about 26,000 polls, and a call that failed after its wait had been given up was listed nowhere.

Found by: an independent tester (a model), on real nodes.

**Cause.** A Java client pinned a result from its first wait until it settled. The gateway kept a result that had been asked for until it could be shown, also after JavaScript had disposed of it.

**Fix.** The Java client counts those who wait, and unpins at zero. A wait that was interrupted counts as over. A future that was cancelled or timed out no longer counts as a look at a failure. The gateway lets go of an unsettled result when it is disposed of.
That holds also if its call still waits in the gateway for an argument. A later tester found that such a call's failure was listed nowhere, and that an interrupted wait leaked.
The gateway still keeps a result until it settles if another waiting call mentions it, or if only a part of it was asked for. In the last case JavaScript is sent the failure, so it is not listed.

**Cost.** None.

**Test.** `ClientIT.resultsThatNobodyWaitsFor*`, and `GatewayIT` in `unseen.test.js`.
