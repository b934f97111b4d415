# Results that were passed with `vats.promise` were never forgotten

Found by: an independent test of the clients and the web port.

**How it showed.** About 107,000 awaited calls of `v.add(vats.promise(v.one()))` ended a session with `ConnectionCut`, though it held one reference.

**Cause.** Only results of calls could be forgotten. What JavaScript wrote could not, and it kept the results that it mentioned.

**Fix.** A written slot counts the slots in it that may yet lead to a reference, and can be forgotten once there are none.

**Tests.** `memory.test.js`, "plain results that were passed as promises are forgotten too".
