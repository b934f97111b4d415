# Calls that had failed at their deadlines stayed in the backlog

**Found by** two independent tests on real nodes, of the clients and of the operator's tools. A reading of the design had suspected it.

**How it showed.** No worker served, and calls passed their deadlines behind another of their lane. They failed as `NOT_RUN`, but 20 s later `vatline services` listed two as waiting, and a small call in another lane got `ServiceFull`. An export listed such a transfer of 70 beside its refund, so a total of 1,000 read 1,070.

**Cause.** A lane's calls were a list with links in one direction, so only the first could leave. The others were answered and left in place until a worker took them.

| Option | Verdict |
|---|---|
| **A call that has a deadline also has a link to the call ahead, and leaves when it expires** | Chosen. Each turn does a bounded amount of work. |
| Drop the call's message, and pass over its link when the lane gets there | Rejected. One turn would walk any number of links, and links would pile up outside the backlog's limit. |
| Keep the call with no message and no weight, which 0.6.0 could read | Rejected. It leaves the count of waiting calls wrong, since 0.6.0 would subtract the call a second time. |

**Fix.** `LaneLines` has the links. Release 0.6.0 would not keep the new one right, so only calls that come from cluster version 7 on have it. An earlier call stays until it is first, as before.

**Cost.** One more row for each call that has a deadline and waits behind another.

**Test.** `SharedServicesTest.callsThatExpireBehindOthers*` and `aCallThatCameBeforeTheRaise*`.
