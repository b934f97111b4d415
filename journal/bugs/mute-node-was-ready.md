# A node that nobody heard said that it was ready

Found by: an independent test on real nodes.

**How it showed.** Under `spread`, one region's outgoing traffic was cut. Its node's `/readyz` said 200 for 55 and 60 s, in which every call to that node hung.

**Causes.** There were two.

- Readiness asked whether a node was cut off only if it had no replicas. A mute node's followers still hear their leaders, and so counted as working.
- Any message about the map ended a node's isolation. The map's leader calls on a node that has not checked in, twice a second, so in the simulator a mute node never took itself for cut off.
  It cannot fetch a newer map either, so it would have gone on taking revoked tokens.

**Fix.** A node that is cut off is ready only if it has a kernel to itself. Only an answer ends its isolation: the answer to a check-in, the version of a node that is no keeper, or an echo.
While the map is silent, a node answers any other message about the map with an echo, which every release returns.

| Option | Verdict |
|---|---|
| Not ready once check-ins go unanswered | Every node would leave its load balancer while the map is down, though calls do not need the map. |
| Ignore the version that the map's leader tells | A mute node does not know who leads after a change. |
| Answer every message with an echo | It worked, but sent packets that show nothing new, since only a keeper tells its version unasked. |
| **Echo only what may be unasked** | Chosen. It changes no packet. |

Under `spread` only another region's answer counts, and three rounds of pings can miss those regions by chance. So after two rounds a node also asks the other replicas of one of its kernels.

**Test.** `ReadinessTest.aNodeThatHearsItsLeadersAndIsNotHeardIsNotReady`.
