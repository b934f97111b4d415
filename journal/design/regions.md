# Surviving a region with no extra round trip

**The problem.** With a replica in each of three regions, a commit takes 80 ms, and every hop waited for one. A ten-hop chain with a
floor of 440 ms had a p99 of 1,454 ms. The other placement was quick, and lost its kernels with their region.

Figures for real processes are `bench chain --spread --load peak` with six nodes and the generator on six cores of a busy virtual machine.
The nodes used about two thirds of those cores, so every figure includes waits for a processor. The others are from the simulator.

## The follower releases the packet

The leader learns of a commit after a round trip, but a follower learns of it after half of one: when it syncs a batch that the leader
has synced. So the follower in the destination's region passes the packet on. Nothing is ever taken back.

| Choice | Why |
|---|---|
| Packets go in a message of their own, after the leader's sync | The entries still leave at once, so the two syncs overlap, and Raft's messages and the log's files are unchanged. Holding the entries back would save a packet and add a sync to each hop. That was not built. |
| The leader chooses the route, and the follower only relays | The receiver sees the leader as the sender, as it does through a funnel. Waiting, asking and sending again stay in one place. |
| The leader takes a packet back 100 to 200 ms after its commit | Only if that follower has not synced the batch. One that is half a second behind gets no more packets. |
| A follower that cannot reach its neighbour sends the packet back through the leader | Otherwise every retry would take the same broken way. |

**Old disks.** A leader syncs a batch, sends it, and restarts on an old disk. A follower answers its rejoin check, and only then reads the
batch and releases its packet. The old leader can now help elect the replica that lacks the batch. The first plan was for appends to quote
the check's nonce. But a follower forgets which checks it has answered when it reopens its disk. So the follower issues the token instead, and
replaces it whenever it answers a check. Having forgotten then means trusting nothing.

**Two regions in every commit.** With one region lost and the leader moving, two of the three voters are in one region, and were a
majority. A commit now also needs a copy in another region, and the last voter there is never removed for its silence.

## The preview

The last hop still cost a commit: 203 ms in the simulator for a call whose path takes 120. An outcome that comes from another kernel has committed there,
so the session sends it at once, and the numbered event later.

The plan had requests that use a previewed reference wait at the session. They need not: on the same connection, the leader that sent the preview
has the reference already. Only after a new connection does the client hold its requests, until the numbered events have come. The kernel stores nothing new.
The client also keeps the order, since each preview has its event's number. An outcome is not previewed if it contains a promise that has settled, is over 16 KiB, or is an object of the session's own kernel.
References, and keyed or shared results, [later proved unsafe](../bugs/preview-outlived-its-sender.md). References were [previewed again](previewing-references.md) for a while.

## Loss

All of a kernel's traffic to a region now shares one connection, at 500 or more packets a second. At 1% loss that is held up a third of the time. While
loss is seen, further connections each carry the whole stream, and are written in turn.

| `far` at 1% loss: median, p99 | Injected | Real | Packets and bytes a call |
|---|---|---|---|
| No loss | 464, 506 | | 4.5, 2,075 |
| Two more connections, 4 ms apart | 533, 685 | 521, 658 | 5.5, 5,616 |
| **Four more, 2 ms apart** | 493, 589 | 517, 609 | 7.3, 6,225 |

A model of the injected wire chose between these. For a stream of 1 MB a second, it put the chain's p99 at 701 ms over its floor with no copies, 268 with two
connections and 119 with four. Striping each message over three of eight connections gave 124, and would need a buffer to restore the order. We had expected two copies to do, by counting
writes where the wire loses segments. A stream of more than 2 MiB a second is not copied, so loss still hurts a kernel at several times the peak.

**Copies with no loss.** On 30 separate machines, a call sent 5.7 kB with no loss injected, against 1.3 kB under `region`, and `far` had a p99 of 655 ms against 540. One late message
turned on all four copies for 30 s. With real TCP on one machine the same happened, and `ss` showed why: BBR holds a busy connection to four packets for 2% of the time, to
measure the round trip. Those stalls are real but rare, so they now get one copy. Four take about six stalls a second.

| Three nodes, real TCP, no loss, two runs | `far` p99 | Cores a node | Bytes a call |
|---|---|---|---|
| Always four copies | 502, 530 | 0.55, 0.50 | 5,341, 5,236 |
| **One, unless stalls are frequent** | 506, 532 | 0.49, 0.43 | 2,147, 2,123 |

An earlier pair, on an overloaded machine, had p99s of 705 and 878. At 1% loss all four still come on.

## A destroyed region

The worst chain over its floor, in the simulator, with machines that go silent:

| | 9 nodes | 75 nodes |
|---|---|---|
| A new leader tells the nodes that it is connected to | 1,904 ms | 2,360 ms |
| **Its followers tell their regions too** | | 1,770 ms |

The first row was a surprise. Kernels no longer connect across regions, so the news reached few, and each hop paid a second to find a leader. About 1,400 ms of what is left is the election.
On nine real processes at peak, the worst chain was 1,868 ms over its floor. It was 2,645 ms when the region came back cold, on the same six cores.
Until the region is back, such a chain takes 370 ms more, because its hops then stay in one region.

A node that restarts in the five seconds before the lost one has lost its vote still needs an operator, [and must](rejoin-gate.md#why-the-first-seconds-still-need-an-operator).

## A region lost during a move

A move adds the newcomer and then removes the leaver, so for a moment their region had two of four voters, and the other two were no majority.
That moment is a tick or two, or a handover if the leader is the one that leaves. But a large cluster that balances its load is nearly always moving something.

| Option | Verdict |
|---|---|
| Remove first, and then promote | Two voters remain for a moment, and then the loss of either of two regions stops the kernel. |
| Swap the two in one entry | Unsafe: the leaver and one stayer are a majority of the old voters, and the newcomer and the other stayer of the new. |
| Raft's joint consensus in full | Two lists of voters in every entry, answer and checkpoint. |
| **The two share one vote, which needs both** | Chosen. For one swap it is the same quorum as joint consensus, in a few lines of `Members`. |

Any three of the four are still a majority, and so are the two that stay. The newcomer is paired with the leaver in its own region, so two moves at once never leave two voters in one region either.
Removing a stayer directly would be unsafe, since the two stayers and the two that shared need not meet. So the pair is first given separate votes. Without that step
`PartitionsTest` loses a committed entry. `MembersTest` destroys each region at 20 moments of three kinds of move, and two of the three kinds stopped for good before.

## What it costs

Nine nodes at peak, three alternating pairs: 0.55, 0.57 and 0.52 cores a node against 0.51, 0.49 and 0.45 under `region`, and 3.9 to 4.4 packets a call against 3.5 to 3.9. They filled the six cores, and
`far` had p99s of 783, 662 and 590 ms against 674, 549 and 487. On the 30 machines, with all four copies on, it was 0.67 cores against 0.52.

Under `region`, a simulated load has the same times and packets as before, and 1% more bytes. Three pairs of `bench calls` gave 21.2, 18.3 and 14.3 thousand calls a second, against 21.7, 24.2 and 13.9 before: too
noisy to show a small difference.

## Do the runs notice?

Each rule was removed in turn. The log's runs check every released packet against every later leader.

| Removed | Runs that fail, of 1,000 |
|---|---|
| The leader's own sync | 7 of the log's |
| The follower's sync | 17 of the log's, 6 of the whole cluster's |
| The two being a majority | 73 of the log's |
| The token | 10 of the log's, with a fault aimed at it |
| The follower still being in the leader's term | None. It takes figure 8 of the Raft paper and a late packet, and has a named test. |
| Previewing only what another kernel committed | 7 of the cluster's |
| Holding requests after a new connection | 2 of the cluster's, and a named test |
| The backup's stamp on a released packet | None, since few runs finish a backup. All three of `CutTest`'s spread seeds fail. |

With every rule, 20,000 seeds of `sim --spread` and 10,000 of the log's runs with regions are clean. Two other batches of 20,000 had three failures, all of the harness: it judged a run while a client was
between connections, and twice it killed a node just after another had stalled and lost its vote.

## Within a region

A hop between two kernels of one region gains nothing from all this. [Running ahead](running-ahead.md) removes its 80 ms. The figures above are from before that.
