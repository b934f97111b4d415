# A stale hint spent a POST's key for good

Found by: an independent review of the design, in the simulator. The [runs with bystanders](../design/crossed-runs.md#bystanders) then met it in 6 of their first 80.

**How it showed.** A vat moved, and within a minute its old kernel was cut off. A POST to the vat waited. If that kernel was then abandoned, the POST and every retry gave `Abandoned`,
though the vat, the key's host and the name's shard had all survived.

**Cause.** A host [remembered where a name's vat was](../design/crossings.md#hints), and sent the POST's calls behind a lookup at that kernel. Calls that have been sent cannot be sent another way.

| Option | Verdict |
|---|---|
| Drop hints to kernels that are silent | Rejected. The POSTs from before the silence is noticed still lose their keys. |
| Shorter hints, or a message to their holders at each move | Rejected. Each leaves a window. To close it, a move must wait for every host that may have a hint. |
| Send the calls only once the hinted kernel has answered | Rejected. That takes as many crossings as the shard does. |
| **Delete hints** | Chosen. |

**Fix.** Every POST asks its name's shard. A host gives a host of 0.6.0 no hint, and sends one that it still has on to the shard.

**Cost.** A POST to an often used name, whose shard is in neither the vat's region nor the asking host's, takes one or two more crossings: 40 to 80 ms where regions are 40 ms apart.
It also needs that shard to be up, as the first POST to a name always did. Calls between vats and calls from a Java client never took hints.

**Tests.** `PostsByNameTest.aPostDoesNotNeedTheKernel*` and `aKeyedPostRunsThough*`.

| Changed test | Why |
|---|---|
| `HintsTest` is now `PostsByNameTest` | The test that showed the wait is gone, and so is `aPostNeedsNoShard`. The old kernel is now cut off at once, and not after a minute. |
| `CrossingsTest` | Four keyed POSTs went from 2, 4, 2 and 4 crossings to 4, 5, 4 and 5. Two of five POSTs with no key went from 2 to 4 and 3. |
| `ServiceRunsTest` | It no longer removes the check of a hint, which is gone. |
