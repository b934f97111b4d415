# Web requests that waited filled a node's heap

**How it showed.** 380 POSTs of 119 kB that waited for their results ended a node. So did 100 WebSockets that sent during an outage. Eight large POSTs that waited kept others' from being read.

**Cause.** A POST kept its body, its parsed form and its room until it was answered, and small bodies were not counted. Each socket had its own 8 MiB for unsaved calls, outside any budget.

**Fix.** A body is parsed only when it can be sent, and is then let go. Until then it is counted, if it has over 4 KiB. One that holds room for 10 seconds while others wait gets 503.
Sockets share a 16th of the heap for what is unsaved. Calls that wait in the node for their arguments count once memory has run out. Answers that slow callers have not read make the cluster keep further results.

**Cost.** With many busy sockets each has less unsaved, so each is slower. Under pressure a POST can get 503 where it used to wait, and a batch can end with `Overloaded`.

**Tests.** `waiting.test.js`, run by `GatewayMemoryIT`.

Found by: an independent review of cedfcb98, by models.
