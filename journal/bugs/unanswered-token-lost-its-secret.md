# `token create` deleted the secret while it could not know whether the token was made

**How it showed.** In a test, where neither the change nor the reading of the map was answered.

Found by: a model that read the journal.

**Cause.** No answer counted as no token.

**Fix.** The secret stays, and the message says that the token may exist.

**Test.** `TokenCommandTest.theSecretIsKeptIfTheMapCannotSayWhetherTheTokenWasMade`.
