# Services

## The problem

A vat could reach the outside only through an object that one named session had published. In a trial as a new user, a second screening worker ended the first. With none running, 300 payments
stood still while `status` said healthy. Once the session had expired, the vats' references were broken for good. Only Java could publish.

## The design

A service is a vat with a built-in program. So failover, moves, retirement, backups, `inspect`, reach and tokens' names needed no code. A caller holds a lane object, whose turn makes a promise and passes
the unread message to the vat's first object. Workers are ordinary clients, with one method: report some attempts, and take some more.

| Question | Chosen | Not chosen |
|---|---|---|
| Where calls wait | Tables of a vat | A session with several processes. It would be quicker, but sessions neither move nor last, and the kernel would gain leases and retries. |
| How many of a lane's calls are out | One. A repeat is then only ever of a lane's latest attempts, and a call behind it has surely not run. | A run of them. That speeds up one busy lane, but each failure leaves the whole run in doubt. |
| Whose answer counts | The first, even from a worker that was taken for dead | Only the holder's. Two workers whose answers take over 1.5 s to upload would refuse each other for ever. |
| How death is found | Six silent ticks of 250 ms | A time. Every failover of the service would then end all leases. |
| Idle workers | They wait for one shared promise, and then ask | A waiting request that is given calls. Each dead idle worker would cost 1.5 s, or all would need heartbeats. |
| Timeouts | Kept by the worker | A timer for each call in the vat |
| Who posts | The node that leads the service, as a worker with a token that only its process knows, or its certificate | Every node. All would need to know all services, and keep a session for each. |
| Credentials | A file on each node | The vat's rows, which `inspect`, exports and backups show |
| Finding services with work | Each tells its kernel's runtime at every tick | An index, which moves and abandonment would have to mend |

The alternatives were weighed, and not built.

The kernel has one change. A failed promise that a turn returns becomes `THREW`, because the turn ran. A lane's turn must not count, or giving up could never say `NOT_RUN`. A fourth certainty would not do:
the kernel keeps one flag for a whole run of tail calls, so a vat that had acted and then returned the service's result would also have been said not to have run.

A restore can make `NOT_RUN` false too, since the old cluster may have attempted the call after the cut. So a restored cluster [never says it](../bugs/restored-service-said-not-run.md).
A call [gets its key from its sender](../bugs/restored-call-got-a-new-key.md). A key made from the lane and a count would also survive a restore, but it could then be given to a different call, which is worse.

## Calls that nobody answers

A client's open call now stores when it came, which adds six bytes to its row. Sampling in memory would have lost the age at each failover. A report reads one row for each session with open calls.
A slow answer from a connected client is only noted, since programs may answer late on purpose.

## Callers that do not wait

A call to a service can take hours, which is too long for a POST. A keyed call's shard already answered once the key was saved, with promises of the results. So a 202 is that answer, and reading the outcome is one more
question to the shard. Neither saves anything new.

## Measured

`bench calls --kernels 1`, with two nodes, one replica and the outside all on four cores of a **busy** machine, one run each. Trust the processor times more than the rates.

| `--from` | Calls a second | Nodes' µs a call | The outside's |
|---|---|---|---|
| `vats`, for comparison | 49,200 | 39 | |
| `service`, scanning for a lane's next call | 6,500 | 219 | 29 |
| `service`, with a link to it | 7,700 | 215 | 29 |
| `service`, with this release's cheaper rows and values too | 8,500 | 169 | 31 |
| `service-post`, scanning | 4,800 | 417 | 66 |
| `service-post`, with a link | 5,100 | 441 | 66 |
| `service-post`, with the cheaper rows and values too | 5,100 | 448 | 76 |

The aims were 20,000 through Java workers and 5,000 over HTTP. The first is missed. One service is one vat, so it has one loop, and that loop was full. In a profile the scans took a fifth of it, but the links add rows, and the processor time shows no clear gain.
A call still costs two turns, a promise, and five or six rows that are written and deleted. Several services in different kernels do not share that limit.

Most of those calls wait in a few busy lanes, so the slowest took 4 s. One call at a time through an idle service took 6.4 ms, where one between vats took 5.3 ms.

## Wrong guesses

- Waiting for work was first a call of its own. When a service ended, each worker that had left had an unobserved failure listed. The promise now comes inside a batch, where it is nobody's result.
- A service first ticked four times a second for as long as any call waited. A simulated world could then never settle. It now slows to one tick in 15 s while no worker has a call, so after a failover `status` can be that late.

## A lane is not a reference

A test on real processes found two calls of one lane in the wrong order, once in 12,222, while services moved. Each had used a fresh `service(...)`, as the manual's example did.
Those are two promises, and E-order says nothing about two. The manual had promised order for a lane, which was never built. Ordering them would need a rule in the protocol, so the example kept its reference.

The service cannot mend it. Say that a call arrives on a kept reference. In one history its caller had sent another on a fresh reference, which is still at a directory shard that is cut off. In the other it had not. The service sees the same in both, so it would have to hold every call until it had heard from the directory.

The caller could. A client that gave out one reference for each lane was built, and kept the order. But `ServiceFull` then broke the lane for that client for good, which failed two tests. It cannot know when to forget the reference, since a one-way call reports no failure, and one holder's `release` would end the others' reference. So it was undone.
Release 0.6.0 [gives each caller one reference](lanes.md) in a way that avoids both.
