# The kernel's state is rows, and the log holds their changes

**Problem.** Three demands meet in how a kernel keeps its state. Followers must take over within two seconds with gigabytes
of it. Every queue and table must be able to outgrow the heap. And the protocol's logic must be written once.

**Options.** These were weighed before any code was written. Only the last was built, so there are no numbers for the others.

1. *Log inputs and turns' effects, and have followers run the protocol on them.* The log is smallest. But every follower
   spends the leader's protocol CPU again, the kernel must be deterministic across versions for as long as a log lives, and
   checkpoints still need a second description of all the state.
2. *Objects in memory, with hand-written log records and a separate spill for each queue.* Fastest in the usual case. Each
   of five kinds of queue gets two code paths, and the rare one is the one that matters under overload.
3. *Every piece of state is a row. The log holds the rows that changed in a batch.* Followers are plain key-value stores.
   Recovery is opening the rows. Spilling is cache eviction.

**Choice.** The third. `Table` is a write-back cache of typed rows, and queues, rosters, alarms and the agenda are built on
it. Three details make it cheap:

- A row that is added and removed within one batch is never encoded. A call that arrives and runs in one batch writes no
  inbox row.
- Each table knows its size. While all its rows are cached, a miss costs no lookup in the store.
- Long work is a task on a durable agenda, done a few steps at a time. A crash in the middle of draining a million calls
  needs no code of its own.

**The risk** is a change made through `peek` that is never marked dirty. It would work until the row is evicted or the leader
changes. The random runs use caches of zero to two rows for that reason, so that nearly every read decodes a stored row.

**A trap avoided.** A range scan needs the store to know which keys exist. Flushing the whole table first would clear the dirty
mark of a value that the current step is still changing. So a scan writes only additions and removals, and leaves the marks.

**Cost.** A row that is hot is written once a batch however little of it changed. An object's fields are one row, so a
large object should keep its bulk in a `Table`.
