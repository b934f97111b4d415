# One node with a mistyped cluster name ended running clients

**How it showed.** A node was rebuilt with the wrong name in its `[cluster]` table. The other two served on. At the next failover a client dialled it, and ended with `ConnectionRefused`.

Found by: an independent tester (a model), on real nodes.

**Cause.** The client took a refusal for its cluster or its version to be what every node would say.

**Fix.** A client that has a session ends only once so many of its kernel's nodes have said so that no majority is left. Until then it tries the others.

**Cost.** After a change of release, an old client ends a moment later. If most of its kernel's nodes are down or gone, it waits.

**Test.** `StrangeNodeTest`.
