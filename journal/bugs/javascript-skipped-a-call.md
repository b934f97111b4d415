# When a WebSocket ended, one call was skipped and the next ran

**How it showed.** Of three calls on one account, the second's argument needed an answer from JavaScript. The socket closed, and the first and third ran.

Found by: an independent tester (a model), on real nodes.

**Cause.** Calls that have come are still sent for 30 s after the socket ends. Its end failed the argument, so that call was refused, which let those behind it go.

**Fix.** Once the socket has ended, the first call that the node refuses ends the sending.

**Cost.** Unanswered calls on other references that still wait in the node are then not sent either.

**Test.** `order.test.js`: "no call runs after one that the end of its socket has failed".
