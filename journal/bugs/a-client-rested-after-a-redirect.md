# A client that was told its leader rested before it dialled

Found by: a fresh seed of `BusySleepersStormTest`, 77300150, whose calls took 7.5 s against a limit of 6.

**How it showed.** Regions were 131 ms apart, so each connection to another region took a second. The lead went to a deputy and came home while the client was dialling.
The kernel then served in the client's own region for three seconds before the client reached it. [An earlier reading](../design/confirming-input.md#second-reading) blamed the elections, which had ended by then.

**Cause.** A client's pause between attempts grows to a quarter of the trouble's age, and up to 3 s. It took that pause after a redirect too, here for 1.75 s.

| Option | Verdict |
|---|---|
| Reset the trouble's age at a redirect | Rejected. A client that can reach followers but not the leader would never slow down. |
| **Follow a redirect that names a leader after the quick pause, of at most 400 ms** | Chosen. A failed attempt still takes the long pause. |

**Fix.** That seed's calls are now answered after 4.5 s. A crowd of clients that lose one leader is spread out as before.

**Test.** `BusySleepersStormTest.aClientThatHasLongSoughtItsLeaderFollowsARedirectAtOnce`.
