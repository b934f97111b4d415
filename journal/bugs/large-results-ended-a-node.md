# A few large results at once ran a node out of heap

**How it showed.** Eight POSTs, or eight WebSockets, each fetched a list of 490,000 small records. A node with 512 MiB and four web threads exited. So could a text that is six times as large in JSON.

Found by: an independent tester (a model), on real nodes.

**Cause.** Each web thread decoded a whole result into maps, copied those, and built its JSON three times over. The budget saw only the finished bytes, and let each session have one answer of any size.

**Fix.** One web thread at a time decodes values of over 128 KiB. A POST's JSON is measured first, and made once if there is room. A session's one answer beyond the budget may be at most a quarter of it.

**Cost.** Large results take turns, and a thread's other callers wait with it. JSON is generated twice. An answer whose JSON is over a quarter of the heap always fails with `Overloaded`.

**Test.** `GatewayMemoryIT.largeResultsOnEveryWebThread*`.
