# The test of a browser's second copy failed now and then

**How it showed.** "A POST that the browser sends again by itself does not run twice" got `[2, 1, 'ran']`, and expected `[2, 1, 'Resent UNKNOWN']`. The call had run once, so no promise was broken.

**Cause.** The test was wrong. Its TCP relay closed whichever connection first brought bytes after the call had run. Chromium opens spare connections, and a web port's first handshake can take
a second. If that handshake's bytes came between the call's commit and its answer, the spare connection was closed, the answer passed, and the browser had nothing to send again.

**Fix.** The relay now speaks HTTP, and drops exactly the answer to the POST that a node took. The product is unchanged.

**Cost.** The browser reaches the relay without TLS. The file's other test still has a page call a node over TLS.

**Test.** `GatewayIT.fromBrowser`, which runs `gateway/browser.test.js`. Someone who did not write the change ran it:

| Run | Result |
|---|---|
| Ten times against one cluster, on four cores that two other clusters under faults kept full | All passed |
| With `ResendGuard` giving no ticket | Fails with `[2, 2, 'ran']` |
| With `ResendGuard` taking a ticket twice | Fails with `[2, 2, 'ran']` |

Found by: CI.
