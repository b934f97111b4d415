# A lookup passed the creation that caused it

Found by: a model that read the code.

**How it showed.** A vat with hundreds of directory requests waiting sent `create`, and then told a vat beside it the name. That one's `lookup` failed with `NoSuchVat`.

**Cause.** Callers [take turns](../design/busy-neighbours.md#the-directory) with their host by waiting at the gate. That kept each caller's order, and lost the order that one inbox had given to all. A turn of over 2,000 sends lost it too, since its last frames are put off.

**Fix.** `NamedRequests` keeps a row for each name about which a request waits. A later request follows that name's waiting changes, and a change also follows its waiting reads. All such waits are for earlier positions on the kernel's own link, so they form no ring. It needs cluster version 5.

| Option | Verdict |
|---|---|
| Pass the creator's fence on with each of its messages | Whoever heard from a flood would wait for all of it, and a path through a client is missed. |
| Put the earlier request in the later one's fence | One caller's stranded request would strand another's. |
| **Order by name, beside the fence** | Chosen. |

**Cost.** A request waits for another caller's backlog if that has a change of its name, and `getOrCreate` counts as one. The gateway's plain calls share a session, so their lookups do not wait. A waiting request writes one more row, or two.

**Open at the time,** and [since mostly fixed](a-payment-by-name-passed-the-creation.md). A request from another kernel, or from a vat that has moved, has no such order. Nor has a `list`.

- The name's shard sees the same lookup whether a creation waits in a third kernel or none was sent. To tell those apart, each miss must ask every kernel, and so fail while any is cut off. Or every frame must carry what it follows, or a creator's other sends must wait a round trip. None was built.
- Ordering remote requests by their arrival can deadlock: a vat that has moved home has a local request that waits for its own earlier, remote one.
- A list that followed all changes would wait for the whole of any bulk creation, and so would its caller's later requests.

**Test.** `BusyDirectoryTest`. Its `aVatInAnotherKernel*`, `herListHasItToo` and `herLookupOfAnOldVat*` are expected to fail.
