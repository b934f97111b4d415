# A cut that had ended refused the next

**Found by** the random runs, in which `cycles` was refused just after `abandon`.

**How it showed.** The refusal was "another backup is under way", though the command that made that cut had returned.

**The cause.** A backup or a survey told the replicas that its cut had ended, and returned without waiting. A later command could get there first.

| Option | Verdict |
|---|---|
| Have every command try again for a few seconds | Each would need the loop, and would be slow to report a real backup. |
| Wait for every replica's answer | A replica that hangs would hold up a finished backup. |
| **Wait for the answers, for a second at most** | Chosen. It costs one round trip. A replica that never hears of the end gives way after six seconds, as before. |

**Test.** `EndOfACutTest`.
