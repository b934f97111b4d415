# A small packet or value filled a node's heap

**How it showed.** A packet of 40 million one-byte messages ended the node. So could `value = vats.promise([value, value])`, thirty times, from JavaScript.

**Cause.** Only bytes were limited. A byte of a packet can become an object, and the gateway unfolded a slot again for each mention of it.

**Fix.** A packet's messages and acts are counted while it is decoded, and so is the memory of its names, texts and lists. An evaluation decodes and unfolds each slot once, and counts both what it reads and what the value
would unfold to. A result is evaluated only when the socket can take it, and a waiting call keeps its expression and not its values, so many small messages cannot each hold a copy of one large slot.

**Cost.** Limits that no value of the cluster reaches: 2,500,000 items, where one value may have 1,000,000. A call that waited behind another is evaluated twice.

**Tests.** `HostilePacketsTest`, and the last test of `memory.test.js`.

Found by: an independent review of cedfcb98, by models.
