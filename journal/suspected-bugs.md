# Suspected bugs

Each was found by reading, or seen once and not explained. None has a test. Those that have one are the README's [known issues](../README.md#known-issues).

## Could give a wrong answer

| Where | What |
|---|---|
| Merges | A merging pair is abandoned together, so an `override` during a merge that costs one of them a commit that the other had seen costs both. |
| Values | A wrapped `EnumMap` does not sort what is added after it has been saved. A library's collection with rules of its own is read as a plain one. |
| Two regions | While the map's third keeper is down, another node's copy confirms a change before that node has saved it. Losing the first region and that node's power at that moment could lose the change. |
| Wrong folders | While most of its old nodes are down, a kernel that was moving can run on wrong folders, and waits if those are swapped then. A target whose own kernels are all moving may show no doubt. |
| Sessions | An older process's attach that the network delivers seconds late could still take a named session back. `release` can break a reference inside a settled promise that a queued call brings. |
| Lists | A vat that completes two moves during one command can be missing from `failures`, `parked` or `vats`. |
| Audit log | One after `override map` once lacked two changes of tokens. With two regions, an entry that was made while the third keeper was down can be lost with the first region, though its change is not. |

## Security

| Where | What |
|---|---|
| Handshakes | A flood of them from strangers delays all new connections. |
| Audit log | It is never trimmed. |

## Could stop, wait or leak

| Where | What |
|---|---|
| Memory | RocksDB's memory has no enforced bound, though it levelled off at 700 MB. Two turns near the limit on references can together fill the heap, and so may one that cancels joins on a million promises or drops four million references. |
| Feeds | An entry with over 25,000 promises can be too large to read. |
| Labels | Each restart that passes an object before it publishes it adds a label. At about 100,000, `publish` would be refused. |
| Long steps | These are still done in one step, however many rows they have: a cut's or a merge's pipelined promises, a moved vat's kept chains and entries, a merge's early alarms, what waited for a vat that was abandoned in mid-move, and the waits for a cut. One such move stalled two kernels for 15 s. |
| Large moves | With 1.2 million objects that each had a parked turn, `vats move` once timed out in the handover, `status` showed a negative count, and the move was not seen to end. |
| Parked turns | The first retry of a turn that ended nodes can be parked again, if the node that parked it has restarted too. |
| Founding | If an absent founder's vote cannot be taken within 5 s, its kernel starts anyway, and needs an `override` if it loses a disk in its first seconds. |
| Drains | After `abandon`, `nodes drain` can choose a kernel that cannot be retired, and then waits for ever. `--keep-kernels` avoids it. Under `spread`, a healthy node's drain waits while another member of its kernels is silent, until that is drained too. |
| Moves of replicas | One that a second has overtaken cannot go back from wrong folders, and waits until they are mended. If a fourth region dies while another's last node is drained into it, draining the dead node would be refused. |
| Temporary clusters | Once, on a crowded machine, a test cluster's `nodes` folder was not empty when it was deleted, though its nodes had been killed. The writer was not found. That now logs a warning, and a later run deletes the rest. |
| Forced stops | Three hangs and one crash of the JVM while they were built were never explained. The sweep of the JDK's methods is incomplete. |
| Scale | Chains that stayed slow on 24, 516 and 600 nodes were not run again, and `abandon` was never run on a large cluster. With 700 ms between regions, one chain took 21 delays in place of 12. |
