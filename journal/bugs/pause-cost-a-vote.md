# A pause of a few seconds and then one lost machine stopped a kernel

**How it showed.** A node was paused for five seconds, and another was lost before it woke. The two that were up had every commit, and waited for an override. The first release went on.

Found by: an independent tester (a model), in the simulator and on real nodes.

**Cause.** A voter lost its vote after three silent seconds, whatever the reason, and only both of the others can give it back.

**Fix.** A leader can tell a paused process from a dead one: its connection stays open and TCP acknowledges the bytes, but pings go unanswered. Such a voter keeps its vote for 15 s. If its machine goes silent or the connection
closes meanwhile, it loses the vote at once. This only chooses when a change of members is proposed, so a wrong guess cannot lose a commit.

Having forgotten nothing is not itself a reason to give a replica its vote back. [The argument](second-failure-needs-an-operator.md) needs no restart of the replica that was away.

**Cost.** A node that restarts in the first 15 s of another's pause waits until the paused one wakes or is restarted. That was 3 s. A cut that leaves TCP answering, as a proxy can, looks like a pause. Only Linux shows what TCP has
heard, so elsewhere nothing changes. Nor does it for a suspended machine.

**Why that cost is kept.** No rule removes it: a restart beside a silent voter is [the case of the first seconds](../design/rejoin-gate.md#why-the-first-seconds-still-need-an-operator), whatever the reason for the silence.
So only the length of the window can be chosen, and undoing the fix would bring back the worse wait:

| A paused voter keeps its vote for | In seconds 3 to 15 of a pause, this stops a kernel | It ends |
|---|---|---|
| 3 s | Another node is lost | Only with an override, at the operator's risk, though the paused node has woken |
| **15 s** | Another node restarts | By itself when the node wakes, or when its process is restarted. Its machine is up, and `status` names it. |

**Tests.** `SecondFailureTest`.
