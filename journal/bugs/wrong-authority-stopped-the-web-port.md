# A wrong `authority.pem` stopped a node's web port

**How it showed.** The node said that it kept its old files, but every POST that needed another node hung.

Found by: an independent test of the operator's tools, by a model, on real nodes.

**Cause.** The web port's clients read the file for themselves, without the node's checks.

**Fix.** They share the authorities that the node has accepted.

**Test.** `RotationTest.aNodesOwnClientsKeep*`.
