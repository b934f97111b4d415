# Journal

Each entry is one design decision: the problem, the options with their numbers, the choice, and what failed. Its figures are those
of the day. The [manual](../README.md) describes the product as it is, and [Performance](../docs/performance.md) has the current figures.

## The kernel

| Entry | Subject |
|---|---|
| [Kernel state as rows](kernel-state-as-rows.md) | Why the log holds changes to rows, and followers run no kernel |
| [The protocol's finer rules](protocol.md) | Each frame, convoys, retirement and the stages of a move |
| [Folding](folding.md) | Taking the bookkeeping frames out of a chain |
| [Weights](weights.md) | Counting references so that a hand-over waits for no one |
| [What a copy follows](splices.md) | Whose calls a copy follows, the one slower splice, and an ordering bug that the argument showed |
| [Cycles](cycles.md) | Finding promises and calls that wait for themselves, in bounded space |
| [Many senders](many-senders.md) | Slowing a vat whose flood comes from many objects |
| [Convoys](convoys.md) | Which later calls of a chain ride along, and which wait for their address |
| [Overload](overload.md) | Slowing and cutting a source without dropping what was saved |
| [Fitting the heap](heap.md) | Limits that follow from the heap, and what happens to a turn that fills it |
| [Fairness](fairness.md) | What delayed bystanders, and reading ahead |
| [Goodput](goodput.md) | Why it fell to a tenth and then stayed at half, and how the excess is kept at its source |
| [Capacity in a surge](surge-capacity.md) | Why it is half of the first release's, and what did not win it back |
| [Flow control](flow-control.md) | Grants, one window and one fair queue, in place of 22 mechanisms |
| [Recovery](recovery.md) | The collapse after a cut, reproduced and taken apart in the simulator |
| [Backlogs and bystanders](backlogs-and-bystanders.md) | What real nodes showed of that flow control: a collapse, leaking grants, and light flows taken for heavy ones |
| [A busy vat and its neighbours](busy-neighbours.md) | Why a slow vat's backlog waits in its inbox, and how vats take turns on links, in timers and at the directory |
| [Crowds of light vats](crowds.md) | Why a million timers ring as one flow, a hot object has a queue of its own, and answers need no grant |
| [Drips of grants](drips-of-grants.md) | Why a kernel that was behind sent a packet for each few bytes of window |
| [One light flow among very many](light-among-many.md) | Why a steady neighbour was trapped with the heavy flows, and what a backlog costs the main job |
| [A holder's rate](rates.md) | Why a rate is counted at each node, and delays a session but refuses a POST |
| [Sharing a service](shared-services.md) | How a service knows its callers, and why a deadline wraps its call |
| [Working off a backlog](working-off-a-backlog.md) | Seven causes of a collapse under load, and the time that arithmetic allows |
| [Missed aims for overload](missed-overload-aims.md) | Six hogs and the time to catch up: each figure, its cause, and what a fix needs |
| [Fair queueing](fair-queueing.md) | One rule for the processor, in place of those that each answered a benchmark |
| [Large values](large-values.md) | Writing them in parts before any row mentions them, and holding the turn that makes one |
| [Moving many vats](moving-many-vats.md) | Thousands of moves that share commits, with no new frame |
| [Searching many vats](searching-many-vats.md) | Tools, and the search for cycles, that do not read every vat |
| [Moving vats](moving-vats.md) | One rule that keeps order across a move, and what a large one costs |
| [Closing kernels](closing-kernels.md) | Why a retired kernel is emptied and kept, and what is left of merges |
| [Merging kernels](retiring-kernels.md) | How the third release retired a kernel, with its sessions and promises, while no sender waited |
| [Diagnosis](diagnosis.md) | Explaining and breaking a stuck promise, in a protocol that forgets |
| [Abandoning kernels](abandoning.md) | A way out when a region is destroyed, in a protocol where nobody knows what was lost |
| [Vat counters](vat-counters.md) | Sizes without reading the rows, when writes do not read them either |
| [Values with no fix](values-with-no-fix.md) | Programs that a turn cannot tell apart |
| [Copies of a row](copies-of-a-row.md) | Judging a changed copy by identity alone, and what a row shares |
| [Standard forms](standard-forms.md) | Times with seconds, valid UUIDs and exact numbers, with saved keys still matching |
| [Reading jars](reading-jars.md) | Finding in a jar what the JVM finds, without changing any stored jar |
| [Overrides](overrides.md) | The arithmetic of an override that cannot split or silently lose |
| [Counts of replicas](counts-of-replicas.md) | One replica only for development, and going to three while serving |
| [Six replicas](six-replicas.md) | Any two machines or a region with no operator, and why five are not enough |
| [Losses with no fix](losses-with-no-fix.md) | Histories that no node can tell apart |
| [Ending the known losses](ending-the-known-losses.md) | What that cost the main job, how it was checked, and what was left |
| [Standing in](standing-in.md) | A surviving kernel answers for the vats that a lost one made |
| [Rescuing vats](rescuing-vats.md) | An attempt to save the untouched vats of a kernel that has lost history, and why it was undone |
| [Witnesses' registers](witness-registers.md) | Catching the only keeper's folder from before the cluster grew |
| [Folders' ids](folder-ids.md) | Telling a node's own data folder from a bare mount point |
| [Bounded steps](bounded-steps.md) | Each scan that could grow with the data, and its bound |
| [Streams](streams.md) | Leaving answers at their homes, so that a delay makes no frame too large |

## The log

| Entry | Subject |
|---|---|
| [Raft](raft.md) | How a move lost commits, the core that replaced the library, and how it is tested |
| [Commit cost](commit-cost.md) | Packets, syncs and wake-ups, with three choices built both ways |
| [Unbatched hop](unbatched-hop.md) | What a chain spends over its floor, and a cache that held the compiler back |
| [Checkpoints](checkpoints.md) | The overlay, and RocksDB under it |
| [Cold reads](cold-reads.md) | Only the vat that needs a row waits for the disk, and scouts find many rows at once |
| [RocksDB's memory](rocksdb-memory.md) | Why a cache did not bound it, and large rows in pieces |
| [Resident rows](resident-rows.md) | Keeping waiting promises out of RocksDB, logging patches, and choosing the collector |
| [Packed pages](packed-pages.md) | Making resident rows a third of their size, and why one saturated kernel is still slower |
| [File formats](file-formats.md) | Log segments, checkpoints and backups, byte by byte |
| [Migrations](migrations.md) | Reading one format, and refusing what cannot be migrated |
| [Rolling upgrades](rolling-upgrades.md) | One version for every format, and how to add the next |
| [Ending version 4](ending-version-four.md) | Deleting an old version's branches, while its data still opens |
| [The forms of version 6](forms-of-version-six.md) | Each changed row and packet, and why 0.5.0 can run beside it |
| [Disk faults](disk-faults.md) | The last frame, bad sectors, full disks, `noexec`, and a short `MANIFEST` |
| [Founding](founding.md) | Why only `vatline init` founds a cluster, why it needs a node's key, and what a cluster's id is |
| [Rejoin gate](rejoin-gate.md) | Old, empty and damaged disks, and restarts beside a dead node |
| [Watching disks](watching-disks.md) | When a disk counts as nearly full, and where its replicas may go |
| [Second failures](second-failures.md) | Permits and notes in memory: two ways for two intact replicas of three to go on, and why both were taken out |
| [Any two syncs](any-two-syncs.md) | Why a slow disk delays nobody, and two ways in which that lost commits |
| [Warming up](warming-up.md) | Why a node's return cost more than its death, and how it stops |
| [Noticing silence](noticing-silence.md) | Replacing a silent or stalling leader, and how its clients follow |
| [Regions](regions.md) | Letting a commit travel with its packets, previews and loss |
| [Running ahead](running-ahead.md) | Hops within a region that wait for no commit, and undoing a stored batch |
| [Dealing out leaders](dealing-out-leaders.md) | Who leads a spread kernel when its region is lost, with no word from the map |
| [Faults when safe](faults-when-safe.md) | What each fault costs under `spread`, and how a distant leader's silence is noticed |
| [Doubted lists](doubted-lists.md) | Why a map that has lost commits does not answer for a lost kernel's last batches |
| [Running ahead and the map](running-ahead-and-the-map.md) | Why a kernel that ran ahead must wait for the map, and why that is off by default |
| [Making running ahead pay](running-ahead-that-pays.md) | What it gains and costs, and when it stops |
| [Running ahead under load](running-ahead-under-load.md) | Two limits that met, and a busy loop that passed for a slow disk |
| [Running ahead at scale](running-ahead-at-scale.md) | What 200 kernels in a region wait for, and what grew with the square |
| [Final marks](final-marks.md) | Taking a stored batch back with no undo rows |
| [Stored causes](stored-causes.md) | Why word of finality fell behind without bound, and the rule that needs no chain of notices |
| [Head starts](head-starts.md) | Keeping one slow machine from delaying every hop out of its region, and what still stands in the way |
| [Starting over](starting-over.md) | Taking back undecided batches without applying the log again |
| [Previewing references](previewing-references.md) | Showing a reference before its commit, and why a keyed result must wait |

## Nodes and the network

| Entry | Subject |
|---|---|
| [Kernel driver](kernel-driver.md) | When to seal a batch |
| [Transport](transport.md) | Netty's loops as the kernels' loops, and the cost of TLS |
| [Ticks](ticks.md) | Who a batch waits for, and a loop that dozes between commits |
| [Compressed logs](compressed-logs.md) | LZ4 between regions, and what the other codecs would save |
| [Sharing syncs](sharing-syncs.md) | What a commit costs under `spread`, batches that share a sync, and why ticks and io_uring were not taken |
| [Stretched batches](stretched-batches.md) | Fewer commits while a loop has no slack, and what a commit still costs |
| [A wide cluster's packets](wide-load.md) | A lightly loaded node's packets by kind, and why most were questions about the time |
| [Loops for followers](loops-for-followers.md) | The measured parts of a dense hop, a set of loops for each region, and what makes the longest tails |
| [Relieving the loop](relieving-the-loop.md) | Followers on another thread, gaps between packets, and why a thread for sockets failed |
| [Cheaper replicas](cheaper-replicas.md) | Followers' applying, and rarer checkpoints |
| [JVM defaults](jvm-defaults.md) | The collector, the heap, huge pages and the compiler |
| [Kernels for cores](kernels-for-cores.md) | Sizing a cluster's kernels by its machines |
| [Cadence](cadence.md) | Fewer packets and commits on a busy node, and why 30 machines still miss their times |
| [The rows of a call](rows-of-a-call.md) | From 10.4 row writes to 6.3, what each change saved, and the rests of heavy flows |
| [What rows and turns still cost](what-rows-still-cost.md) | A shorter log for 4%, fetching ahead that gained nothing, and followers that apply less |
| [The missed aims for processor time](missed-processor-aims.md) | Their figures and profile, small gains that real nodes did not show, and the steps that are left |
| [What a call does](cheaper-turns.md) | Its frames, rows and searches beside the least, waits for memory, and six trials that gained nothing |
| [Notes of fences](fence-notes.md) | Why a send no longer writes its entry, and what that saved |
| [A node's own profiles](own-profiles.md) | Why nodes ignore the profiles in the cache for quick starts, and a sixth less garbage |
| [A dense call in 0.6.0](turns-at-six.md) | Its profile, small gains, and the ideas that were weighed for turns and for the last commit |
| [Finding leaders](finding-leaders.md) | Following a failover without heartbeats between all pairs |
| [Second copies](second-copies.md) | Hiding a lost packet between regions |
| [Diversions](diversions.md) | Going round a cut between two regions, and copies in escrow |
| [Funnels](funnels.md) | One popular account among 600 machines |
| [Changing the placement](changing-placement.md) | Making the choice explicit, and converting under load |
| [Cluster map](cluster-map.md) | One agreed record that no call waits for |
| [Zones](zones.md) | One rule for every move, and why a dark zone is not rebuilt |
| [The map as differences](map-differences.md) | A change costs 310 bytes a node, at any size |
| [Placing by load](placement.md) | Telling a slow machine from a hot kernel, and eight ways to move too much |
| [Clocks](clocks.md) | Time from a majority of clocks, and why 100,000 seeds missed a wrong one |
| [Packets vouch for the time](vouching-packets.md) | Asking a peer only after input that brings no time of its own |
| [Two machines that sleep together](clocks-of-two-sleepers.md) | Two witnesses, doubt that travels one hop, and the limit that stays |
| [Start time](start-time.md) | What a node's start and idle memory are spent on |
| [Starting in a container](starting-in-a-container.md) | Paths, addresses, signals and the cache for quick starts |
| [Impossible frames](impossible-frames.md) | Why a frame that names nothing does not stop its kernel |
| [Skipping lost numbers](skipping-lost-numbers.md) | Ids and link positions that old folders cannot repeat |
| [Ids across restores](ids-across-restores.md) | Random bits in call ids, feeds' positions and shown references |
| [Backup](backup.md) | One consistent cut across all kernels |
| [Pauses](pauses.md) | A pattern in the map, and a vat that polls it |
| [Continuous backup](archive.md) | An archiver that pulls the logs, and cuts that keep no rows |
| [Trial restores](trial-restores.md) | A copy holds its services' calls until an operator releases them |
| [Queries and feeds](getting-data-out.md) | SQL over a backup, and a feed that its consumer pulls |
| [Callers](callers.md) | How a turn learns who asked, and why no request says so unless it can lead to a program that asks |
| [Topics and history](topics-and-history.md) | Entries in their vats, a log of pointers in each kernel, and subscribers as services |
| [Audit log](audit-log.md) | Entries that commit with their changes, in whichever group makes them |
| [Quotas](quotas.md) | How much a vat may save, and which versions of a program stay |
| [Monitoring](monitoring.md) | Metrics, the console, and spans from a kernel with no clock |
| [Tools that tell the truth](tools-that-tell-the-truth.md) | Figures in the console and `status` that looked complete, and knowing that a trace still waits |
| [Work that is in the history only](unfinished-work.md) | A tidying of the benchmarks that is not in the product |
| [The size of the source](size-of-the-source.md) | Why the source did not shrink, what restructuring saved, and what was left |
| [Packaging](packaging.md) | What running the unit, a rolling upgrade and the manual's steps showed |
| [Many sleepers](clocks-of-many-sleepers.md) | Which clocks must confirm the time, and what cannot be told apart |
| [A region whose clocks are all wrong](clocks-of-a-region.md) | Signs of sleep, and when another region confirms the time |
| [Confirming the time for input](confirming-input.md) | Why clients' packets wait for the time, and not each batch or vat |

## Programs and clients

| Entry | Subject |
|---|---|
| [Services](services.md) | Calling the outside through a vat that queues, and showing calls that nobody answers |
| [Lanes](lanes.md) | One order and one break for all of a caller's references to a lane, and positions that let a receiver refuse a late attempt |
| [HTTP to the outside](http-clients.md) | One client for posts and spans, and the web port behind proxies |
| [Values](values.md) | Encoding messages and fields |
| [A turn's cost](turn-cost.md) | Generated accessors, and why objects are still decoded for each turn |
| [Directory](directory.md) | Names, kept by ordinary durable objects |
| [Trusted programs](trusted-programs.md) | Why nodes have no class path, who may skip the checks, and adopting a release's vats |
| [Errors in a turn](errors-in-turns.md) | An overflow that lost another vat's rows, metering the class path, and the host's settings |
| [Saved collections](saved-collections.md) | A list of classes, and why views still need the JDK's private fields |
| [Unreadable results](unreadable-results.md) | Parking a step alone, in place of guessing whose fault a value is |
| [A smaller kernel](smaller-kernel.md) | What was written twice, and why paced and parked work keep separate queues |
| [Parking](parking.md) | What waits behind a step with a bug, and the ways in which a failure went unseen |
| [Ignored results](ignored-results.md) | How a failure reaches the operator when its caller never looks, and when it may be retried |
| [Isolation](isolation.md) | Metering a program, stopping a call inside the JDK, and why forecasting its time failed |
| [Libraries](libraries.md) | Judging a library as it runs, its static caches, saving its types, and vats' logs |
| [Static fields](static-fields.md) | Accepting comparators and lookup tables, and still sharing nothing changeable |
| [Changing certificates](changing-certificates.md) | Reading the files again, several authorities, and a company's root |
| [Revocation](revocation.md) | What a node that is cut off does with a revoked token, and what a removed one learns |
| [Least privilege](least-privilege.md) | Roles, expiry and allowed methods |
| [Holders' rights](holders-rights.md) | Why a holder's rights only widen, and outlive its tokens |
| [Upgrades](upgrades.md) | Changing a program under its saved objects |
| [Trials](trials.md) | Upgrading only some vats, and when two versions can run side by side |
| [Rounds](rounds.md) | Calling or migrating every vat exactly once |
| [Upgrades that prove](upgrades-that-prove.md) | Swapped parameters, results, constructors' work, and first values without line numbers |
| [A smaller runtime](smaller-runtime.md) | Giving a host's messages straight to its parts, and which similar checks must both stay |
| [A smaller node](smaller-node.md) | Encoding rare messages by their types, what that costs, and what founding and merges still need |
| [Client](client.md) | Naming results, and noticing a silent node |
| [Closing and asking through an election](elections-seen-from-outside.md) | Sessions that outlived `close()`, and commands that gave up |
| [The edges](edges.md) | Keys bound to requests, a browser's resend, the directory's order and true statuses |
| [Keyed requests](keyed-requests.md) | Holding a request in the client until its promises settle, so that a key is one hash and one result. The wait has since moved to the caller. |
| [Small keys](small-keys.md) | One row for an idempotency key, expiry in passes, and why a POST stays slow |
| [Flat keys](flat-keys.md) | Why a key cost more as others piled up: rows that scatter, and a filter of the keys on disk |
| [Crossings](crossings.md) | The round trips that POSTs and lookups paid, which of them a promise needs, and batches |
| [Cheaper POSTs](cheaper-posts.md) | Going straight to the right host, books of tickets, and the benchmark's caller |
| [Early requests](early-requests.md) | Sending a `once` before its promises settle, so that no answer passes it. Only 0.5.0's clients do. |
| [`once` waits](once-waits.md) | Waiting in the caller, so that nothing is held back; `resultOf`; and `once` in the random runs |
| [A slowed worker](slowed-worker.md) | Why an answer may pass no call, and how the calls in front of it stay few |
| [The client in an application's JVM](client-in-applications.md) | The JVM's cache of names, modules, and closing on an interrupted thread |
| [Sessions' names](session-names.md) | Freeing an expired session's name while a process may be on its way there |
| [Gateway](gateway.md) | Cap'n Web on top of the Java client |
| [Examples](examples.md) | What the examples and the demo showed |
| [Rollbacks](rollbacks.md) | Why no version runs on a record that it partly knows, and `rollback --park` |
| [Provenance](provenance.md) | How 0.5.0 guessed which record an unknown component belonged to, and why that failed |
| [Constructors' loops](constructors-in-loops.md) | A vouch for any change that a loop around new work can reach |
| [Names keep their meaning](names-keep-their-meaning.md) | Checking a record's migration, and where `"@form"` is shown |
| [Conditions of a raise](conditions-of-a-raise.md) | What the raise to version 6 waits for, and where that is found |
| [What migrations must prove](what-migrations-must-prove.md) | Making up for a constructor on every path |
| [Untyped records](untyped-records.md) | Migrating what travels or rests without its type |
| [Comparing requests](comparing-requests.md) | When a repeat of a key is the same request, another, or unknown |

## Checking and measuring

| Entry | Subject |
|---|---|
| [Simulated world](simulated-world.md) | The production code in one thread, under a seed |
| [Oracle](oracle.md) | A checker that knows only what programs did and saw |
| [Bugs](bugs/README.md) | One page for each, with its cause, its fix and its cost |
| [Suspected bugs](suspected-bugs.md) | What was only read or seen once, and has no test |
| [Bugs found by simulation](bugs-found-by-simulation.md) | What the seeds caught |
| [Mutation testing](mutation-testing.md) | What the tests of the kernel and of Raft would have noticed |
| [Chaos](chaos.md) | Faults on real processes |
| [The soak](soak.md) | What each file, table and part of memory held over an hour, and why its disk swings |
| [The audit](audit.md) | Checking the promises without reading the code, and what that found |
| [Promise check](promise-check.md) | Which promises held on real processes under faults, which broke, and which were not checked |
| [Changed tests](changed-tests.md) | Fault tests that were changed, and whether rightly |
| [Switches](switches.md) | Which are off by default, and why |
| [Test time](test-time.md) | Where the suite's time went, and what two cores cannot gain |
| [Injected faults](injected-faults.md) | Distance and loss without privileges |
| [Timing a fault](timing-a-fault.md) | Which chains count, and how a run shows that its fault happened |
| [Explaining the tail](explaining-the-tail.md) | Why `bench chain` reads ordinary traces |
| [Benchmarks](benchmarks.md) | What they measure, and what they first got wrong |
| [Baseline](baseline.md) | The first complete figures, and the tuning before them |
| [Throughput](throughput.md) | What a batched call costs, and each attempt to lower it |
| [Sizes](sizes.md) | Timing everything else at ten times its size: deep pipelines, large values and large tables |
| [A thousand nodes](thousand-nodes.md) | What grows with the cluster, in the simulator |
| [600 processes on one machine](one-machine.md) | CPU and not memory is the limit: 600 compilers, all-to-all handshakes, and what did not help |
| [The first release's figures](first-release-figures.md) | Every figure at e54712f, with its method |
| [Earlier figures](earlier-figures.md) | Figures from the builds between that release and b6096cf1, and earlier series against each release |
| [The aims for a chain's tail](missed-tail-aims.md) | Each aim's figure, and for a miss its cause and what was tried |
| [Scale](scale.md) | From 9 processes to 600 real machines |
| [Where the time goes](where-the-time-goes.md) | The whole peak in the safe configuration beside its limit, machine by machine |
| [Thirty machines](thirty-machines.md) | Where the whole peak's slowest chains waited, on two cores and on eight |
| [Thirty machines, running ahead](thirty-machines-running-ahead.md) | The whole peak in the safe configuration, beside 0.5.0 and a bare relay |
| [The layout](layout.md) | Grouped modules, names, a node's class path and the quick tests |
| [Six hundred machines](six-hundred-machines.md) | What makes the tail among 120 and 600 machines, beside a bare relay |
| [Costs of 0.5.0](costs-of-0.5.0.md) | Its fixes, timed against 0.4.0, and the check of its promises |
