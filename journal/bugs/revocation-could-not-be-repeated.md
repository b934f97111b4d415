# An interrupted `token revoke` could not be repeated

**How it showed.** The repeat said that there was no such token, while a region that was cut off from the map still took it.

Found by: an independent test of the operator's tools, by a model, on real nodes.

**Cause.** Only the command sends denials, and it needed the digest from the map, which had dropped it.

**Fix.** If the map lacks the name, the command asks the nodes that are behind for their copies, and denies what it finds. If it finds none but the map lists the revocation among its latest changes, it reports which nodes have confirmed it.

**Test.** `RevocationTest.aRepeatedRevocationFinds*`.
