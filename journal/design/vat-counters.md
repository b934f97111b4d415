# Counting what vats do and save

**The problem.** `vatline vats` read every saved row: 8 million on a busy cluster of 30, and 53 s for one vat with 3 million promises. And nothing said which vat
was busy.

## Calls and time

The scheduler already timed each vat's slice, to be fair. Adding that to a map costs one lookup a slice. The map covers two periods of five seconds and holds only vats
that ran, so it needs no storage and no clearing up. It is wall time, so a vat that was running when its thread lost the processor is charged for that. On an overloaded
machine a vat with 3.5 calls a second was once third of 450.

## Sizes

Objects, c-list entries and continuations go through tables that know each row's old size, so those counters are exact. They are one more row for a vat, written only in
a batch that changes them.

The rows of a program's tables are the difficulty. They are [written without reading the old one](../measurements/sizes.md), because that read was 81% of a leader's time. So
the kernel does not know whether a put adds a row.

| Option | Verdict |
|---|---|
| Read every old row | Exact, and gives that gain back. |
| Count in the background, and show the last count | Still reads everything, and all the time. |
| Count the writes whose old row is known, and sample the others at random | A row can be counted going in and missed going out, so the error grows for ever. |
| **Always read one key in 16, chosen by its hash** | Chosen. The estimate is 16 times the sampled rows that exist, whatever happened before. Its expected error is 12% at 1,000 rows and 0.4% at a million. |

A vat is counted exactly until it has 64 rows and then writes one unread. Tables that hold references are always read, so they stay exact. `vats` marks an estimate
with `~`, and `--exact` reads everything as before.

The first release's data has no counters, and counting it at the start would hold up a large kernel for longer than its followers wait. So the kernel counts 128 rows
with each seal, and keeps its place in a row. A change before that place is counted as usual, and one after it is left for the walk to find. The recount that ends every
simulated run compares the counters with the rows.
