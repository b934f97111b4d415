# Journal

Each entry gives a problem, the options with their numbers, the choice, and what failed. Its figures are those of the day.
The [manual](../docs/README.md) describes the product as it is, and [Performance](../docs/performance.md) has the current figures.

The journal has three folders: [design](#design), [measurements](#measurements) and [bugs](#bugs).

## The ten decisions that matter most

1. [The log holds changes to rows](design/kernel-state-as-rows.md), and not inputs. So followers run no program, and no turn is ever replayed.
2. [A call goes straight to its promise's home, and a copy of a reference follows its giver's calls](design/splices.md). That gives E-order with no wait at a hand-over.
3. [References carry weights](design/weights.md), so that passing one on asks nobody.
4. [The project has its own Raft core](design/raft.md), since a move of replicas lost commits with the library that it replaced.
5. [A restarted node proves that its disk is current before it votes](design/rejoin-gate.md), and [six replicas](design/six-replicas.md) outlive any two machines by arithmetic alone.
6. [A commit travels with its packets](design/regions.md), so that a hop between regions pays no round trip for replication.
7. [Within a region, kernels run ahead of their commits](design/running-ahead.md), and a batch is final [once its causes are stored](design/stored-causes.md).
8. [Grants, one window and one fair queue](design/flow-control.md) took the place of 22 mechanisms against overload.
9. [What cannot be decided is refused](design/ending-the-known-losses.md). Every guess had a counterexample, and [the losses that no node can see](design/losses-with-no-fix.md) are stated.
10. [The production code runs in one thread under a seed](design/simulated-world.md), and [a checker that knows only what programs saw](design/oracle.md) judges it.

## Design

### The kernel

| Entry | Subject |
|---|---|
| [Kernel state as rows](design/kernel-state-as-rows.md) | Why the log holds changes to rows, and followers run no kernel |
| [The protocol's finer rules](design/protocol.md) | Each frame, convoys, retirement and the stages of a move |
| [Folding](design/folding.md) | Taking the bookkeeping frames out of a chain |
| [Weights](design/weights.md) | Counting references so that a hand-over waits for no one |
| [What a copy follows](design/splices.md) | Whose calls a copy follows, the one slower splice, and an ordering bug that the argument showed |
| [Cycles](design/cycles.md) | Finding promises and calls that wait for themselves, in bounded space |
| [Many senders](design/many-senders.md) | Slowing a vat whose flood comes from many objects |
| [Convoys](design/convoys.md) | Which later calls of a chain ride along, and which wait for their address |
| [Overload](design/overload.md) | Slowing and cutting a source without dropping what was saved |
| [Fitting the heap](design/heap.md) | Limits that follow from the heap, and what happens to a turn that fills it |
| [Fairness](design/fairness.md) | What delayed bystanders, and reading ahead |
| [Goodput](design/goodput.md) | Why it fell to a tenth and then stayed at half, and how the excess is kept at its source |
| [Flow control](design/flow-control.md) | Grants, one window and one fair queue, in place of 22 mechanisms |
| [Recovery](design/recovery.md) | The collapse after a cut, reproduced and taken apart in the simulator |
| [Backlogs and bystanders](design/backlogs-and-bystanders.md) | What real nodes showed of that flow control: a collapse, leaking grants, and light flows taken for heavy ones |
| [A busy vat and its neighbours](design/busy-neighbours.md) | Why a slow vat's backlog waits in its inbox, and how vats take turns on links, in timers and at the directory |
| [Crowds of light vats](design/crowds.md) | Why a million timers ring as one flow, a hot object has a queue of its own, and answers need no grant |
| [Drips of grants](design/drips-of-grants.md) | Why a kernel that was behind sent a packet for each few bytes of window |
| [One light flow among very many](design/light-among-many.md) | Why a steady neighbour was trapped with the heavy flows, and what a backlog costs the main job |
| [A holder's rate](design/rates.md) | Why a rate is counted at each node, and delays a session but refuses a POST |
| [Sharing a service](design/shared-services.md) | How a service knows its callers, and why a deadline wraps its call |
| [Working off a backlog](design/working-off-a-backlog.md) | Seven causes of a collapse under load, and the time that arithmetic allows |
| [Fair queueing](design/fair-queueing.md) | One rule for the processor, in place of those that each answered a benchmark |
| [Large values](design/large-values.md) | Writing them in parts before any row mentions them, and holding the turn that makes one |
| [Moving many vats](design/moving-many-vats.md) | Thousands of moves that share commits, with no new frame |
| [Searching many vats](design/searching-many-vats.md) | Tools, and the search for cycles, that do not read every vat |
| [Moving vats](design/moving-vats.md) | One rule that keeps order across a move, and what a large one costs |
| [Closing kernels](design/closing-kernels.md) | Why a retired kernel is emptied and kept, and what is left of merges |
| [Merging kernels](design/retiring-kernels.md) | How the third release retired a kernel, with its sessions and promises, while no sender waited |
| [Diagnosis](design/diagnosis.md) | Explaining and breaking a stuck promise, in a protocol that forgets |
| [Abandoning kernels](design/abandoning.md) | A way out when a region is destroyed, in a protocol where nobody knows what was lost |
| [Vat counters](design/vat-counters.md) | Sizes without reading the rows, when writes do not read them either |
| [Values with no fix](design/values-with-no-fix.md) | Programs that a turn cannot tell apart |
| [Copies of a row](design/copies-of-a-row.md) | Judging a changed copy by identity alone, and what a row shares |
| [Standard forms](design/standard-forms.md) | Times with seconds, valid UUIDs and exact numbers, with saved keys still matching |
| [Reading jars](design/reading-jars.md) | Finding in a jar what the JVM finds, without changing any stored jar |
| [Overrides](design/overrides.md) | The arithmetic of an override that cannot split or silently lose |
| [Counts of replicas](design/counts-of-replicas.md) | One replica only for development, and going to three while serving |
| [Six replicas](design/six-replicas.md) | Any two machines or a region with no operator, and why five are not enough |
| [Losses with no fix](design/losses-with-no-fix.md) | Histories that no node can tell apart |
| [Ending the known losses](design/ending-the-known-losses.md) | What that cost the main job, how it was checked, and what was left |
| [Standing in](design/standing-in.md) | A surviving kernel answers for the vats that a lost one made |
| [Rescuing vats](design/rescuing-vats.md) | An attempt to save the untouched vats of a kernel that has lost history, and why it was undone |
| [Witnesses' registers](design/witness-registers.md) | Catching the only keeper's folder from before the cluster grew |
| [Folders' ids](design/folder-ids.md) | Telling a node's own data folder from a bare mount point |
| [Bounded steps](design/bounded-steps.md) | Each scan that could grow with the data, and its bound |
| [Streams](design/streams.md) | Leaving answers at their homes, so that a delay makes no frame too large |
| [Spreading a short backlog over all vats](design/short-backlogs.md) | Why popular vats take the whole of a short backlog, and a cure that was not kept |

### The log

| Entry | Subject |
|---|---|
| [Raft](design/raft.md) | How a move lost commits, the core that replaced the library, and how it is tested |
| [Commit cost](design/commit-cost.md) | Packets, syncs and wake-ups, with three choices built both ways |
| [Checkpoints](design/checkpoints.md) | The overlay, and RocksDB under it |
| [Cold reads](design/cold-reads.md) | Only the vat that needs a row waits for the disk, and scouts find many rows at once |
| [RocksDB's memory](design/rocksdb-memory.md) | Why a cache did not bound it, and large rows in pieces |
| [Resident rows](design/resident-rows.md) | Keeping waiting promises out of RocksDB, logging patches, and choosing the collector |
| [Packed pages](design/packed-pages.md) | Making resident rows a third of their size, and why one saturated kernel is still slower |
| [File formats](design/file-formats.md) | Log segments, checkpoints and backups, byte by byte |
| [Migrations](design/migrations.md) | Reading one format, and refusing what cannot be migrated |
| [Rolling upgrades](design/rolling-upgrades.md) | One version for every format, and how to add the next |
| [Ending version 4](design/ending-version-four.md) | Deleting an old version's branches, while its data still opens |
| [The forms of version 6](design/forms-of-version-six.md) | Each changed row and packet, and why 0.5.0 can run beside it |
| [Disk faults](design/disk-faults.md) | The last frame, bad sectors, full disks, `noexec`, and a short `MANIFEST` |
| [Founding](design/founding.md) | Why only `vatline init` founds a cluster, why it needs a node's key, and what a cluster's id is |
| [Rejoin gate](design/rejoin-gate.md) | Old, empty and damaged disks, and restarts beside a dead node |
| [Watching disks](design/watching-disks.md) | When a disk counts as nearly full, and where its replicas may go |
| [Second failures](design/second-failures.md) | Permits and notes in memory: two ways for two intact replicas of three to go on, and why both were taken out |
| [Any two syncs](design/any-two-syncs.md) | Why a slow disk delays nobody, and two ways in which that lost commits |
| [Warming up](design/warming-up.md) | Why a node's return cost more than its death, and how it stops |
| [Noticing silence](design/noticing-silence.md) | Replacing a silent or stalling leader, and how its clients follow |
| [Regions](design/regions.md) | Letting a commit travel with its packets, previews and loss |
| [Running ahead](design/running-ahead.md) | Hops within a region that wait for no commit, and undoing a stored batch |
| [Dealing out leaders](design/dealing-out-leaders.md) | Who leads a spread kernel when its region is lost, with no word from the map |
| [Doubted lists](design/doubted-lists.md) | Why a map that has lost commits does not answer for a lost kernel's last batches |
| [Running ahead and the map](design/running-ahead-and-the-map.md) | Why a kernel that ran ahead must wait for the map, and why that is off by default |
| [Making running ahead pay](design/running-ahead-that-pays.md) | What it gains and costs, and when it stops |
| [Running ahead under load](design/running-ahead-under-load.md) | Two limits that met, and a busy loop that passed for a slow disk |
| [Final marks](design/final-marks.md) | Taking a stored batch back with no undo rows |
| [Stored causes](design/stored-causes.md) | Why word of finality fell behind without bound, and the rule that needs no chain of notices |
| [Head starts](design/head-starts.md) | Keeping one slow machine from delaying every hop out of its region, and what still stands in the way |
| [Starting over](design/starting-over.md) | Taking back undecided batches without applying the log again |
| [Previewing references](design/previewing-references.md) | Showing a reference before its commit, and why a keyed result must wait |
| [Bulk copies on narrow links](design/bulk-copies.md) | Pacing snapshots and catching up by what the receiver takes |

### Nodes and the network

| Entry | Subject |
|---|---|
| [Kernel driver](design/kernel-driver.md) | When to seal a batch |
| [Transport](design/transport.md) | Netty's loops as the kernels' loops, and the cost of TLS |
| [Ticks](design/ticks.md) | Who a batch waits for, and a loop that dozes between commits |
| [Compressed logs](design/compressed-logs.md) | LZ4 between regions, and what the other codecs would save |
| [Sharing syncs](design/sharing-syncs.md) | What a commit costs under `spread`, batches that share a sync, and why ticks and io_uring were not taken |
| [Stretched batches](design/stretched-batches.md) | Fewer commits while a loop has no slack, and what a commit still costs |
| [Starved leaders](design/starved-leaders.md) | When a spread kernel that falls behind is led from another region, and why that does not flap |
| [Loops for followers](design/loops-for-followers.md) | The measured parts of a dense hop, a set of loops for each region, and what makes the longest tails |
| [Relieving the loop](design/relieving-the-loop.md) | Followers on another thread, gaps between packets, and why a thread for sockets failed |
| [Cheaper replicas](design/cheaper-replicas.md) | Followers' applying, and rarer checkpoints |
| [JVM defaults](design/jvm-defaults.md) | The collector, the heap, huge pages and the compiler |
| [Kernels for cores](design/kernels-for-cores.md) | Sizing a cluster's kernels by its machines |
| [Cadence](design/cadence.md) | Fewer packets and commits on a busy node, and why 30 machines still miss their times |
| [The rows of a call](design/rows-of-a-call.md) | From 10.4 row writes to 6.3, what each change saved, and the rests of heavy flows |
| [Notes of fences](design/fence-notes.md) | Why a send no longer writes its entry, and what that saved |
| [A node's own profiles](design/own-profiles.md) | Why nodes ignore the profiles in the cache for quick starts, and a sixth less garbage |
| [Finding leaders](design/finding-leaders.md) | Following a failover without heartbeats between all pairs |
| [Second copies](design/second-copies.md) | Hiding a lost packet between regions |
| [Diversions](design/diversions.md) | Going round a cut between two regions, and copies in escrow |
| [Funnels](design/funnels.md) | One popular account among 600 machines |
| [Changing the placement](design/changing-placement.md) | Making the choice explicit, and converting under load |
| [Cluster map](design/cluster-map.md) | One agreed record that no call waits for |
| [Zones](design/zones.md) | One rule for every move, and why a dark zone is not rebuilt |
| [The map as differences](design/map-differences.md) | A change costs 310 bytes a node, at any size |
| [Placing by load](design/placement.md) | Telling a slow machine from a hot kernel, and eight ways to move too much |
| [Clocks](design/clocks.md) | Time from a majority of clocks, and why 100,000 seeds missed a wrong one |
| [Packets vouch for the time](design/vouching-packets.md) | Asking a peer only after input that brings no time of its own |
| [Two machines that sleep together](design/clocks-of-two-sleepers.md) | Two witnesses, doubt that travels one hop, and the limit that stays |
| [Starting in a container](design/starting-in-a-container.md) | Paths, addresses, signals and the cache for quick starts |
| [Invariants](design/invariants.md) | Which stop a kernel in production, and which the random runs check |
| [Impossible frames](design/impossible-frames.md) | Why a frame that names nothing does not stop its kernel |
| [Skipping lost numbers](design/skipping-lost-numbers.md) | Ids and link positions that old folders cannot repeat |
| [Ids across restores](design/ids-across-restores.md) | Random bits in call ids, feeds' positions and shown references |
| [Backup](design/backup.md) | One consistent cut across all kernels |
| [Pauses](design/pauses.md) | A pattern in the map, and a vat that polls it |
| [Continuous backup](design/archive.md) | An archiver that pulls the logs, and cuts that keep no rows |
| [Trial restores](design/trial-restores.md) | A copy holds its services' calls until an operator releases them |
| [Queries and feeds](design/getting-data-out.md) | SQL over a backup, and a feed that its consumer pulls |
| [Callers](design/callers.md) | How a turn learns who asked, and why no request says so unless it can lead to a program that asks |
| [Topics and history](design/topics-and-history.md) | Entries in their vats, a log of pointers in each kernel, and subscribers as services |
| [Audit log](design/audit-log.md) | Entries that commit with their changes, in whichever group makes them |
| [Quotas](design/quotas.md) | How much a vat may save, and which versions of a program stay |
| [Monitoring](design/monitoring.md) | Metrics, the console, and spans from a kernel with no clock |
| [Tools that tell the truth](design/tools-that-tell-the-truth.md) | Figures in the console and `status` that looked complete, and knowing that a trace still waits |
| [Work that is in the history only](design/unfinished-work.md) | A tidying of the benchmarks that is not in the product |
| [Packaging](design/packaging.md) | What running the unit, a rolling upgrade and the manual's steps showed |
| [Many sleepers](design/clocks-of-many-sleepers.md) | Which clocks must confirm the time, and what cannot be told apart |
| [A region whose clocks are all wrong](design/clocks-of-a-region.md) | Signs of sleep, and when another region confirms the time |
| [Confirming the time for input](design/confirming-input.md) | Why clients' packets wait for the time, and not each batch or vat |
| [The time of a cut](design/archive-time.md) | Naming, ordering and ageing cuts with no single machine's clock |
| [Cluster version 7](design/version-seven.md) | Which forms wait for the raise, and why |
| [Whole naps, and a thread for a leader's sockets](design/couriers.md) | Whole naps, and a second thread for sockets that gained on one machine and lost on 30 |
| [Relieving a kernel that is behind, and no other](design/relieving-backlogs.md) | The balancer acts on a kernel's lag, and leaves alone one that has slack |
| [One impatient gate held the whole cluster's timers](design/remembering-stalls.md) | One impatient gate held the whole cluster's timers |
| [What goes early](design/what-goes-early.md) | Why running ahead cost a wide cluster so much, and three rules that keep trouble from spreading |

### Programs and clients

| Entry | Subject |
|---|---|
| [Services](design/services.md) | Calling the outside through a vat that queues, and showing calls that nobody answers |
| [Lanes](design/lanes.md) | One order and one break for all of a caller's references to a lane, and positions that let a receiver refuse a late attempt |
| [HTTP to the outside](design/http-clients.md) | One client for posts and spans, and the web port behind proxies |
| [Values](design/values.md) | Encoding messages and fields |
| [A turn's cost](design/turn-cost.md) | Generated accessors, and why objects are still decoded for each turn |
| [Directory](design/directory.md) | Names, kept by ordinary durable objects |
| [Trusted programs](design/trusted-programs.md) | Why nodes have no class path, who may skip the checks, and adopting a release's vats |
| [Errors in a turn](design/errors-in-turns.md) | An overflow that lost another vat's rows, metering the class path, and the host's settings |
| [Saved collections](design/saved-collections.md) | A list of classes, and why views still need the JDK's private fields |
| [Unreadable results](design/unreadable-results.md) | Parking a step alone, in place of guessing whose fault a value is |
| [A smaller kernel](design/smaller-kernel.md) | What was written twice, and why paced and parked work keep separate queues |
| [Parking](design/parking.md) | What waits behind a step with a bug, and the ways in which a failure went unseen |
| [Ignored results](design/ignored-results.md) | How a failure reaches the operator when its caller never looks, and when it may be retried |
| [Isolation](design/isolation.md) | Metering a program, stopping a call inside the JDK, and why forecasting its time failed |
| [Libraries](design/libraries.md) | Judging a library as it runs, its static caches, saving its types, and vats' logs |
| [Static fields](design/static-fields.md) | Accepting comparators and lookup tables, and still sharing nothing changeable |
| [Changing certificates](design/changing-certificates.md) | Reading the files again, several authorities, and a company's root |
| [Revocation](design/revocation.md) | What a node that is cut off does with a revoked token, and what a removed one learns |
| [Least privilege](design/least-privilege.md) | Roles, expiry and allowed methods |
| [Holders' rights](design/holders-rights.md) | Why a holder's rights only widen, and outlive its tokens |
| [Upgrades](design/upgrades.md) | Changing a program under its saved objects |
| [Trials](design/trials.md) | Upgrading only some vats, and when two versions can run side by side |
| [Rounds](design/rounds.md) | Calling or migrating every vat exactly once |
| [Upgrades that prove](design/upgrades-that-prove.md) | Swapped parameters, results, constructors' work, and first values without line numbers |
| [A smaller runtime](design/smaller-runtime.md) | Giving a host's messages straight to its parts, and which similar checks must both stay |
| [A smaller node](design/smaller-node.md) | Encoding rare messages by their types, what that costs, and what founding and merges still need |
| [Client](design/client.md) | Naming results, and noticing a silent node |
| [Closing and asking through an election](design/elections-seen-from-outside.md) | Sessions that outlived `close()`, and commands that gave up |
| [The edges](design/edges.md) | Keys bound to requests, a browser's resend, the directory's order and true statuses |
| [Keyed requests](design/keyed-requests.md) | Holding a request in the client until its promises settle, so that a key is one hash and one result. The wait has since moved to the caller. |
| [Small keys](design/small-keys.md) | One row for an idempotency key, expiry in passes, and why a POST stays slow |
| [Flat keys](design/flat-keys.md) | Why a key cost more as others piled up: rows that scatter, and a filter of the keys on disk |
| [Crossings](design/crossings.md) | The round trips that POSTs and lookups paid, which of them a promise needs, and batches |
| [Cheaper POSTs](design/cheaper-posts.md) | Going straight to the right host, books of tickets, and the benchmark's caller |
| [Early requests](design/early-requests.md) | Sending a `once` before its promises settle, so that no answer passes it. Only 0.5.0's clients do. |
| [`once` waits](design/once-waits.md) | Waiting in the caller, so that nothing is held back; `resultOf`; and `once` in the random runs |
| [A slowed worker](design/slowed-worker.md) | Why an answer may pass no call, and how the calls in front of it stay few |
| [The client in an application's JVM](design/client-in-applications.md) | The JVM's cache of names, modules, and closing on an interrupted thread |
| [Sessions' names](design/session-names.md) | Freeing an expired session's name while a process may be on its way there |
| [Gateway](design/gateway.md) | Cap'n Web on top of the Java client |
| [Examples](design/examples.md) | What the examples and the demo showed |
| [Rollbacks](design/rollbacks.md) | Why no version runs on a record that it partly knows, and `rollback --park` |
| [Provenance](design/provenance.md) | How 0.5.0 guessed which record an unknown component belonged to, and why that failed |
| [Constructors' loops](design/constructors-in-loops.md) | A vouch for any change that a loop around new work can reach |
| [Names keep their meaning](design/names-keep-their-meaning.md) | Checking a record's migration, and where `"@form"` is shown |
| [Conditions of a raise](design/conditions-of-a-raise.md) | What the raise to version 6 waits for, and where that is found |
| [What migrations must prove](design/what-migrations-must-prove.md) | Making up for a constructor on every path |
| [Untyped records](design/untyped-records.md) | Migrating what travels or rests without its type |
| [Comparing requests](design/comparing-requests.md) | When a repeat of a key is the same request, another, or unknown |
| [Lanes that nobody holds](design/lanes-that-nobody-holds.md) | Keeping a lane's order and its break, and the designs that were rejected |
| [A request by name follows the creation that was sent before it](design/names-and-order.md) | Why only a request for a free name waits, and for what |
| [Six rules for upgrades, pauses and rounds](design/rules-of-changes.md) | Six rules for upgrades, pauses and rounds, and where each is enforced |
| [An `end` spares a vat that is created after it](design/ends-and-creations.md) | A logical clock that only ends and creations need |

### Checking

| Entry | Subject |
|---|---|
| [Simulated world](design/simulated-world.md) | The production code in one thread, under a seed |
| [Oracle](design/oracle.md) | A checker that knows only what programs did and saw |
| [Chaos](design/chaos.md) | Faults on real processes |
| [The audit](design/audit.md) | Checking the promises without reading the code, and what that found |
| [Switches](design/switches.md) | Which are off by default, and why |
| [Injected faults](design/injected-faults.md) | Distance and loss without privileges |
| [Timing a fault](design/timing-a-fault.md) | Which chains count, and how a run shows that its fault happened |
| [Explaining the tail](design/explaining-the-tail.md) | Why `bench chain` reads ordinary traces |
| [Benchmarks](design/benchmarks.md) | What they measure, and what they first got wrong |
| [The layout](design/layout.md) | Grouped modules, names, a node's class path and the quick tests |
| [The manual's shape](design/manual.md) | Six parts, with rare cases in reference tables, and why the manual grew |
| [Crossing the features in the random runs](design/crossed-runs.md) | Every feature beside losses, restores, cuts and raises, and checking that bystanders go on |
| [Saved data of version 6](design/saved-data-of-version-six.md) | The folders, backup and archive that 0.6.0 wrote, and how they were made |

## Measurements

| Entry | Subject |
|---|---|
| [The release on separate machines](measurements/release-on-machines.md) | The whole peak with the defaults of 0.6.0, with three replicas and six |
| [Where the time goes](measurements/where-the-time-goes.md) | The whole peak in the safe configuration beside its limit, machine by machine |
| [Capacity in a surge](measurements/surge-capacity.md) | Why it is half of the first release's, and what did not win it back |
| [Crowds and hogs on a quiet machine](measurements/crowds-and-hogs.md) | Each aim for a neighbour, its figure and its cause, and why interruptions made a quick vat heavy |
| [Missed aims for overload](measurements/missed-overload-aims.md) | Six hogs and the time to catch up: each figure, its cause, and what a fix needs |
| [Unbatched hop](measurements/unbatched-hop.md) | What a chain spends over its floor, and a cache that held the compiler back |
| [Faults when safe](measurements/faults-when-safe.md) | What each fault costs under `spread`, and how a distant leader's silence is noticed |
| [Running ahead at scale](measurements/running-ahead-at-scale.md) | What 200 kernels in a region wait for, and what grew with the square |
| [A wide cluster's packets](measurements/wide-load.md) | A lightly loaded node's packets by kind, and why most were questions about the time |
| [What rows and turns still cost](measurements/what-rows-still-cost.md) | A shorter log for 4%, fetching ahead that gained nothing, and followers that apply less |
| [The missed aims for processor time](measurements/missed-processor-aims.md) | Their figures and profile, small gains that real nodes did not show, and the steps that are left |
| [What a call does](measurements/cheaper-turns.md) | Its frames, rows and searches beside the least, waits for memory, and six trials that gained nothing |
| [A dense call in 0.6.0](measurements/turns-at-six.md) | Its profile, small gains, and the ideas that were weighed for turns and for the last commit |
| [Start time](measurements/start-time.md) | What a node's start and idle memory are spent on |
| [The size of the source](measurements/size-of-the-source.md) | Why the source did not shrink, what restructuring saved, and what was left |
| [Mutation testing](measurements/mutation-testing.md) | What the tests of the kernel and of Raft would have noticed |
| [The soak](measurements/soak.md) | What each file, table and part of memory held over an hour, and why its disk swings |
| [Promise check](measurements/promise-check.md) | Which promises held on real processes under faults, which broke, and which were not checked |
| [Promises compared](measurements/promises-compared.md) | Which promises of 0.5.0 were narrowed or dropped in 0.6.0, and which were restored |
| [Test time](measurements/test-time.md) | Where the suite's time went, and what two cores cannot gain |
| [Baseline](measurements/baseline.md) | The first complete figures, and the tuning before them |
| [Throughput](measurements/throughput.md) | What a batched call costs, and each attempt to lower it |
| [Sizes](measurements/sizes.md) | Timing everything else at ten times its size: deep pipelines, large values and large tables |
| [Ten million vats](measurements/ten-million-vats.md) | A kill and a drain among ten million, and each aim for size against 0.5.0, with the cause of each miss |
| [A thousand nodes](measurements/thousand-nodes.md) | What grows with the cluster, in the simulator |
| [600 processes on one machine](measurements/one-machine.md) | CPU and not memory is the limit: 600 compilers, all-to-all handshakes, and what did not help |
| [The first release's figures](measurements/first-release-figures.md) | Every figure at e54712f, with its method |
| [Earlier figures](measurements/earlier-figures.md) | Figures from the builds between that release and b6096cf1, and earlier series against each release |
| [The aims for the safe configuration](measurements/missed-safe-aims.md) | Each aim's figure, its distance from the limit and what was tried, the parts of a `near` chain, and why running ahead is not the default |
| [The aims for a chain's tail](measurements/missed-tail-aims.md) | Each aim's figure, and for a miss its cause and what was tried |
| [Scale](measurements/scale.md) | From 9 processes to 600 real machines |
| [Thirty machines](measurements/thirty-machines.md) | Where the whole peak's slowest chains waited, on two cores and on eight |
| [Thirty machines, running ahead](measurements/thirty-machines-running-ahead.md) | The whole peak in the safe configuration, beside 0.5.0 and a bare relay |
| [Six hundred machines](measurements/six-hundred-machines.md) | What makes the tail among 120 and 600 machines, beside a bare relay |
| [Costs of 0.5.0](measurements/costs-of-0.5.0.md) | Its fixes, timed against 0.4.0, and the check of its promises |
| [What the fixes of 0.7.0 cost the main job](measurements/cost-of-the-fixes-in-0.7.md) | The dense peak beside 0.6.0: level processor time, and a longer tail |
| [What a dense chain waits for](measurements/a-chains-waits.md) | What a dense chain waits for, step by step, and why syncs stalled after checkpoints |
| [What a leader's thread does, and what could not be taken from it](measurements/the-leaders-thread.md) | What a leader's thread does, and what could not be taken from it |
| [The tail in 0.7.0, on separate machines](measurements/the-tail-in-0.7.md) | The whole peak beside 0.6.0 and a bare relay, on machines that lose time, and what stands in the way |
| [An archive through a bad proxy](measurements/an-archive-through-a-bad-proxy.md) | Twenty cuts that were written to a real S3 server under faults, and restored |

## Bugs

| Entry | Subject |
|---|---|
| [Bugs](bugs/README.md) | One page for each, with its cause, its fix and its cost |
| [Suspected bugs](bugs/suspected-bugs.md) | What was only read or seen once, and has no test |
| [Bugs found by simulation](bugs/bugs-found-by-simulation.md) | What the seeds caught |
| [Changed tests](bugs/changed-tests.md) | Fault tests that were changed, and whether rightly |
