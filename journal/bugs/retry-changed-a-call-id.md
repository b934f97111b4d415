# `failures --retry` gave a client the same call under another id

**How it showed.** An archiver that applies each `callId()` once wrote a row and died. Its successor threw, since its database was down. The operator's retry came with a new id, and the row was written twice.

Found by: an independent tester (a model), on real nodes.

**Cause.** The call was kept as a vat's undone turn is, without its id. A client's method is not undone.

**Fix.** The kept call, the open call and its delivery carry the first attempt's id.

**Cost.** Those rows gain a number, and the clients' protocol a kind of event. A failure that a release listed has no saved id, so its retry gets a new one.

**Test.** `OwnObjectsTest.aRetriedCallKeepsItsId*`.
