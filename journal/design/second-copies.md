# Hiding a lost packet, and cold links

**The problem.** A far chain crosses between regions eleven times. At 1% loss about one chain in ten loses a packet, and on a quiet
connection TCP takes 200 ms or more to send it again. The target, p99 within 1.35 times the floor, leaves 154 ms.

That rules out hedging. No sender can suspect a loss before an answer is overdue, which is 80 ms for the round trip and up to 100 ms
for a lazy acknowledgment. A copy must leave with the original, on another connection so that it is not stuck behind the loss.

## Options

Latency is from `./vatline real-loss ./vatline bench chain --loss 1 --seconds 40 --rate 25`: nine processes, real packets dropped,
1,000 chains a run, floor 440 ms, on a 32-core machine that other work kept at a load of 30 to 50. Cost is from the simulator: 90
nodes, each calling random others 50 times a second, no loss.

| Links that always send copies | p50 | p99 | p99 / floor | Packets between regions, per call | Connections of a node |
|---|---|---|---|---|---|
| None | 480 | 747 | 1.70 | 2.56 | 104 |
| All | 463 | 484 | 1.10 | 4.99 | 172 |
| Eight, and all once a loss is seen | as above, since a node of nine has six | | | 2.96 | 118 |
| **Two, and all once a loss is seen** | 466, 464 | 524, 490 | 1.19, 1.11 | 2.66 | 109 |
| One, and all once a loss is seen | 465 | 504 | 1.15 | | |

Copying everything doubles the packets, and packets are what a node at scale spends its time on. So two links serve as a sample.
The signal is one twin arriving 60 ms after the other. A pause or a busy loop delays both twins alike, which is why that was chosen
over timing each packet against a clock: that would take overload for loss, and answer it with twice the packets.

The price is the first loss. Until a sampled link sees one, the other links are unprotected. The benchmark's warm-up covers that
moment, so its figures are for a path that stays lossy.

## Details that mattered

- The receiving node drops the second twin by a serial number, before the kernel parses it.
- A copy that overtakes an earlier packet which had no copy is dropped. Otherwise the link would see a gap and rewind, and the
  original would then be taken for a duplicate.
- A copy is sent only when both connections are ready. A handshake takes two round trips, which would look like a loss, and turn on
  more copies over more cold connections.

## A wrong guess

The first version sampled eight links, chosen when connections were warmed, in the map's order. In a cluster of 30 that is eight of
a node's twenty far peers, and every node chose the same few. Links are now chosen by the traffic that comes, and give up their
place when they fall quiet.

## Cold links

A first call between two regions takes 242 ms in the simulator when it must wait for TCP and TLS, and 82 ms when the connection is
there. Connecting everything in advance took a node of nine from 7 connections to 32. At 600 nodes it would be 180,000 handshakes or
more at every start, for links that the load opens within seconds anyway. So clusters of up to `warm_nodes` (32) connect in advance,
larger ones on first use, and neither closes an idle connection.

## The thresholds

Each loop always sends copies to two nodes, at most 50 a second. When one of
those copies arrives 80 ms after its twin, both ends copy on all their links for the next 30 seconds. Time in which the receiver was
too busy to read does not count, and a crowded node never turns copies on. A log that crosses regions is then copied on one more connection, or on four if that happens often.
