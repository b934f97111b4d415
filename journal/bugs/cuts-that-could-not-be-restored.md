# The archiver reported cuts that could not be restored

**Found by** two independent tests of 0.6.0, on real processes. Each case failed in 2 of 2 runs.

| How it showed | The cause | The fix |
|---|---|---|
| The store lost one segment. 40 more cuts were reported, `status` was healthy, and none could be restored. | Only the first segment of each chain was looked for. | `SegmentWatch` lists both chains before each cut. At a loss the nodes are told that there is no cut, and a full copy is made. `archive list` names the segment. |
| With `prefix = "/settlement"` on SeaweedFS, cuts were reported and none was found. | The server tidies an object's path, and not a listing's prefix. | A segment that the store has and does not list fails the cut. |
| `--at latest` restored a total of 1 for 101. | The server knew only the first version of listings, and the library took a truncated page with no token for the last. | The first version is used, with the last name as its marker. A server that does not go on from it is refused. |
| `s3://backups/settlement` became a local folder named `s3:`. | Any text was a path. | No command takes an address, or an unexpanded `~/`, for a path. The archiver prints where it writes. |

| Option | Verdict |
|---|---|
| List both chains whole at each cut | At 36 MB a second a day has 370,000 segments, or 11 s of listing a cut at 30 ms a page. |
| **Eight pages of each, in turn** | Chosen. At that size a loss is found within 47 cuts. |
| Delete the cuts that need a lost segment | The segment may come back, as from a bucket's versions. |
| Tidy or refuse the prefix | A server that keeps the slash has a working archive under it, which would be hidden or refused. |
| Refuse a page with no token | A small archive on such a server worked, and would stop at its thousandth object. |

**A mistake on the way.** The watch first went back to a chain's start only if no segment had been added since its last look, so it never did. The first test lost a recent segment, and passed. The case on real processes showed it, and the test now loses an early one.

A name does not say at which segment its cut ends. So `archive list` cannot say exactly which cuts a hole breaks, and does not see the loss of a chain's last segment. A restore refuses both by name.

**Tests.** `StoreTroubleTest.aSegmentThatIsLost*`, `ArchiverTest.aStoreThatDoesNotList*`, `BucketStoreTest.aListing*` and `ArchiveIT`.
