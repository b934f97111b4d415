# An `end` spares a vat that is created after it

**Problem.** A bank sends `end` for a free name, and tells a factory in another kernel to open that account. The two requests take different links to the name's shard.
If the creation arrives first, the `end` discards the new vat. With no fault, an independent test lost 9 and 10 of 60 accounts, each with a confirmed deposit.

The shard sees the same if the factory created the vat first and told the bank to end it, and that `end` must work. Nothing recorded which history it was.

## Options

Only the first and the last were built.

| Option | Against it |
|---|---|
| An `end` of a free name [waits like a lookup](names-and-order.md) | It then always comes second: 60 of 60 accounts were lost. |
| A creation waits until no kernel has an `end` under way | Every chain on a new vat pays two round trips. |
| Hold all that a caller sends until its `end` has arrived | While one shard is cut off, a bank that closes one account there pays nobody. |
| Compare the kernels' times | A clock that is two milliseconds off loses a vat, or refuses ordinary use. |
| The shard asks the sender how long ago it sent the `end` | That only compares clocks, and is in doubt for a round trip. |
| Refuse to end a young vat of another caller | It refuses a caller who has awaited the creation. |
| Frames carry the ends that they follow | It grows every frame and row. |
| **A logical clock that `end` advances** | Chosen. |

## The argument

Each kernel saves one number, its `EndClock`. Sending an `end` advances it. A call to a host that creates or ends a vat is stamped with it, in the sender's own turn, since the host may read the call after the sender's later calls have left.
No frame reaches a peer before the clock that its sender had then (`ClockedPackets`), and a kernel takes any higher clock that it hears.

So a creation that follows an `end` has at least that end's stamp, and an `end` that follows a creation has a higher one. The shard keeps each vat's stamp, and refuses an `end` whose stamp is not higher (`StampedChanges`).
Nothing waits, and neither conclusion depends on a wall clock.

**Why no frame outruns the clock.** The clock is put on a packet as it leaves a seal, and not on a frame, so a frame that is sent again has it too. A packet that is sent early, or by another replica, is those same bytes.
A kernel stops telling a peer only when that peer reports that a frame from after the last change has passed its gate. Such a frame came with the clock, and the peer saved both in one batch, so its next leader has both or neither.
A batch that is taken back takes the batches that heard its report with it, and ends their leaders' terms. A new leader, as after a restore, has forgotten whom it has told, and tells everybody again.
A vat or a host that moves travels in frames, so its new kernel has the clock before it takes a turn. A client's requests are stamped by its session's kernel, in the order sent.
A repeat of an `end` is a new request with a new stamp, and ends the vat that has the name by then. A keyed repeat that is answered from its key never reaches the directory.

**Outside the cluster** no clock travels. An operator who hears by telephone of a new vat may use a kernel that has missed the latest ends. So an `end` also raises the clock to the time.
Likewise a creation raises it to a whole second that is two to three seconds ago, so that it [follows an `end` that waits in a cut](../bugs/old-end-ended-an-unrelated-vat.md).
An `end` is then refused wrongly only if some earlier request was stamped with a time that its own kernel has not reached. The refusal brings the clock with it, so a second try works.
That is why it is `EndOvertaken`, which says that the vat *may* be newer, and not `NoSuchVat`, which would then be false.

## Cost

In the simulator, nine kernels with three replicas each ran 1,000 payments by name a second through three vats, for two seconds. With 1,000 creations and ends a second beside them,
the nodes sent 19.78, 19.75 and 19.68 MB on three seeds, against 19.11, 19.09 and 19.01 with the clock held at zero: 3.5% more. With one end beforehand and none during the run, they sent 0.09% more.
That was before creations raised the clock. Processor time was not measured. The table is counted.

| | |
|---|---|
| An ordinary call | Nothing |
| A packet, while no vat is created or ended | A test of its first byte, and once any has been, a lookup in a map |
| An `end` | Each kernel that hears of it writes one row. Each link's next packets have nine more bytes, for about two round trips. |
| A lookup | Its method's name is read once more. |
| A creation | About a dozen bytes in two calls, and one row at its shard for as long as the vat lasts. About once a second, one costs what an `end` does. |

It needs cluster version 7, and `EndClock.stamp` is the only branch: before that the clock stays zero, and so nothing has a stamp.

## What is left

- A stamp shows only afterwards that a request was passed. A lookup or a list that has been answered cannot be taken back, so those can still pass another caller's request. So can a `create` that meets the name's old vat.
- An `end` can still pass a creation, and fail with `NoSuchVat`. Stamps would make it safe to wait for creations that precede it inside the cluster. But a creation that is sent a second later, by a caller that has heard nothing, can have a lower stamp too.
  A waiting `end` would discard that vat, so it does not wait.
- An unanswered `end` can end a vat that is ordered less than three seconds after it, if nothing in the cluster links the two.
- A client's `end` can wait before its kernel stamps it, so a stamp also [says how long it waited](../bugs/clients-late-end-ended-a-vat.md). That adds a second to those three, and a client of 0.6.0 does not say.
- An `end` from a kernel whose time is behind can be refused just after any other `end`. One number cannot say which end a creation follows.
- The heir of an abandoned shard has lost its vats' stamps, so it [refuses the ends that waited for it](../bugs/an-end-outlived-its-shard.md).

## An order that nothing links

Ann sends `end` for a name through kernel A, and Bob has that account created through kernel B. Neither kernel hears from the other, and the creation reaches the shard first.
By the kernels' own times, the `end` is sent half a second after the creation is confirmed.

1. The clocks are right. Bob has told Ann by telephone that his account is to be closed.
2. A's clock is 0.9 s ahead, and its link to the shard is 0.9 s slower. So Ann sent her `end` first, and meant an earlier vat or none.

Each kernel has the same packets at the same readings of its own clock. The `end` must work in the first, and must be refused in the second. Two clocks that the cluster trusts can be two seconds apart, so no rule is right in both.

| Attempt, on paper | Against it |
|---|---|
| Refuse in doubt: a creation raises the clock to two seconds ahead | Each `end` that follows a confirmed creation by under four seconds is refused if the news went outside the cluster, as between two web servers or two commands of a script. |
| Hold each creation's answer for two seconds, so that the first history cannot happen | Every creation takes two seconds, and so must every call that is pipelined on it, since its result shows the vat too. |
| An `end` first asks for the name's vat, and then ends that one | The question can wait in the same cut, and then finds the new vat. |
| Have `end` name its vat by reference | That is sound, and a new request. An `end` by name keeps the pair. |

The two requests overlap in time and nothing links them, so either order is one that a single directory could have given them. The third second comes only from [raising the clock once a second](../bugs/old-end-ended-an-unrelated-vat.md).

**Checks.** `NamesAndOrderTest` crosses it with third parties, backlogs, moves, a pause, restarts, a restore and wrong clocks. `NamesStormTest` does so among faults. Both fail if kernels do not hear each other's clocks.
