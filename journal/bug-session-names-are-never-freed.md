# An expired session's name is never freed

**How it shows.** A token's holder that gives each process a new session name is refused with `NotAllowed` once a shard of the directory lists 100,000 of them, though those sessions have expired. A name that it has used still works, in the kernel where it was first opened.

Found by: an independent tester (a model), as a lead. The simulator confirms it.

**Cause.** Nothing tells the name's shard that its session has ended.

**Not fixed.** A process asks the shard for the kernel, and attaches there later. If the name were freed in between, a second process could open it in another kernel, and each would run the same key once. A safe release needs the kernel to check each attachment against the shard's claim, which is a change of the protocol.

**Test.** `OnceTest.anExpiredSessionsNameIsFree`, expected to fail.
