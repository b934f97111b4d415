# Two machines that sleep together

**Problem.** [A peer's confirmation](clocks.md) ends the stale time of one suspended machine. An independent check then suspended two at once, as two guests of one host would be. In clusters of six and of nine nodes,
with one replica and with three, `now()` was two days stale, and a timer of a day fired within 70 s. Under `spread` the answer was right.

**It is not fixed.** The manual has always promised only that no single machine's clock can move the time, and it now names this case. These cures were weighed by argument:

| Cure | Why not |
|---|---|
| Two witnesses for each question | In a region of three, one failure then sends every question to another region. And one sleeper's packet still vouches for the time at the other. |
| Also, only a node that is not in doubt vouches | Under steady calls from clients, doubt spreads to every node. That is the cost of asking for every turn: 92 µs a call in the simulated peak, against 72. |
| Also, a batch with a client's input leaves only once it is confirmed | Four more packets for each such batch, even where no program uses time |
| Each caller sends its own clock, as a reason to ask widely | It covers any number of sleepers at no cost, but a caller over HTTP sends none. |

The first three only move the limit from two sleepers to three. Whichever nodes a node asks, it cannot tell that they all slept with it. So some number of machines must be assumed to keep time, as some must be assumed to keep their disks.
The last cure is the one to try next.
