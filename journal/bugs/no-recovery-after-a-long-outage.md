# After a long outage, a cluster that carried its load never caught up

**How it showed.** Three nodes with one replica on four cores, under the load of `bench recover`, with the hot region cut off for 120 s. The backlog went on rising after the heal.

**Cause and fix.** The backlog moved to the receiver's gate, where a call costs far more, and grants did not count it. [Working off a backlog](../design/working-off-a-backlog.md) has the changes that mended this, and their cost.
Nothing further was needed. These single runs confirm it, on the same four cores of a busy machine.

| Build | Scale | Frames at the heal | Afterwards |
|---|---|---|---|
| cedfcb98 | 23 | 0.99 million | 1.60 million and rising after 200 s |
| With those changes | 30 | 1.29 million | 3,507 after 60 s |

**Test.** `BusyClusterTest` holds the backlog to its senders on slow simulated machines.

Found by: an independent review of cedfcb98, by models.
