# A dismissal or retry that had been done was reported as not done

**How it showed.** Just after a node was replaced, on a crowded machine, `failures --dismiss` said "dismissed 0" for an id that had just been listed, and exited with 1. That failed a run of CI.

Found by: a run of CI.

**Cause.** An operator's request is sent again if its answer is lost. The second finds its work done, and counts nothing. Told that a retry did not happen, an operator could repeat the payment by hand. That this caused the failure in CI is an inference, since its logs do not show a request's attempts.

**Fix.** The command counts what it saw before the request and can find nowhere after it.

**Cost.** If two operators deal with one incident at the same moment, both are told that they did. The audit log says which.

**Test.** `RepeatedDecisionsTest`.
