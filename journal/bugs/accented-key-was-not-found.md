# A saved key with an accent got `NoSuchKey`

**Found by** an independent test of clients and connectors, on real nodes.

**How it showed.** `fetch` posted with the key `paiement-café-17`, and got 202. `GET /call/` with `encodeURIComponent(key)` got 404. The key `..` was given the location `call/..`, which is the console's page.

**Cause.** `fetch` sends a header in Latin-1, and an address in UTF-8. The node compared bytes. Clients remove `.` and `..` from a path, even if they are percent-encoded.

**Fix.** If no key has the address's bytes, the node looks for the key that has its text in Latin-1. A key can also be given as `/call/?key=KEY`, which is the location of those two.
Saved keys do not change. Reading headers as UTF-8 where they can be would have run the retry of an older key again, and refusing accents would have broken callers that work.

**Test.** `later.test.js`, in `GatewayIT`.
