# Suspected bugs

Each was found by reading, or seen once and not explained. None has a test. Those that have one are the README's [known issues](../README.md#known-issues).

## Could give a wrong answer

| Where | What |
|---|---|
| Wrong folders | One goes unnoticed on a node that holds no kernel, during a move, or for a few seconds on a new leader of the map. Two replicas of a kernel could move onto two such nodes. Links are not checked for lost frames after two old disks beside a third replica that lags and never restarted. |
| `abandon` | A lost named session's keyed call can run again if its returned promise is still undecided a key's lifetime later. So can one that a shard made before its kernel was retired into the lost one. |
| Moves | One rule rests on argument alone: copying again after another vat's cut in the same batch. |
| Class path | A record that replaces another in the same form is read unconverted, and a changed initializer reaches sleeping objects. In an object that a release saved, a table that took a field's place under another name starts empty. |
| Upgrades | The check may miss a field that a release removed and then added again. |
| Timers | After `retire`, an alarm may be withdrawn twice if the heir's time is behind, so that the table's count is too low. |
| Programs | A change of `--reach` whose shard is lost may leave kernels with different reach. |
| `status` | It does not say when the map has a leader that cannot commit, or how to recover the map when the first of two regions is gone. |
| Restores | Ids may repeat if the operator's clock is ahead. A restored cluster's `audit-log` once lacked its retirements and drains, and one after `override map` lacked two changes of tokens. |

## Security

| Where | What |
|---|---|
| Handshakes | A flood of them from strangers delays all new connections. |
| Audit log | It is never trimmed. |

## Could stop, wait or leak

| Where | What |
|---|---|
| Memory | RocksDB's memory has no enforced bound, though it levelled off at 700 MB. A turn that sends or newly saves about a million references touches all their rows at once. Each token's POST session can hold 8 MiB and one answer beyond the web port's budget. |
| Keyed POSTs | A result whose promises have since settled to over 32 MiB cannot be collected again. |
| Loops | After `abandon`, a loop that keeps its newest result fails with `PathTooLong` past 4,096 rounds. One that changes kernel in every round becomes very slow: 2,000 rounds took over a minute. |
| Forced stops | Three hangs and one crash of the JVM while they were built were never explained. The sweep of the JDK's methods is incomplete. |
| Twins | If a node's clock steps back across its restart, a late packet of its dead process can make it exit once, at a peer that has not yet heard the live one. |
| Retirement | Behind a frame that was relayed to a silent kernel, a move's settling waits for the heal, and so do the references that the vat had put off dropping. Rows for objects whose maker was abandoned stay until the next `abandon`. |
| Scale | Chains that stayed slow on 24, 516 and 600 nodes were not run again, and `abandon` was never run on a large cluster. With 700 ms between regions, one chain took 21 delays in place of 12. |
