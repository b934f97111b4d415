# A follower never caught up while its packets were reordered

**How it showed.** In the log's simulation, a follower 40 ms away that was 200 batches behind never caught up under 50 batches a second, if packets overtook each other by as little as 50 µs. Between real nodes that happens only
when a stream changes connection.

Found by: a test of one way of sending, and then a model that swept loss, reordering and load.

**Cause.** A follower dropped entries that came before their predecessors. So each round trip gained only the packets before the first that was out of place: fewer than two.

**Fix.** It keeps up to 8 MiB of them for the term, and takes them when the gap is filled (`EarlyAppends`). To Raft that is the same as their arriving late. The leader still goes back as before.

| Seconds to catch up, three seeds, packets of 2 KiB | Before | After |
|---|---|---|
| Reordering and 1% loss, no load | 5.3 to 5.4 | 1.0 to 1.2 |
| The same, 50 batches a second | Not in 40 | 1.0 |
| Reordering and 20% loss, 50 batches a second | Not in 40 | 2.7 to 5.2 |
| The same, 200 batches a second | Not in 40 | Not in 40 |

The last row is the same with no reordering: that load is more than such a link carries.

**Cost.** That memory, after a loss.

**Tests.** `ReorderingTest`. In the scenario `streaming.txt`, the follower now acknowledges the reversed packets at once.
