# Queries and feeds

**Problem.** A settlement application that was built from the manual could not ask for "all payments over X that are still pending". A report
that called its vats one by one summed money wrongly under load, and its audit feed had to be written by hand.

## Queries

| Option | Why not, or why |
|---|---|
| Page through live rows, as `inspect` does | No cut, and it reads on the kernel's thread. |
| A query language over a cut held in the nodes | A language to learn, and each query pins a checkpoint. |
| Convert a backup to SQLite | Chosen. The cut and its cost were already tested, and the nodes do not change. |

Only the last was built. Its price is that every report copies everything, and is as old as its backup.

A backup holds some things twice. A frame stays in its sender's outbox after the receiver has run it, so a call counts only if it has not
arrived, which the survey for [abandoning](abandoning.md) already works out. A moving vat's rows are in two kernels, so they count only where the vat's own row is.
From a vat's stop to its arrival, its rows and calls are spread over two kernels and a link. The export refuses such a cut, and does not repeat the move's logic.

`ExportTest` keeps money in rows, steps and chained calls, with some vat always moving. Over 20 seeds, 183 of 200 cuts summed exactly and 17 were refused.
Without the calls on links, both of its usual seeds fail.

On a 32-core machine with a load of 60, a backup of 500,000 rows (54 MiB) took 5.0, 5.2 and 5.0 s to export, and gave 79 MiB. A scan by two conditions
took 0.24 s. Rows are streamed, but one kernel's waiting calls, promises, large values and object names are in memory at a time. SQLite's driver needs a temporary folder from which it can load its library.

A key's type is known only to its program, so keys are recognised by their bytes. A `UUID` or a reference in a key is not made readable.

## Feeds

| Option | Why not, or why |
|---|---|
| The vat calls a client's published object, and retries | It needs timers, and a new subscription when the named session expires. The consumer must still drop repeats. |
| A feed is an object of its own | An append is then a message: a second turn, which a cut could refuse after the posting was saved. |
| A base class | One feed for each object, and the sandbox must allow another superclass. |
| Two functions over a table, and the consumer pulls | Chosen. An append is part of the turn, the consumer's rows are its only state, and the runtime does not change. |

These were compared on paper. Two details came from asking what else could happen:

- A number alone is not a position. After a restore the feed would grow past the consumer's number with other entries, and the consumer would go on
  without a sign. So each entry also has a `uniqueId()`, which a restored cluster does not repeat.
- Reads that wait share one promise. Failing the older read would list a failure each time that a consumer restarted, and answering it with nothing would make two consumers spin.

`PostingsIT` crashes PostgreSQL, kills the writer, runs two writers at once and kills every node, each with postings on their way. It takes 22 s.
The feed's throughput, and what an append costs a turn, have not been measured.
