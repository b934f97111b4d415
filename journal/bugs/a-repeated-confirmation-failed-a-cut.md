# A slow leader failed a backup or a search with "out of turn"

Found by: the [crossed random runs](../design/crossed-runs.md), in one of their first 133 that abandon.

**How it showed.** With no fault but one slow turn, the search for cycles failed with "kernel 1: it was asked to confirm out of turn". A backup and an archive's cut take the same step.

**Cause.** A command that hears nothing for a while asks again. The leader refused a second request to confirm while the first was under way, and only the second's answer still had a listener.

| Option | Verdict |
|---|---|
| The command starts the whole cut again | Rejected. Every kernel would cut again for one slow answer. |
| The second request replaces the first | Rejected. A late copy of a request could then take the answer from the live one. |
| **Both get the answer** | Chosen. A request that came after the confirmation already did. |

**Test.** `CutTest.aConfirmationThatIsAskedForAgain*`.
