# A node took a renewed certificate that no handshake could use

**How it showed.** After a renewal with a key on P-521, nothing could connect to the node.

Found by: an independent test of access, by a model, on real nodes.

**Cause.** The files were checked with the JDK, and handshakes are made by BoringSSL.

**Fix.** Loading them tries a handshake in memory, at a start and at each renewal. If that fails, the node keeps the old ones.

`status` then said "degraded", and `--wait` waited in vain, though the node served with a valid certificate. The refusal is now work for an operator, like a parked turn: it is always printed, and the exit code is 3 only without `--wait`.

**Cost.** `status --wait` no longer stops a rolling restart before a node whose files are wrong, and that node then does not start. So the manual's loop runs `node --check` first.

**Tests.** `RotationTest.aRenewalWithAKey*` and `OneNodeIT.aRefusedRenewal*`.
