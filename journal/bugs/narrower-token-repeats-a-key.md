# A narrower token gets its holder's earlier references by repeating a key

**How it shows.** A named session ran `once("login", () -> client.lookup("a", ...))`. Its token was revoked, and made again under the same name without `a`. A lookup then failed with `NotAllowed`, but the same `once` gave the reference, and a deposit through it ran. Each repeat renews the key. Another holder's token gets nothing.

Found by: an independent tester (a model), on real nodes.

**Cause.** Sessions and keys belong to the holder, and a repeat gets the first result without running the lookup.

**Not fixed.** Checking the repeat's lookups would stop only an unchanged client, since the client supplies the fingerprint that is compared. Refusing every key that another grant saved would take the outcomes of payments from a process whose token was replaced. And a holder's published objects and its `$reference`s also carry references from one of its tokens to the next. So to take a right away, give the new token another holder, as [the manual](../../docs/operate/security.md#revoking-a-token) says.

**Test.** `KeyLifetimeTest.norDoesOneOfTheSameHolder` (since renamed or removed), expected to fail.
