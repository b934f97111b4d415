# A revocation lapsed when its sender was revoked

Found by: an independent test of the operator's tools.

**How it showed.** While the map was down, one administrator revoked five tokens. As the map returned, another revoked that administrator. All five worked again.

**Cause.** A denial counts only while its sender is listed, and nodes propose theirs every ten seconds.

**Fix.** The node that passes on an administrator's revocation first asks every node for its denials. The keepers carry those out in the same commit, each with its audit entry. That takes two seconds longer if a node is silent. A node of 0.4.0 takes no part, and [nor can one that is away](../design/revocation.md#what-no-node-can-know).

**Test.** `RevocationTest.aDenialThatTheMapHasYetToHear*`.
