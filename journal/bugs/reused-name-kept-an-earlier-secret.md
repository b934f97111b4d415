# Revoking a name that was used again left its earlier secret

**How it showed.** A `token revoke` was interrupted, and the name was given to a new token. Revoking that reported every node done, though a region that was cut off still took the first secret.

Found by: an independent test of revocation, on real nodes.

**Cause.** The command denied only the secret that the map listed.

**Fix.** It also denies those that the lagging nodes list under the name. A lone node lists nothing, so a denial carries the name too.

**Test.** `ReusedTokenNameIT`, and `RevocationTest.aLoneNodeEndsItsEarlierSecretOfANameThatWasUsedAgain`.
