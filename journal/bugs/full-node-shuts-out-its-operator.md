# One token could take every connection, so that nobody could revoke it

**How it showed.** It was found by reading. At `max_clients` a node refused administrators like anyone else.

**Fix.** Past the limit, each token that can administer has 16 more places. They cannot attach to a kernel, so sessions never fill them.

**Cost.** None.

**Test.** The test of the limit in `AccessTest` now also issues and revokes a token on the full node.

Found by: an independent review of cedfcb98, by models.
