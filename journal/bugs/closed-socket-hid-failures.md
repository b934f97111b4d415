# Failures were listed nowhere after a WebSocket had closed

Found by: a record of clients' calls on real nodes.

**How it showed.** A caller awaited three calls and hung up, while a fourth waited in the gateway for its argument. The three then failed, and were not in the operator's list.

**Cause.** A result counted as seen once it was asked for. The waiting call kept the session open, so the gateway still took those failures for its caller.

**Fix.** A result is seen when it is sent. A conversation that can send no more gives up all that was asked for.

**Test.** `unseen.test.js`.
