# A node took a renewed certificate that no handshake could use

**How it showed.** After a renewal with a key on P-521, nothing could connect to the node.

Found by: an independent test of access, by a model, on real nodes.

**Cause.** The files were checked with the JDK, and handshakes are made by BoringSSL.

**Fix.** Loading them tries a handshake in memory, at a start and at each renewal. If that fails, the node keeps the old ones.

**Test.** `RotationTest.aRenewalWithAKey*`.
