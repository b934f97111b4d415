# Suspected bugs

Each was found by reading, or seen once and not explained. None has a test. Those that have one are the [known issues](../docs/known-issues.md).

## Security

| Where | What |
|---|---|
| Handshakes | A flood of them from strangers delays all new connections. |

## Could stop, wait or leak

| Where | What |
|---|---|
| Memory | Two turns near the limit on references can together fill the heap. |
| Feeds | An entry with over 50,000 promises that a release saved can be too large to read. |
| Long steps | Seams and answers that come after a moving vat has stopped are not weighed. One turn just within the limit on copies took 38 s to deliver on a busy machine, and its kernel changed leader. |
| `abandon` | With 500,000 open promises the command needs a heap of 1.5 GiB, and says so. |
| JavaScript | If only a field of a result was awaited and then given up, the result is kept until it settles, and its failure is not listed. |
| `chaos --spread` | It restarts a node 6 s after a region froze, which is within the [17 s that need an operator](../docs/recovery.md#when-a-replica-waits), and then reports no recovery. That was seen in three runs of three on four cores, one of the third release. |
| Forced stops | Three hangs and one crash of the JVM while they were built were never explained. The sweep of the JDK's methods is incomplete. |
| Scale | Chains that stayed slow on 24, 516 and 600 nodes were not run again, and `abandon` was never run on a large cluster. With 700 ms between regions, one chain took 21 delays in place of 12. |
