# A missing part of a result said that its call had not run

**How it showed.** In JavaScript, `await account.deposit(5).cents` rejected with `NOT_RUN`, though the deposit had run. A handler that sends again on `NOT_RUN` pays twice.

Found by: an independent tester (a model), on real nodes.

**Cause.** The gateway gave one failure for a path that leads nowhere, whether a later call needed it or it was only being read.

**Fix.** If it is only being read, the certainty is `UNKNOWN`. A call that needs it still has `NOT_RUN`.

**Cost.** None.

**Test.** `GatewayIT`, in `calls.test.js`.
