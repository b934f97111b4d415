# A node that returned after an override undid the map's later changes

**How it showed.** The map was overridden from a keeper that had missed twenty changes. A token was then revoked, and a new kernel confirmed a deposit. When a stopped keeper returned, every node took its map:
the kernel was gone, the token worked, and `status` said healthy. With equal version numbers, the two maps stayed side by side.

Found by: an independent test of the operator's tools, by a model, on real nodes.

**Cause.** Nodes take the charter with the higher version, which was a bare counter. An override made terms and ids skip, and not that. The same held for keepers on empty or old folders, with no override.

**Fix.** The keepers record in a row that their log may have lost versions: after an override, when a node knows something that the log lacks, and when the leader's process has known no earlier leader.
While that stands, the leader asks each node that is up for its version, and changes nothing until it has the newest. The next change then takes the time in microseconds as its version, and at least a million more than the last.
A kernel that begins after such a skip also skips ids, since a lost version may have had one of its number.

| Also considered | Why not |
|---|---|
| A version that follows the keepers' term | Terms go back with an old folder, and begin again with empty ones. |
| A fixed skip | Two overrides that go on from one version would collide again. |
| Skipping as soon as there is a leader | A node that returns before any change can still bring back confirmed revocations. |
| Skipping only on evidence of a loss | With every keeper on an old folder there is none. The test failed so. |

**Cost.** The version has 16 digits after an override of the map, or a restart of all its nodes. The first change then waits up to nine seconds if a node is down. A keeper of 0.4.0 ignores the row, and does not skip.

A node that only a lost version added is not told so when it returns. That is a known issue.

**Test.** `LostMapVersionsTest`.
