# A revoked token worked again, and clients gave theirs to a removed node

| How it showed | Cause | Fix |
|---|---|---|
| A node confirmed a revocation, crashed, and took the token again. | It reported the map in its memory. | It reports the version on its disk. It still stops taking the token at once. |
| A node with an empty disk took the first `admin` token. | With no saved map it went by its configuration. | It takes no token until the map's leader or most keepers agree with its map, or a peer gives it a newer one. |
| A client sent its token to a node that had been removed. | Any certificate from the authority was believed. | Clients and nodes check the certificate's name against the map before they send anything, and clients get the map when a node is removed. |

**Cost.** The first node of a new cluster answers no command until a second keeper is up. A node with a full disk is listed as behind. Each removal sends every client the map.

**Left.** A client that has just started has no map, so it believes a removed node at one of its first addresses. So does each command. A node that is cut off goes on taking a revoked token: a time limit
would also stop the calls that a region is promised while it is away. Both have tests that are expected to fail.

**Tests.** `RevocationTest`, `RemovedNodeTest`, `GuardsTest`.

Found by: a model that reviewed cedfcb98's code and the faults that its documents admitted.
