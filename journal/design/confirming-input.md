# Confirming the time once for each batch of input

**Problem.** A machine that slept with its clocks has a wrong time only for [what follows from later input](clocks.md). A busy kernel therefore [confirmed the time before it took a client's packet](../measurements/thirty-machines.md), but gave up after 25 ms.
A region of two must ask another region, which takes 80, and an overloaded loop takes longer than 25 too. The packet then went in, its doubt spread to every node, and each turn that read the time was held with its whole vat, and stored meanwhile.
On six dense nodes, a hack that never confirmed took a call from 195 to 147 µs, and a chain's p99 from 653 to 199 ms over its floor.

| Option | Verdict |
|---|---|
| A lease | Rejected. A leader that sleeps wakes with its lease, and a day's timer fires at once. |
| The batch's commit confirms its time | Rejected. A refused batch is already logged, and can commit later. |
| Run the turns, hold each sealed batch until a peer has answered, and resign if the time was stale | The plan, and measured as a hack below. While clients keep calling, every batch waits, and a chain passes eleven. Each batch also asks up to eight peers. |
| A client sends its own clock | A client on the sleeping machine slept too. |
| Follow doubt from vat to vat, not from node to node | It needs a mark on every frame, place and promise. Not built. |
| **Wait for the answer before the input runs, for as long as answers take** | Chosen. A chain waits once, nothing is undone, and no doubt spreads. |

These are simulated milliseconds, median and worst of 100 calls in one run each. Three regions are 40 ms apart, under `spread` with no running ahead. Each kernel has one vat that sets a timer every 2 ms,
and a client sends 25 chains of ten hops a second through those vats. Real nodes have not been timed.

| | Regions of two: a chain | One call in the client's region | Regions of three: a chain | One call |
|---|---|---|---|---|
| Before | 914, 954 | 148, 148 | 538, 559 | 84, 85 |
| Each sealed batch waits | 1,493, 1,497 | 147, 163 | 543, 553 | 84, 84 |
| **Each batch of input waits** | **619, 621** | 167, 168 | 538, 559 | 84, 85 |

**A wrong guess.** The first version learned its patience from its own questions, and stopped waiting after one second with few readings of the time. Its first question then ran out, vats were held, held vats read the time less often,
and so the kernel never waited again: a chain took 982 ms. Patience now follows all of a node's questions, and a kernel counts as busy for five seconds.

**Rules.** They apply only at a kernel whose turns have used the time 300 times in one of the last five seconds.

- One question covers all the clients' packets that came before it. Questions overlap, at most one in 5 ms, so a packet waits for one round trip and not two.
- A packet waits twice as long as [the slowest answers of the last half minute](remembering-stalls.md), from 50 to 250 ms. Then it goes in, in doubt, and so does every packet until that answer comes. So with silent peers, calls that use no time go on.
- At most 1 MiB waits. A large packet, a new connection or an ended one lets all earlier packets in, in doubt, so nothing overtakes.
- A node's report of its kernels, every three seconds, no longer puts it in doubt. It does tell a kernel the node's own time and let it take a step, but only as the kernel's own alarm would.

**Why it is as safe.** A packet enters either after an answer to a question that was asked after it came, or after the node has put its time in doubt. The first is just what a held turn waits for, from the same witnesses.
If the machine sleeps after the answer, the packet is from before the sleep. Patience and overlap only choose between the two ways. No packet or row changed.

**Cost.** In a region of one or two nodes, every client's call to such a kernel waits one crossing, 80 to 85 ms, even if it uses no time. It waited 25 to 50 ms before, and then behind held vats, so one call lost 19 ms above.
Holding vats remains for kernels that seldom use the time, whose clients wait for nothing. Their doubt still reaches busier kernels.
It also remains in a cluster of three nodes or fewer, where doubt does not spread. With one node in each region, held turns still take 3% of the time, but waiting would add 80 ms to every chain.

**Tests.** `BusySleepersStormTest` suspends one or two machines of three layouts amid a client's calls, sometimes with a paused witness, and demands that it notice a packet that goes in with no answer and no doubt.
It passed 1,188 further seeds, and `vatline sim --clocks` passed 100, though its kernels seldom read the time often enough to wait.
`NewsGateTest` holds that an answer covers no later packet. No test was changed.

## Second reading

This was an independent reading, by a model, and it found no fault. It followed a question from the gate to its witnesses, a step of the time to the kernel, a late answer, a stop with packets waiting, and reports after a sleep.
It suspended no real process. The storm passed its usual seeds and 150 fresh ones. The next, 77300150, missed the storm's limit of 6 s amid many elections in regions of two.
Its calls were all answered rightly after 8 s, and after 7 s with the gate left open, so the gate is not the cause. It was [the client's pause after a redirect](../bugs/a-client-rested-after-a-redirect.md).

It also read two neighbouring changes. A disk that loses over 2 GiB within a second [starts its default quota](../measurements/turns-at-six.md#what-was-kept) up to a second late, which costs no answer.
A host's turn opens each group of tables once, and `FormatsTest` reads the same tables as before, so it is as strict.
