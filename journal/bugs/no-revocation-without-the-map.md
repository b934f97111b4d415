# Nothing could be revoked while the map had no leader

**How it showed.** With two keepers down, `token revoke` failed, and every kernel went on serving the leaked token.

Found by: a reading of the journal.

**Cause.** The command sent denials only after the map had committed the revocation.

**Fix.** It [sends them without the map](../design/revocation.md#closing-the-rest), and the nodes finish the revocation.

**Test.** `RevocationTest.aTokenCanBeRevokedWhileTheMapHasNoLeader`.
