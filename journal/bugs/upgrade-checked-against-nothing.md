# After `abandon`, an upgrade could be checked against nothing

Found by: a review of what the journal admitted.

**How it showed.** A program's shard was lost, and no kernel had its history: its jar could not be loaded, or a release before 0.4.0 had last changed it. An upgrade that misread old rows was then accepted.

**Cause.** The heir took what it knew for all that there was.

**Fix.** It notes in the schema that versions are lost, until some kernel gives it the history. It passes that note on to its own heir. The next upgrade is checked as far as it can be, and then needs `--vouch history:PROGRAM`.

**Cost.** A program of those releases needs that even if it had only one version, since its kernels cannot tell.

**Tests.** `RegistryTest.anHeirThatIsGivenNoHistory*` and `anHeirTakesAProgram*`.
