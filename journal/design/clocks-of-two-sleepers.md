# Two machines that sleep together

**Problem.** [A peer's confirmation](clocks.md) ends the stale time of one suspended machine. An independent check then suspended two at once, as two guests of one host would be. In clusters of six and of nine nodes,
with one replica and with three, `now()` was two days stale, and a timer of a day fired within 70 s. Under `spread` the answer was right.

The first response was to call this a limit, and say so in the manual. That was no fix: the manual lets *most* clocks decide, and two of six are not most.

| Cure | Verdict |
|---|---|
| Two witnesses for each question, and four peers in each round | **Built**, where a region has four or more nodes. Alone it is not enough, since one sleeper's packet still vouches for the time at the other. |
| Only a node that is not in doubt vouches | Doubt would spread from node to node and never end. Asking for every turn cost 92 µs a call in the simulated peak, against 72. |
| A batch with a client's input leaves only once it is confirmed | Calls that use no time would wait, and would need a third node. |
| A node does not vouch between **news** and its confirmation | **Built.** News is a client's packet, an operator's change, or a packet from a later time. Its receivers are in doubt but still vouch, so doubt travels one hop, which is enough for two sleepers. |
| Each caller sends its own clock, as a reason to ask widely | Not tried. It would cover any number of sleepers, but a caller over HTTP sends none. |

At first a packet with unconfirmed news had no time at all. An awake node's packet was then no news to a sleeper, which went on vouching. It now has its time, with a mark.

Without the rule on news, one of the seven cases of `ClocksTest.twoSleepers*` sees a stale time. The random runs still suspend one node at a time.

**Cost.** News makes a kernel ask two peers, at most once in 5 ms. That was not measured by itself. Turns that use time now wait if only two nodes of a large cluster run.

**What that left**, until [later rules](clocks-of-many-sleepers.md). Two of a region's three, or three of a larger one, are most of the clocks that they ask. Whichever nodes a node asks, it cannot tell that they all slept with it.
