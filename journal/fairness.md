# Fairness and goodput

Other vats' p99 should stay within 50 ms of its usual value beside a flood, and goodput above 80% at twice the capacity. Both had been
argued and simulated. On real nodes neither held. The figures here are from a busy machine, and show only the size of each effect.

## Goodput fell to a tenth

`bench overload surge` offered 600,000 calls a second to nodes that could answer 300,000. They answered 16% of that capacity in the first five seconds, and 6% in the
last. No connection was near its soft limit. A call under way has rows in several tables, each table caches 32,768, and once the queues were longer than that, every call was
written to disk and read back.

| Option | Against it |
|---|---|
| A lower soft limit | It counts calls behind a slow promise too, and it is for each connection, so a thousand vats defeat it. |
| A flag on the link when the receiver is behind | It slows vats that call idle vats in the same kernel. |
| Faster reads from disk | Worth doing, but a cold call stays several times dearer than a hot one. |
| A flag on the credit, when the vat that got the call is behind | Chosen. It is for one connection, and calls that are held never raise it. |

That covers a receiver that is behind. A sender can be too: its answers queue behind requests for more work in its own inbox. So a vat with
unread answers also runs up a debt. A paced object's continuations used to wait with its calls, which here would hold up the very work that
ends the overload. They now wait only once one of them has sent.

Clients were first held in their sockets for this too, and got 41% of the capacity: a client's acknowledgments waited behind its own requests, so
its results stopped. Now only its receipts wait, and they come a few hundred at a time, or it would send 36,000 more calls at once.

## Bystanders

| Beside | Found | Change |
|---|---|---|
| A chain of 5 ms turns | The median call took 547 ms, not 82. Vats shared by steps, so a bystander got four steps for each 20 ms, and its own queue grew. | Slices end on time. The kernel has no clock, so it asks its driver. |
| 100 vats that burst at once | A debt comes after a turn, so each put 512 KiB in the outbox first. | A vat's row keeps its habits, and a likely burster waits before its turn. |
| One client that sends 56 MiB | It was slowed by late receipts, but had 8 MiB of grace on top of the link's 6. | Its packets wait in its socket. A link is crowded at 4 MiB, which costs a flood between regions a third of its speed. |
| Large answers | They made no debt at all. | They count as a burst. |
| The same chain, after that | Still 58 ms more at the median: a call waited for one turn in each of twelve rounds of the loops. | After a slow turn only brief vats run, until their batch commits. The chain takes a seventh longer. |
| A vat that saves many rows | The guess was a full overlay, which stops the whole kernel. | Heavy vats wait when it is half full. That left p99 at 338 ms. |
| The same | The first scan after each checkpoint sorted the whole overlay. | A space that is scanned stays in order in the next layer: 132 to 164 ms. |
| A hot object | 4 MiB of small calls take far longer to read than 4 MiB of large ones. | Frames count for more than their bytes: from 200 and 257 ms to between 140 and 173, and the flood takes a fifth longer. |

Habits were first kept in memory only. The test that a kernel does the same whether or not it has cached its rows caught that at once. And
at first one slice earned trust, so a hundred new vats were all trusted on the strength of their constructors.

Guessing cannot catch vats that were light and then all burst together. Two exact designs were left unbuilt. A second lane on each link needs a lane in
every position and fence. Undoing a turn whose sends turn out to be large needs a call that can be delivered again after its references have been adopted.

## Cold promises

Resolving three million promises spent 60% of its time in RocksDB's point reads, about eight for each promise. Names count up, so the rows that are wanted next are
the ones that follow on disk. A checkpoint now reads runs of up to 512 rows, on a credit that each saved read adds to, so random reads pay a few percent at most. RocksDB
fell to 22% of the loop's time. The profile then showed every answer going to disk and back: the holder got one slice for each 500 resolutions. A light vat with a
long inbox now takes turns with the whole agenda. What is left is mostly the overlay's hash table, which takes a tombstone for each row.
