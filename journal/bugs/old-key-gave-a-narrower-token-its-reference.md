# An old key gave a narrower token its reference

**How it showed.** Under an early release, a token was revoked and made again with fewer names. After the upgrade it repeated the old token's `once`, and got a vat that it might not look up.

Found by: a reading of the journal, and then a folder that the second release wrote.

**Cause.** Those releases forgot a revoked token's rights, so nothing suspends the new one. Hosts check names, and a repeat reaches no host.

**Fix.** The repeat of an earlier release's key is refused with `NotAllowed`, `UNKNOWN`, if it asks for a name that the token lacks, unless the first request failed.

**Test.** `SavedWideReferencesTest.aTokenThatWasMadeAgainWithFewerRightsGetsNoneFromAnOldKey`.
