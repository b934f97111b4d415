# Bugs

Each page says how a bug showed, what caused it, how it was fixed, what that costs and which test shows it. The [known issues](../../docs/known-issues.md) are those that are open.

The pages are grouped by the mechanism that was at fault. The groups are model-labelled, from the titles.
There are also [suspected bugs](suspected-bugs.md), [what the seeds caught](bugs-found-by-simulation.md) and [the tests that were changed](changed-tests.md).

| Mechanism | Pages |
|---|---|
| [Order, promises and cycles](#order-promises-and-cycles) | 37 |
| [Flow control and fairness](#flow-control-and-fairness) | 22 |
| [Bounded steps and memory](#bounded-steps-and-memory) | 33 |
| [Quotas and full disks](#quotas-and-full-disks) | 15 |
| [The log, elections and disks](#the-log-elections-and-disks) | 25 |
| [Old and empty folders, and founding](#old-and-empty-folders-and-founding) | 28 |
| [Overrides](#overrides) | 16 |
| [The map, placement and drains](#the-map-placement-and-drains) | 36 |
| [Links between nodes](#links-between-nodes) | 8 |
| [Moving vats and retiring kernels](#moving-vats-and-retiring-kernels) | 24 |
| [Abandoning kernels](#abandoning-kernels) | 52 |
| [Clocks and timers](#clocks-and-timers) | 16 |
| [Rows and saved values](#rows-and-saved-values) | 23 |
| [Isolation of programs](#isolation-of-programs) | 12 |
| [Parked turns and unseen failures](#parked-turns-and-unseen-failures) | 26 |
| [Upgrades and rollbacks of programs](#upgrades-and-rollbacks-of-programs) | 66 |
| [Idempotency keys and `once`](#idempotency-keys-and-once) | 45 |
| [Sessions and the Java client](#sessions-and-the-java-client) | 28 |
| [Services, lanes and workers](#services-lanes-and-workers) | 44 |
| [The web port and JavaScript](#the-web-port-and-javascript) | 29 |
| [The directory](#the-directory) | 9 |
| [Backups, exports and feeds](#backups-exports-and-feeds) | 45 |
| [Tokens, certificates and the audit log](#tokens-certificates-and-the-audit-log) | 33 |
| [Data of earlier releases](#data-of-earlier-releases) | 3 |
| [Monitoring and diagnosis](#monitoring-and-diagnosis) | 11 |
| [The tests themselves](#the-tests-themselves) | 13 |

## Order, promises and cycles

- [A broken reference to itself mended as it left its field](broken-self-mended-as-it-left-its-field.md)
- [A call overtook a parked step on a promise that had broken for one holder](a-call-overtook-a-step-on-a-broken-promise.md)
- [A paced call overtook a step on its promise](a-paced-call-overtook-a-step.md)
- [A call overtook the resolution that it came through, just after its object had been paced](call-ahead-of-a-resolution-after-pacing.md)
- [A call passed the decision of a promise that it used](call-passed-the-decision-of-its-promise.md)
- [A cycle through over 256 tail calls waited for ever, and a long stream was dropped in one step](long-loops-and-streams.md)
- [A kernel threw when a convoy halted in a place that a cycle had broken](convoy-halted-in-a-broken-place.md)
- [A loop that forwarded resolvers across kernels took quadratic time](probes-trailed-a-loop.md)
- [A loop that went round five or more kernels still failed with `PathTooLong`](long-paths-over-many-kernels.md)
- [A lost frame satisfied the fence of a new one](a-lost-frame-satisfied-a-new-fence.md)
- [A pause gave one promise of a stream two outcomes](a-pause-gave-a-promise-two-outcomes.md)
- [A preview that was let go and came again wedged its session](preview-shown-twice.md)
- [A promise's recipient heard its outcome only after its giver's cut had healed](outcome-waited-for-its-giver.md)
- [A reference that a client was shown could break, though its object survived](a-previewed-reference-broke.md)
- [A release that was put off ended a reference that came after it](put-off-release-ended-a-new-reference.md)
- [A result that a client was shown early could settle a second way](preview-outlived-its-sender.md)
- [A ring of over 1,000 vats, each `beside` the next, waited for ever](long-ring-of-neighbours.md)
- [A step found a `Promise.failed` unsettled](a-failed-promise-read-as-unsettled.md)
- [A waiting call kept only 16 links of a small stream](a-waiting-call-kept-too-little.md)
- [A watcher stayed for each result that was let go early](watchers-of-results-let-go.md)
- [After 256 rounds of calls and steps, a call that never ran failed as `THREW`](forwarded-call-said-to-have-run.md)
- [An object's broken reference to itself mended without `renew`](a-broken-reference-to-itself-mended.md)
- [Does a call on `p.get()` come through the resolution?](resolution-first-and-plain-values.md)
- [Dropped references past the first 1,024 waited for an unrelated cut to heal](put-off-drops-waited-for-a-cut.md)
- [Loops that kept a result, forwarded a resolver or moved failed with `PathTooLong`](long-paths-of-unheld-promises.md)
- [No deadlock ended while any kernel was down](no-search-while-a-kernel-was-down.md)
- [No search for deadlocks ran while the map had no leader](no-search-without-the-map.md)
- [One frame at a gate stopped all retirement on its link](one-stuck-frame-stops-retirement.md)
- [One lost answer ended the search for cycles](lost-answer-ended-the-search-for-cycles.md)
- [Retirement stopped behind many stuck targets, or one relayed frame](many-stuck-targets.md)
- [The result of a step that had run could say `NOT_RUN`](a-step-that-ran-said-not-run.md)
- [The search for deadlocks gave up at a tenth of the intended size](search-gave-up-at-full-size.md)
- [Very many stuck targets still stopped their link's retirement](filter-of-stuck-targets-filled.md)
- [While a stream's reader was away, n links left n²/2 rows](a-stream-left-rows-by-the-square.md)
- [`PathTooLong` came from promises that nobody held](paths-of-promises-that-nobody-holds.md)
- [`succeeded()` read the value, and could answer wrongly](succeeded-read-the-value.md)
- [`whenCut` never ran if its reference had been a promise, or its object had moved](wait-for-a-cut-lost-its-reference.md)

## Flow control and fairness

- [A backlog held timers that fed nothing](a-backlog-held-timers-that-fed-nothing.md)
- [A line that had waited at the gate for two seconds then moved many times slower](old-line-at-the-gate-moved-slowly.md)
- [A message over 32 MiB was refused alone, and the calls behind it ran](a-message-over-its-limit-left-a-gap.md)
- [A narrow window doubled several times before any credit could close it](window-opens-ahead-of-its-credits.md)
- [A notice of a slow object outlived its leader](a-notice-outlived-its-leader.md)
- [A result that settled after it was passed escaped the hard cap](late-answers-uncounted.md)
- [A session was cut for results that it had read](read-results-cut-a-session.md)
- [A slowed client's worker was taken for dead](slowed-client-silenced-its-worker.md)
- [A small saved call was refused because its promise settled while it waited](a-waiting-call-outgrew-its-frame.md)
- [A surge went on for up to half a second, because none of its calls was sampled](other-frames-took-the-samples.md)
- [After a long outage, a cluster that carried its load never caught up](no-recovery-after-a-long-outage.md)
- [After a vat with a backlog had left, its kernel took in 1 MB a second](backlog-of-a-vat-that-left.md)
- [Backlogs did not reach the timers that fed them](backlogs-did-not-reach-their-timers.md)
- [Backpressure deadlocked a JavaScript caller](answers-wait-behind-calls.md)
- [Bounds on overload that were tried and left](overload-bounds-that-were-tried.md)
- [Light senders were never slowed](light-senders-were-never-slowed.md)
- [Near the hard cap, a call that sent nothing waited for minutes](whole-vat-paused-near-the-cap.md)
- [One vat's flood held up others in three shared queues](floods-in-shared-queues.md)
- [Producers that also wait for another promise are cut](room-that-was-used-later.md)
- [Producers that waited for room were cut](room-was-given-to-all.md)
- [The raise waited for a backlog](the-raise-waited-for-a-backlog.md)
- [While one slow vat had a long inbox, its whole kernel took in 1 MB a second](long-inbox-held-back-all-links.md)

## Bounded steps and memory

- [A cut read all of its vat's waits in one step](cut-read-all-waits.md)
- [A few large results at once ran a node out of heap](large-results-ended-a-node.md)
- [A kernel ran out of names after 134 million sessions](sessions-use-up-names.md)
- [A kernel stopped on reading a large answer that it had deleted](deleted-answer-was-read.md)
- [A move's last step read every seam, however many had come](a-cut-read-every-seam.md)
- [A node with a full heap took two minutes to exit](full-heap-took-minutes-to-exit.md)
- [A packet that ended many relays listed the gate for each](each-ended-relay-listed-the-gate.md)
- [A reader's mark escaped a turn's limit of memory](readers-mark-escaped-the-limit.md)
- [A session read all its labels in one step](a-session-read-all-its-labels.md)
- [A small packet or value filled a node's heap](small-input-fills-the-heap.md)
- [A step that touched many saved values ran each leader out of heap](steps-that-touch-many-values.md)
- [A turn in which many steps awaited the same promises ended two nodes](many-steps-awaited-many-promises.md)
- [A turn that cancelled many joins touched all their promises at once](cancelled-joins-filled-a-batch.md)
- [A turn that dropped a million references ended its node](dropping-many-references.md)
- [A turn that sent or saved too many references ended its node](a-turn-with-too-many-references.md)
- [A turn with a large value could end leader after leader, and was never parked](held-turn-was-never-accused.md)
- [A turn with no effect logged as if it had one](lines-of-a-turn-with-no-effect.md)
- [A turn within the limit on copies filled the heap, if the promises lived in its own kernel](copies-of-a-kernels-own-promises.md)
- [A turn's frames for its own kernel took three rows each, in one batch](a-turns-local-frames-filled-its-batch.md)
- [A turn's garbage got it blamed for a full heap](garbage-blamed-for-a-full-heap.md)
- [A waiting call took in a long stream in one step](a-waiting-call-took-a-stream-in-one-step.md)
- [Failures, or values that shared a promise, still outgrew a frame](failures-and-shared-promises-outgrew-a-frame.md)
- [Five limits that were weighed and left](bounds-that-stay-open.md)
- [Heavy deliveries in several kernels filled the heap together](heavy-deliveries-filled-the-heap-together.md)
- [Heavy turns in several kernels filled the heap together](heavy-turns-filled-the-heap-together.md)
- [One call through a long path ended every leader](a-long-path-read-every-stalled-step.md)
- [One step ran hundreds of small tasks](many-small-tasks-in-one-step.md)
- [One step took several pages of the gate, and hundreds of its frames](one-step-took-many-pages.md)
- [One turn that saved many values that began alike froze leader after leader](equal-values-froze-a-leader.md)
- [One turn's copies of references and paths filled the heap](copies-of-references-were-not-counted.md)
- [The search for cycles ended the node that ran it](the-search-for-cycles-filled-the-heap.md)
- [The values of settled promises were counted nowhere](settled-values-uncounted.md)
- [Turns on several threads could together fill the heap](turns-together-fill-the-heap.md)

## Quotas and full disks

- [A deposit that a full vat refused was not refunded](a-full-vats-refusal-was-not-refunded.md)
- [A disk with no room kept the replicas that had left it](full-disk-kept-replicas-that-had-left.md)
- [A failed call stopped a full vat, or took it past its quota](a-failed-call-stopped-a-full-vat.md)
- [A failure's text was saved once for each call that it refused](failure-saved-for-each-refused-call.md)
- [A full vat could not be read after an upgrade](full-vat-after-an-upgrade.md)
- [A killed compaction could keep a disk full](killed-compaction-kept-a-disk-full.md)
- [A quota went by a sample of rows, and left keys out](quota-went-by-a-sample.md)
- [A vat filled its followers' smaller disks](a-vat-filled-its-followers-disks.md)
- [A vat's own stream outran its quota](a-stream-outran-its-quota.md)
- [After a move, a half-full vat was over its quota](quota-refused-by-an-estimate.md)
- [An upgraded node had no room to save its map](upgraded-map-had-no-spare.md)
- [Compaction filled disks that were not nearly full](compaction-filled-disks.md)
- [Logs kept what nobody needed](logs-kept-what-nobody-needed.md)
- [Results, streams and failed calls took a vat past its quota](quota-missed-kinds-of-data.md)
- [Timers used up the reserve for failed calls](timers-used-up-the-reserve.md)

## The log, elections and disks

- [A confirmed call was dropped as a repeat, after two old disks beside a replica that lagged](lagging-leader-dropped-calls.md)
- [A follower never caught up while its packets were reordered](follower-never-caught-up.md)
- [A hung disk stopped a kernel that had two sound replicas](hung-disk-stopped-a-kernel.md)
- [A leader whose disk hung stopped a kernel that had two sound replicas](leaders-hung-disk-stopped-a-kernel.md)
- [A lone replica dropped confirmed calls when a power cut damaged its last write](lone-replica-dropped-a-damaged-write.md)
- [A new cluster asked for an override when its only joined founder was damaged](damaged-founder-looked-old.md)
- [A new kernel, or a replica's move, waited for a dead node for ever](changes-waited-for-a-dead-node.md)
- [A pause of a few seconds and then one lost machine stopped a kernel](pause-cost-a-vote.md)
- [A refill over a narrow link never ended, and stopped other kernels' calls](a-refill-over-a-narrow-link-never-ended.md)
- [A snapshot sends a voter back to the gate](snapshot-sent-a-voter-to-the-gate.md)
- [A stalled checkpoint stopped a kernel](stalled-checkpoint-stopped-a-kernel.md)
- [A stalled disk let a new kernel start while its absent founder had a vote](slow-founder-opened-the-window.md)
- [A torn first checkpoint stopped a lone replica](torn-first-checkpoint.md)
- [An added kernel needed an override if it lost a disk before its third founder had joined](absent-founder-looked-wiped.md)
- [Damage beside an empty disk asked for an override, though nothing could be lost](damage-beside-an-empty-disk.md)
- [Followers took their own network's delay for their leader's silence](flooded-followers-deposed-their-leader.md)
- [One failed sync destroyed a lone replica](failed-manifest-sync.md)
- [One hung disk filled the two sound ones](a-hung-disk-filled-the-sound-ones.md)
- [One old disk lost commits while a kernel's members changed](gate-holes-during-moves.md)
- [One replaced disk held up a move of all of a kernel's replicas](one-new-folder-held-up-a-whole-move.md)
- [RocksDB could be closed under a live iterator](cursor-outlived-rocksdb.md)
- [The last commits were lost with a damaged replica, though its log had them](damaged-replica-kept-the-last-commits.md)
- [Two intact replicas of three can need an override](second-failure-needs-an-operator.md)
- [Two processes under one node's name both voted, and commits were lost](two-processes-under-one-name.md)
- [With six replicas, a cut between two neighbours stalled calls again and again](a-cut-between-neighbours-stalled-calls-again-and-again.md)

## Old and empty folders, and founding

- [A drained keeper served for good from a folder from before the cluster grew](drained-keeper-served-its-old-folder.md)
- [A folder from before a cluster grew went on serving](old-folder-outlived-added-witnesses.md)
- [A kernel moved onto a bare mount point that no kernel gave away](kernels-were-hidden-on-new-folders.md)
- [A kernel served from empty or old disks, and `status` called it healthy](kernels-served-from-empty-or-old-disks.md)
- [A kernel served from old folders while the map was silent](old-folders-served-beside-a-silent-map.md)
- [A kernel serves from folders that are only moments old](folders-that-are-moments-old.md)
- [A kernel that was being retired moved onto a node whose volume was not mounted](retiring-kernel-moved-onto-a-wrong-folder.md)
- [A kernel's only replica was moved onto a node whose volume was not mounted](kernel-moved-onto-a-wrong-folder.md)
- [A killed node's trial of its folder wrote on](a-killed-nodes-trial-wrote-on.md)
- [A lone keeper was cleared by a node on an empty folder](lone-keeper-trusted-an-empty-witness.md)
- [A lone keeper was cleared by nodes that had been down](lone-keeper-trusted-stale-witnesses.md)
- [A map that was made again founded a kernel for the second time](remade-map-founded-a-kernel-again.md)
- [A move onto wrong folders ended if one of its old nodes was down](move-with-no-way-back-was-settled.md)
- [An `init` that timed out left no note](init-timed-out-with-no-note.md)
- [An old folder served a kernel that had moved away](proof-from-a-newer-map.md)
- [An old folder whose map had changed was never stopped](old-folder-outranked-its-witnesses.md)
- [At cluster version 4, an empty witness cleared an old folder](empty-witness-at-version-four.md)
- [Confirmed calls were dropped as repeats, after old folders or a change of leader](new-calls-took-lost-numbers.md)
- [Folders that went back by moments gave out the same ids](ids-came-again-from-old-folders.md)
- [Founders that all started on empty folders founded a new, empty cluster](empty-folders-founded-a-new-cluster.md)
- [Founders that could not write spares founded a new, empty cluster](founders-without-spares.md)
- [Kernels on empty folders were founded again at the first start after an upgrade](kernels-founded-again-at-an-upgrade.md)
- [Kernels still moved onto nodes whose volumes were not mounted](moves-ended-on-wrong-folders.md)
- [Nodes that were starved of processor time never founded their cluster](starved-nodes-never-connected.md)
- [The folder beneath a witness's volume vouched for an old keeper](folder-beneath-a-volume-vouched.md)
- [`init` founded a second cluster on unmounted volumes](init-founded-a-cluster-twice.md)
- [`node --check` passed folders that the node refuses](check-passed-a-refused-folder.md)
- [`nodes accept` took the old folder](accept-took-the-old-folder.md)

## Overrides

- [`override` stopped at the first refusal, and said "done" before it knew](override-could-not-be-repeated.md)
- [`status` said healthy while calls waited for one that an override had given up](status-hid-a-wait-for-a-skipped-call.md)
- [A call that was made after an override was dropped as a repeat](calls-after-an-override-were-dropped.md)
- [A kernel stays down after an override gives up a commit that a peer saw](a-contradicted-kernel-stays-down.md)
- [A kernel that an override had resumed stopped again](an-override-was-forgotten.md)
- [A node that returned after an override undid the map's later changes](returning-node-undid-the-map.md)
- [A returning node deleted what could be the only copy of confirmed calls](a-returning-node-deleted-the-only-copy.md)
- [A turn counted twice after an override of the map](map-lost-the-aborted-batches.md)
- [An override answered "done", and the kernel stayed down](override-did-not-resume.md)
- [An override split a kernel in two if the cut was recent](a-recent-cut-split-a-kernel.md)
- [An override undid the confirmed calls of a neighbour that had only lost power](an-override-undid-a-neighbours-answers.md)
- [An override was refused because the survivor missed one question](override-refused-for-one-missed-question.md)
- [An override went ahead though the missing node could be reached](override-ignored-who-reached-a-node.md)
- [Ids came again after an override](ids-repeated-after-an-override.md)
- [In a restored cluster, a kernel that lost its disks could not be overridden](override-in-a-restored-cluster.md)
- [One override split a kernel in two](override-split-a-kernel.md)

## The map, placement and drains

- [`nodes replace` made a drain that `drain` refuses](replace-took-a-member.md)
- [`placement region` never ended after a region was lost, and could stop a kernel](gathering-after-a-lost-region.md)
- [`status` did not say why the map took no changes](status-hid-a-stuck-map.md)
- [A change of `--reach` whose shard was lost left kernels with different reach](reach-of-a-lost-shard.md)
- [A change whose program's shard was lost stayed half made](staged-jar-of-a-lost-shard.md)
- [A drain retired a kernel with many quiet vats, as if it were idle](drain-judged-by-the-top-vats.md)
- [A drain retired the lowest kernels into heirs that could be the busiest](drain-retired-into-the-busiest.md)
- [A move of two replicas had no way back from another region](two-replicas-had-no-way-back.md)
- [A neighbour no longer relieved a slow leader](neighbour-no-longer-relieved.md)
- [A new leader of the map gave work back to slow machines](new-map-leader-forgot-slow-nodes.md)
- [A node that only a lost map had added went on serving](forgotten-node-was-not-told.md)
- [A node whose disk had failed could not be drained](failed-disk-could-not-be-drained.md)
- [A region with two of the map's replicas could not be drained](region-with-two-keepers-never-drained.md)
- [A starved leader with heavy turns was never relieved](heavy-turns-never-counted-as-behind.md)
- [A starved leader's lead went to a worse machine](lead-went-to-a-worse-machine.md)
- [A starved machine kept its lead, however far behind it was](starved-leaders-that-timers-missed.md)
- [After a power loss, the first node to be cleared took other nodes' leads](first-cleared-node-took-every-lead.md)
- [After an outage, one cut link froze the map](cut-link-froze-the-map.md)
- [An interrupted `nodes drain` never retired its surplus kernels](interrupted-drain-retired-nothing.md)
- [An overtaken move could not go back, or to a region that it was leaving](overtaken-moves.md)
- [Drained founders became a second live cluster](drained-founders-became-a-second-cluster.md)
- [During `placement spread`, one dead node stopped a kernel that had two sound replicas](a-half-spread-kernel-stopped-with-one-node.md)
- [During an upgrade, one cut link froze the map](cut-link-froze-a-mixed-map.md)
- [In two regions, one dead node stopped the map](map-in-two-regions-stopped.md)
- [In two regions, the map could lose confirmed changes, and waited after a cut](map-in-two-regions-waits-after-a-cut.md)
- [Repeating a finished `nodes drain` retired kernels that a later one had kept](repeated-drain-retired-kept-kernels.md)
- [The balancer copied followers to relieve a thread that they did not run on](followers-copied-for-another-thread.md)
- [The balancer copied replicas off nodes that were hardly busy](balancer-copied-off-idle-nodes.md)
- [The map went on without the raise of the cluster's version](map-lost-its-raise.md)
- [The only node of a second region could not be replaced](second-region-node-not-replaced.md)
- [Two leaders shared a thread beside idle cores](two-leaders-shared-a-thread.md)
- [Two moves at once gave one zone a kernel's majority](two-moves-gave-one-zone-a-majority.md)
- [Under `spread`, a kernel that was kept stayed in its heir's region](kept-kernel-stayed-abroad.md)
- [Under `spread`, a region could never be drained](spread-region-never-drained.md)
- [With six replicas, the lead went back to a starved machine, and then stayed abroad](lead-returned-to-a-starved-machine.md)
- [With two regions, a copy that was not saved confirmed a change of the map](unsaved-copy-confirmed-a-change.md)

## Links between nodes

- [A call between two healthy regions can wait for one that is cut off](waits-for-a-region-that-is-cut-off.md)
- [A client's trace depth stopped a link](trace-depth-stops-a-link.md)
- [A large value never crossed a slow link](slow-link-looks-dead.md)
- [A raw call to a kernel that does not exist stayed queued for ever](call-to-a-kernel-that-does-not-exist.md)
- [An idle node was everybody's funnel](an-idle-node-was-everybodys-funnel.md)
- [On long links, sound paths were diverted](late-echo-opened-a-diversion.md)
- [One stranger's handshakes delayed every new connection](one-strangers-handshakes-delayed-everyone.md)
- [Two nodes whose dials crossed closed each other's connections without end](crossed-dials.md)

## Moving vats and retiring kernels

- [`break` on a move left a vat that nobody could end](break-reached-the-directory.md)
- [`vats move` gave up on a move that was going well](long-handover-looked-stuck.md)
- [A kernel was retired into a dead heir, and could then only be abandoned](heir-was-dead.md)
- [A listed failure stays behind when its vat moves, and is lost with that kernel](failure-stays-behind-a-move.md)
- [A move between kernels whose times differ upset timers](move-between-different-times.md)
- [A move does not settle behind another vat's call that was relayed to a silent kernel](move-settles-behind-a-relayed-frame.md)
- [A move failed if its target began to retire](move-into-a-retiring-kernel.md)
- [A move ran timers out of order](move-reordered-timers.md)
- [A move's frames met the copy that their target was dropping](frames-met-a-half-dropped-copy.md)
- [A moved vat switched early when an upgrade was repeated](moved-vat-switched-early.md)
- [A moved vat's backlog from the second release was counted for ever](backlog-left-behind-by-a-move.md)
- [A promise that led back to itself made a storm of frames during a merge](frame-storm-during-a-merge.md)
- [A retiring kernel's clients waited for the map during a merge](clients-wait-for-the-map-during-a-merge.md)
- [A session that was used just after a merge could stop the heir for good](stale-alarm-after-a-merge.md)
- [A timer that rang in a retiring kernel crashed its heir](timer-withdrawn-twice-after-a-merge.md)
- [A vat that moved twice during one command was not listed](vat-that-moved-twice-was-not-listed.md)
- [A vat went back to the old version when it moved](move-undid-upgrade.md)
- [An idle holder can need a kernel that its vat has left](a-holder-needs-the-old-kernel.md)
- [Moving a vat with a million waits for room ended its source](a-move-read-every-wait-for-room.md)
- [Moving a vat with many overdue timers ended every leader of its target](moves-of-many-overdue-timers.md)
- [Retried failures ran out of order after a move](retries-out-of-order-after-move.md)
- [Single steps of a move or a merge ended leader after leader](long-steps-of-moves-and-merges.md)
- [Some moves neither ended nor failed](moves-that-never-ended.md)
- [While a vat moved, `failures`, `parked` and `vats` left it out](moving-vat-was-not-listed.md)

## Abandoning kernels

- [A kernel that was partly home kept its lost replicas](a-kernel-that-was-partly-home-kept-lost-replicas.md)
- [`abandon` broke survivors' promises for a vat that had left the lost kernel](a-vat-that-had-left-lost-its-answers.md)
- [`abandon` could fail every time, or end nodes, while it rebuilt the directory](abandon-never-ended.md)
- [`abandon` discarded an answer that a survivor still had](abandon-discarded-the-only-answer.md)
- [`abandon` ended a survivor that had many calls at its gate](abandon-read-the-whole-gate.md)
- [`abandon` ended a worker of a surviving service](abandon-ended-a-joining-worker.md)
- [`abandon` failed for ever if the loss caught a surviving kernel's merge](abandon-during-a-merge.md)
- [`abandon` kept all its repairs in the heap](repairs-filled-the-heap.md)
- [`abandon` stopped with "another backup is under way", though none was](abandon-met-its-own-survey.md)
- [A call overtook earlier ones on a promise that `abandon` had broken](promise-broken-for-one-holder.md)
- [A call overtook one that an abandoned kernel had relayed](a-call-overtakes-one-that-an-abandoned-kernel-relayed.md)
- [A dead region kept sessions elsewhere from being resumed](dead-shard-stopped-a-session.md)
- [A failure was listed nowhere after `break` or `abandon`](failure-unlisted-after-break-or-abandon.md)
- [A kernel moved onto an abandoned node, which then drained for ever](a-kernel-moved-onto-an-abandoned-node.md)
- [A kernel on an empty disk could not be abandoned if its node also had the map](empty-kernel-could-not-be-abandoned.md)
- [A kernel that lost history during a merge could not be abandoned, nor its heir copied](lost-history-during-a-merge.md)
- [A kernel that lost two nodes on its way to its heir could not be abandoned](newcomers-hid-a-lost-kernel.md)
- [A keyed call that waited through `abandon` could run twice](lost-key-outlived-by-its-call.md)
- [A loss during a merge took a healthy heir and its vats with it](lost-retiring-kernel-took-its-heir.md)
- [A lost session's keyed call could run again while its result was still undecided](lost-session-outlived-by-its-result.md)
- [A neighbour kept the effects of a batch that an abandoned kernel had taken back](taken-back-batch-of-an-abandoned-kernel.md)
- [A placed vat moved with no `--force` once its shard had been abandoned](placement-lost-with-its-shard.md)
- [A program whose shard was lost forgot what its earlier versions had saved](lost-history-of-a-program.md)
- [A promise retired early when a move's source was lost](count-given-up-twice-in-a-lost-move.md)
- [A region that was lost during `placement spread` could not be abandoned](loss-while-spreading.md)
- [A renewal did not mend its reference while a relayed call was under way](renewal-was-stranded-behind-a-relay.md)
- [A survey filled the heap of `abandon`](a-survey-filled-the-heap.md)
- [A surviving vat answered `Abandoned`](survivor-answers-abandoned.md)
- [A vat that a lost kernel had made could never move again](a-vat-of-a-lost-kernel-could-not-move.md)
- [After `abandon`, a cycle of promises could stay in the tables for good](stranded-watch-left-a-cycle.md)
- [After `abandon`, a drain waited for a kernel that could not be retired](drain-chose-a-kernel-that-cannot-retire.md)
- [After `abandon`, a frame could read a row for every abandoned kernel](each-frame-read-every-abandoned-kernel.md)
- [After `abandon`, a saved call vanished and nobody was told](abandon-dropped-the-operators-watch.md)
- [After `abandon`, an upgrade could be checked against nothing](upgrade-checked-against-nothing.md)
- [After a second `abandon`, frames went round two kernels for ever](frames-circled-after-a-second-loss.md)
- [After any `abandon`, long loops failed with `PathTooLong` for good](long-paths-after-a-loss.md)
- [An `abandon` that was run again ended a trial in silence](a-repeated-abandon-lost-its-notes.md)
- [An effect outlived its cause when a kernel that ran ahead was abandoned](effect-outlived-its-cause.md)
- [An upgrade that failed at `abandon` still ran](change-of-program-at-abandon.md)
- [Calls waited for ever behind one that an override had given up](calls-waited-for-a-skipped-position.md)
- [Diagnosis asked abandoned kernels, and cycles were then never collected](diagnosis-asked-abandoned-kernels.md)
- [Four things that still depended on an abandoned kernel](left-in-a-lost-kernel.md)
- [Frames under way filled the heap of `abandon`](waiting-frames-filled-the-commands-heap.md)
- [Keyed requests got wrong answers around `abandon`](keys-after-abandon.md)
- [Names and vats came apart during `abandon`](directory-during-abandon.md)
- [One step discarded thousands of batches for a lost kernel](discarding-took-long-steps.md)
- [Rows for objects whose maker was abandoned stayed for good](rows-of-objects-with-a-lost-maker.md)
- [Under `spread`, a lost region could not be given up](lost-region-never-retired.md)
- [Under `spread`, a region that was lost during a move within it could not be given up](region-lost-during-a-move.md)
- [Vats moved while `abandon` repaired](moves-during-repairs.md)
- [While `abandon` ran, a creation failed for want of its program](a-creation-needed-a-lost-shards-program.md)
- [While `abandon` ran, calls by name to surviving vats failed as `Abandoned`](calls-by-name-during-abandon.md)

## Clocks and timers

- [`nodes replace` stopped timers until the new node started](replacement-stopped-timers.md)
- [A guessed timer cancelled any step of its vat](timers-could-be-guessed.md)
- [A region that restarted by wrong clocks fired its timers early](region-restarted-by-wrong-clocks.md)
- [A step of the clocks that was long over stopped `now()` in a region that was left alone](old-clock-step-stopped-a-region.md)
- [A turn with a large value put its vat's timers out of order](held-turns-reordered-timers.md)
- [A wrong clock ended the refusal of lost keys](wrong-clock-freed-lost-keys.md)
- [Every three seconds, vats that used the time waited a round trip](time-lapsed-under-steady-use.md)
- [Keys expired and timers fired just after a machine had slept](stale-time-after-sleep.md)
- [New timers waited for overdue ones](new-timers-waited-for-overdue-ones.md)
- [One region's wrong clocks moved another region's time](one-regions-clocks-moved-another.md)
- [One wrong clock expired keys, with one replica](wrong-clock-expired-keys.md)
- [Signs of sleep piled up](signs-of-sleep-piled-up.md)
- [Timers whose times had passed fired in the order in which they were set](overdue-timers-out-of-order.md)
- [Two sleepers of five confirmed a stale time during a drain](drain-let-two-sleepers-confirm-the-time.md)
- [Two suspended machines of nine gave a stale time](sleepers-outvoted-the-cluster.md)
- [Under `spread`, losing the largest region stopped every vat that used time](small-regions-had-no-time.md)

## Rows and saved values

- [A batch of updates no longer fitted in a turn](batch-of-updates-no-longer-fitted.md)
- [A change to a row's copy was lost after that copy had been drained](drained-copy-was-not-watched.md)
- [A change to a second copy of a row was dropped silently](change-to-an-outdated-copy.md)
- [A change to a table's key record lost its rows](key-record-changes.md)
- [A list that a field shared with a record came back as two](constructor-split-a-shared-list.md)
- [A sent record, a wrapped sorted map, inner views and a bounded map came back different](values-that-changed.md)
- [A set took one item twice, and could never be read again](set-took-an-item-twice.md)
- [A turn failed if it held one collection as two types](shared-as-a-wider-type.md)
- [A turn saved state that no turn could read](saved-but-unreadable.md)
- [A wrapper hid a collection's order, bound and sharing](wrappers-hid-rules.md)
- [An assignment to a table's field was undone, and some values came back different](saves-that-did-not-last.md)
- [An item that was added to a second copy of a row was dropped](items-show-which-copy-was-put.md)
- [Draining a queue that its row no longer had failed the turn](harmless-drain-was-refused.md)
- [Keeping what rows and messages share changed deployed programs](rows-and-messages-lost-sharing.md)
- [Keys that were made of identities all had one hash](keys-of-identities-collided.md)
- [Linked queues, generic arrays and ranges came back as something else](queues-arrays-and-ranges-changed.md)
- [Small numbers were taken to show which copy was put](small-numbers-were-taken-for-proof.md)
- [Some views were saved as copies, and two harmless values were refused](views-that-look-like-owners.md)
- [The check for views could empty a static collection, and still missed some](check-for-views-emptied-a-constant.md)
- [The hash of a record with an enum in it changed at a restart](hashes-changed-at-a-restart.md)
- [The search for views failed turns that had none, and missed some](search-for-views.md)
- [Three kinds of change to a row's copy were confirmed and dropped](changes-to-copies-were-excused.md)
- [`List.of()` was taken for an earlier copy of a row](empty-list-was-taken-for-a-copy.md)

## Isolation of programs

- [A blueprint's argument reached the wrong constructor](wrong-constructor.md)
- [A call site that an overflow broke failed turns until a restart](a-broken-call-site-stayed-broken.md)
- [A counter in a later release of a listed library was not noticed](listed-librarys-new-counter.md)
- [A deployed program with a static cache would have stopped at the nodes' upgrade](deployed-caches-no-longer-loaded.md)
- [A turn that its machine held up was undone](a-held-up-turn-was-undone.md)
- [An XML reader's features let a document read the node's files](xml-features-read-files.md)
- [Matching a long text broke one of the JDK's classes](long-match-broke-a-jdk-class.md)
- [One slow call into cryptography hung every leader in turn](slow-cryptography-hung-nodes.md)
- [One turn could hang or end leader after leader](a-turn-stopped-leader-after-leader.md)
- [Programs and threads shared a library's classes, which were kept too long](libraries-shared-and-kept-too-much.md)
- [Some JDK calls escaped a turn's limits](jdk-calls-that-the-sweep-had-missed.md)
- [Stable texts and hashes used up a turn's memory](stable-texts-used-up-the-budget.md)

## Parked turns and unseen failures

- [`failures --retry` gave a client the same call under another id](retry-changed-a-call-id.md)
- [`failures --vat` left out the failures that a vat had returned](vat-filter-missed-returned-failures.md)
- [A batch that was never answered hid its failures](unanswered-batch-hid-its-failures.md)
- [A caller's promise of the wrong type parked an object for everyone](wrong-type-parks-an-object.md)
- [A client's one-way call could be refused without a trace](refused-one-way-call-unlisted.md)
- [A dismissal or retry that had been done was reported as not done](repeated-decision-counted-nothing.md)
- [A failure went unlisted if its caller was ended while it waited](ended-vats-failure-unlisted.md)
- [A keyed POST's failure was listed nowhere if its caller had gone](keyed-failure-unlisted.md)
- [A node that came back late had a retry parked again](late-accusation-parked-a-retry.md)
- [A refused call vanished if its result was ignored](ignored-refusal-vanished.md)
- [A refused call vanished if its result was let go at once](refusal-after-a-release.md)
- [A result that another version meant failed its step, which was then gone](results-lost-across-versions.md)
- [A retried failure ended a live vat](retry-ended-a-live-vat.md)
- [A slowed object took no call again after one of its steps had been parked](slowed-object-never-left-its-stall.md)
- [A step that got another program's new constant was used up](another-programs-new-constant.md)
- [A turn that was undone counted as a look at a failed result](undone-turn-counted-as-a-look.md)
- [An idle Java client did not list a refused call whose result it had ignored](idle-client-hid-a-refusal.md)
- [An object took no call again, though nothing was parked](stalled-call-never-woken.md)
- [Failures were listed nowhere after a WebSocket had closed](closed-socket-hid-failures.md)
- [Giving up a retry lost or reordered the calls behind it](call-overtook-after-a-retry-was-given-up.md)
- [Many ignored calls that failed were counted as one](ignored-failures-counted-once.md)
- [Moves and upgrades ran parked turns again for nothing](parked-turns-ran-again-for-nothing.md)
- [Returning a failure as a reference undid the turn](failed-promise-as-a-reference.md)
- [Some results of another version were still misjudged](results-that-stay-misjudged.md)
- [The retry of a keyed POST to a missing vat was listed as a failure that nobody had seen](retried-post-listed-a-missing-vat.md)
- [Two kills parked a sound call, and its retry parked it again](an-accusation-outlived-its-turn.md)

## Upgrades and rollbacks of programs

- [`abandon` lost a creation that waited in a pause, or undid its move](held-creation-was-lost.md)
- [`node --check` did not name a program whose old objects would be parked](check-missed-programs-that-would-park.md)
- [A constructor that only checks was taken for one that copies](checking-constructor-was-taken-to-copy.md)
- [A constructor's loop over constants excused an empty table](constant-loop-excused-an-empty-table.md)
- [A constructor's statements ran on old objects, out of order](constructor-statements-ran.md)
- [A field or a table that was renamed on the class path started afresh](class-path-renames.md)
- [A field that a release removed and added again did not count as late](field-that-came-back.md)
- [A held result could not be read once its record gained a component](held-result-failed-after-an-added-component.md)
- [A held turn took effect after a pause and a rollback, with the bad version's code](held-turn-outlived-its-version.md)
- [A kernel stopped when it woke a paused vat that had just left](a-paused-vat-was-woken-after-it-left.md)
- [A large program could be deployed and never upgraded](large-program-never-upgrades.md)
- [A loop in a constructor had harmless upgrades refused](loop-in-a-constructor-refused-upgrades.md)
- [A loop with no round, and an anonymous class, got an empty table past the upgrade check](loops-and-inner-classes-passed-the-check.md)
- [A map's keys could not be migrated from strings](map-keys-not-migrated.md)
- [A move or an upgrade parked the first release's reordered `EnumSet`](move-parks-a-first-release-set.md)
- [A paused creation was listed in a lost kernel just after `abandon`](lost-paused-creation-was-listed.md)
- [A promise inside a result lost its identity after a migration](migrated-promise-lost-its-identity.md)
- [A promise that settled before an upgrade reached the web unmigrated](old-result-reaches-the-web-unmigrated.md)
- [A record that a constructor took as an `Object` was not migrated](constructors-argument-was-not-migrated.md)
- [A record that a vat held as an `Object` was migrated as another](held-record-is-migrated-as-another.md)
- [A record that a vat kept as an `Object` skipped its migration](record-in-plain-data-skips-its-migration.md)
- [A record that replaced a sealed interface read a debit as a credit](sealed-case-skipped-a-migration.md)
- [A record that replaced one in the same form was not converted](replaced-record-not-converted.md)
- [A record with a removed component could never be discarded](removed-component-kept-its-record-for-ever.md)
- [A repeated rollback brought the bad version back](repeated-rollback-went-forward.md)
- [A result that JavaScript passed on was migrated as another record](passed-result-is-read-as-another-record.md)
- [A rollback dropped a component that an earlier release had removed](rollback-dropped-what-an-earlier-release-removed.md)
- [A rollback failed waiting calls, and an upgrade failed a waiting creation](changes-failed-waiting-calls.md)
- [A rollback lost a row's later form, a list's order and fields' sharing](rollback-lost-forms-orders-sharing.md)
- [A rollback parked the steps that read another program's wider result](rollback-parked-another-programs-result.md)
- [A round of migrations revived dropped objects](round-revived-dropped-objects.md)
- [A round's calls and migrations lost their caller](round-lost-its-caller.md)
- [A saved web call failed after an upgrade added a component](waiting-web-call-lacks-a-new-component.md)
- [A second timer in a constructor never started in old objects](second-timer-never-started.md)
- [A statement of a constructor with no parameters ran before a migration](constructor-with-no-parameters.md)
- [A step that waited again after an upgrade failed on an older result](step-that-waited-again.md)
- [A vat that was made during a pause hung lists, rounds, moves, `end` and retirement](vat-made-during-a-pause.md)
- [A web call that waited across an upgrade skipped its migration](waiting-web-call-skips-its-migration.md)
- [After a component was removed, old records parked turns for good](removed-component-parked-turns.md)
- [After a program's shard was lost, `rollback --to 1` kept the bad version](lost-shard-renumbered-versions.md)
- [After a rollback a feed dropped components, and parked its object](feed-after-rollback.md)
- [After a rollback, a payment took on another's payee](row-inherited-a-component.md)
- [After a rollback, a record lost a component on its way to a step](step-stripped-a-component.md)
- [After an exception's class was renamed, its earlier failures were not known](renamed-refusal.md)
- [An `Optional` that a constructor's helper set was empty in old objects](optional-set-by-a-helper.md)
- [An added component with a check made old records unreadable](added-component-with-a-check.md)
- [An added field's value depended on when an object next had a turn](first-values.md)
- [An edited map was migrated again](edited-map-is-migrated-again.md)
- [An ended trial or a rollback blinded the next upgrade's check](ended-trial-blinded-the-check.md)
- [An exception could be renamed with no mark, and a refund was missed](exception-renamed-with-no-mark.md)
- [An object that slept through a version got zero or null](sleeping-objects.md)
- [An object's migration read zero for a name that was never saved](migration-reads-zero.md)
- [An old record had another value at each reading](component-filled-from-the-clock.md)
- [An upgrade skipped a nested migration, rounded saved values or left a new field at zero](upgrades-change-values.md)
- [An upgrade with a migration put null into old records](null-in-an-earlier-form.md)
- [Any migration let a field that only the constructor sets start as zero](migration-left-a-field-unset.md)
- [Any migration let a table that the constructor fills stay empty](new-table-stayed-empty.md)
- [JSON that waited in the gateway skipped its migration](held-json-is-dated-too-late.md)
- [Nothing named the fields that an earlier release's upgrade had left unset](earlier-upgrade-left-a-field-unset.md)
- [Paused vats with mail used up their kernel's thread](paused-vats-polled.md)
- [Slow disks passed the lead round for ever](slow-disks-passed-the-lead-round-for-ever.md)
- [Stricter checks of upgrades hit programs that had done nothing wrong](stricter-checks-hit-old-programs.md)
- [The check of constructors' work stopped at steps and calls](work-behind-a-set-up-step.md)
- [The stricter checks refused sound upgrades and conversions](checks-refused-sound-programs.md)
- [The upgrade check missed code that makes keys or sets fields](upgrade-check-missed-code.md)
- [Whether a component was removed depended on which places existed](removal-depended-on-places.md)

## Idempotency keys and `once`

- [`once` gave a request the result of another that differed in the client's own promise](own-promise-hid-another-request.md)
- [`once` on a vat waited for a directory that was cut off](once-waited-for-the-directory.md)
- [`once` refused a retry that had an equal map of another class](equal-map-refused-a-retry.md)
- [`once` refused a retry that passed an object which was published later](publish-refused-a-retry.md)
- [`once` refused a true retry if a set's items had two references each](set-order-refused-a-retry.md)
- [`once` refused a true retry if a stage that it passed completed at another moment](stage-timing-refused-a-retry.md)
- [`once` refused a true retry if the crash had broken a promise that the first attempt passed](crash-made-a-retry-differ.md)
- [`once` refused the same block if it made a promise of the same completion stage](one-stage-refused-a-retry.md)
- [`once` refused the very same request after a garbage collection](collection-refused-a-retry.md)
- [`saved()` completed for a request whose key had been used for another](saved-hid-a-reused-key.md)
- [A call overtook a request that was sent early](call-overtook-an-early-request.md)
- [A forwarded answer passed a held request](forwarded-answer-passed-a-request.md)
- [A kernel that was added after a full restart took itself for restored](added-kernel-took-itself-for-restored.md)
- [A key answered a request whose map was in another order](key-ignored-an-order.md)
- [A key that the first release saved answered any request](first-release-key-answered-anything.md)
- [A keyed POST whose outcome was unknown was retried until it ran again](keyed-post-retried-until-it-ran-again.md)
- [A later request took the key](later-request-took-the-key.md)
- [A POST that curl or Java sent again ran twice](post-is-sent-twice.md)
- [A POST that was too large said `NOT_RUN` while another attempt with its key could run](refused-attempt-spoke-for-its-key.md)
- [A retry of `once` waits for a promise that only the dead process would have had decided](retry-waits-for-a-dead-process.md)
- [A retry on a lane that a vat handed out was said not to have run](retry-on-a-given-lane-said-not-run.md)
- [A saved key with an accent got `NoSuchKey`](accented-key-was-not-found.md)
- [A stale hint spent a POST's key for good](a-stale-hint-spent-a-key.md)
- [A true retry failed if its first request was sent early](early-request-hid-an-own-object.md)
- [A true retry in another order was told `NOT_RUN`](reordered-retry-was-called-not-run.md)
- [A true retry of the second release's key for a set of alike items got `UNKNOWN`](old-key-of-alike-items-lost-its-result.md)
- [A true retry was refused in some JVMs](true-retry-depended-on-the-jvm.md)
- [A true retry with a decided promise was called another request](decided-promise-said-not-run.md)
- [A true retry with a service's reply was called another request](dated-value-said-not-run.md)
- [After a repeat, a vat's call overtook the client's earlier ones](fork-overtook-a-stand-in.md)
- [After a restart, `once` on a service said that a payment had not run](once-on-a-service-said-not-run.md)
- [After a restart, a call overtook the repeated `once` before it](call-overtook-a-repeat.md)
- [After an upgrade, `once` refused the retry of a request with a completed stage](older-key-refused-a-stage.md)
- [After an upgrade, a retry of `once` said that a payment had not run](upgraded-retry-said-not-run.md)
- [An answer overtook a keyed request that its method had sent](answer-overtook-a-held-request.md)
- [An answer waited for a request that needed it](answer-waited-for-what-needed-it.md)
- [An idempotency key expired while its call still waited](key-expires-while-its-call-waits.md)
- [An older key answered another request that had a completed stage or a set of alike items](older-key-answers-another-request.md)
- [Calls behind a refused request failed with the wrong cause](calls-behind-a-refusal.md)
- [Held requests blocked the call that would have let them go](held-requests-blocked-their-decision.md)
- [Keys ran twice after a restart by a wrong clock](keys-expired-in-an-outage.md)
- [Saved calls behind a repeat waited for the next process](stand-in-waits-for-a-dead-reader.md)
- [The retry of a keyed POST that had run was answered `NOT_RUN`](keyed-retry-said-not-run.md)
- [Three more promises of its own misled a key](own-promises-misled-a-key.md)
- [Unused POST tickets outlasted keys and sessions](audit-counts-tickets.md)

## Sessions and the Java client

- [`close()` returned although one-way calls were lost](close-hides-lost-sends.md)
- [`close()` returned normally although sends made after the session's end were lost](close-hid-late-sends.md)
- [`saved()` completed although another thread's one-way send had been refused](saved-missed-another-thread.md)
- [`saved()` succeeded after a request that was refused](saved-missed-a-refusal.md)
- [A call that a published object had run was reported as `NOT_RUN`](redelivered-call-said-not-run.md)
- [A call that one of the first two releases gave to a client could say `NOT_RUN`, or be applied twice](early-sessions-calls-could-run-twice.md)
- [A client hung for good when one call passed very many settled results](many-results-hung-a-client.md)
- [A client read its own promise as plain data](clients-own-promise-had-no-type.md)
- [A client that was cut off just as it opened lost its session](client-cut-off-as-it-opened.md)
- [A client that was told its leader rested before it dialled](a-client-rested-after-a-redirect.md)
- [A client's own promise showed later changes to its value](own-promise-shared-its-value.md)
- [A closed client's empty session stayed for ten minutes](empty-session-stayed.md)
- [A dead process's late hello ended its successor](dead-process-displaced-its-successor.md)
- [A dead process's second late attach shut a newer one out](second-late-attach-shut-out-a-process.md)
- [A displaced process could be heard again, and a dead one could displace a live one](displaced-processes-were-forgotten.md)
- [A missing part of a result said that its call had not run](missing-part-said-not-run.md)
- [A result whose wait had timed out was never released](timed-out-waits-leaked.md)
- [A stage that had completed could not be passed inside `together`](stage-in-a-block-is-released.md)
- [A stage's large answer failed as `ResolverDropped`](large-stage-answer-dropped-its-resolver.md)
- [An expired session's name is never freed](session-names-are-never-freed.md)
- [An object that was passed before it was published did not outlive a later process](passed-before-published.md)
- [An older process took a named session from a newer one](slow-start-took-a-session-back.md)
- [Callbacks that waited for a full queue lost their order, and each got a thread](full-queue-reorders-callbacks.md)
- [Calls waited for objects that no process would take up](calls-wait-for-a-closed-client.md)
- [One node with a mistyped cluster name ended running clients](one-strange-node-ended-clients.md)
- [Overload reordered the calls that callbacks send](overload-reorders-callbacks.md)
- [Releasing an argument broke a call that was already queued](release-broke-a-queued-call.md)
- [Results that were passed with `vats.promise` were never forgotten](passed-promises-cut-a-session.md)

## Services, lanes and workers

- [`cluster stop` dropped slow posts](cluster-stop-dropped-slow-posts.md)
- [`services set` did not reach a call that rested between attempts](policy-missed-resting-calls.md)
- [`vatline services` listed nothing while one kernel was down](one-kernel-hid-every-service.md)
- [A 422 with a plain text body was not a refusal](plain-refusal-was-unknown.md)
- [A call passed one on an old lane reference that had been let go](call-passed-old-references-that-were-let-go.md)
- [A call that got a 204 with a framing header was posted for ever](empty-reply-was-posted-for-ever.md)
- [A full disk threw away a post's large reply](full-disk-dropped-a-reply.md)
- [A lane renewed its way past its own lost calls](a-lane-renewed-past-its-lost-calls.md)
- [A lane skipped a call that had waited for memory](a-lane-skipped-a-call-that-waited-for-memory.md)
- [A lane that a vat passed to its own object lost its order](lane-passed-within-a-vat-lost-its-order.md)
- [A later call ran in a refused one's place once the lane was let go](later-call-ran-in-a-refused-ones-place.md)
- [A node with `max_clients` clients posted nothing](full-node-posted-nothing.md)
- [A paused service could not be listed or changed, and lost a post's answer](a-paused-service-could-not-be-changed.md)
- [A poll of a paused subscriber never ended](poll-of-a-paused-subscriber.md)
- [A post that got 200 under an odd or large head was repeated for ever](odd-head-was-no-reply.md)
- [A refused retry let the lane pass an attempt that still ran](refused-retry-let-the-lane-pass-an-attempt.md)
- [A restarted client's call ran before its own saved calls](restarted-client-overtook-its-own-lane.md)
- [A service kept a row for each resting call that 0.4.0 answered](rests-outlived-their-calls.md)
- [A service's HTTP replies filled the heap of one node after another](service-replies-filled-the-heap.md)
- [A settled promise of nothing was posted as a Java object's fields](service-posted-a-java-object.md)
- [A stalled disk made a live worker seem dead](stalled-disk-silenced-a-worker.md)
- [A stopped worker let a lane's later call pass an attempt that still ran](stopped-worker-let-later-calls-pass.md)
- [A surviving service dropped a call, and made the next one](a-service-skipped-calls-after-a-loss.md)
- [A worker ran more calls at once than its limit](worker-ran-past-its-limit.md)
- [A worker that released an argument failed other calls for good](worker-release-failed-other-calls.md)
- [A worker was taken for dead during a slow download](download-silenced-a-worker.md)
- [A worker was taken for dead during a slow upload](upload-silenced-a-worker.md)
- [A worker's answer overtook the calls that its method had sent](answer-overtook-its-methods-calls.md)
- [After `ServiceFull`, later calls on the same reference ran](service-full-left-gaps.md)
- [An answer that was larger than a packet ended its worker's client](large-answer-ended-its-worker.md)
- [An attempt that was given up took effect after later calls of its lane](given-up-attempt-ran-late.md)
- [An exception in a worker's stage was final](failed-stage-was-final.md)
- [An object that got its lane late passed the vat's other calls](a-late-object-lost-its-lanes-order.md)
- [Answers waited a minute for each retry](answers-waited-a-minute-each.md)
- [Callers that were each within the hard cap lost calls to a service](service-was-cut-from-itself.md)
- [Calls that had failed at their deadlines stayed in the backlog](expired-calls-filled-the-backlog.md)
- [Idle workers waited in the kernel that their service had left](idle-workers-stayed-behind-a-move.md)
- [One address that stalled in its replies held up a node's other services](stalled-replies-held-up-other-services.md)
- [One poll with a wrong name failed every waiting call of a service](poll-failed-a-plain-services-calls.md)
- [One silent call took all of a worker's places](one-silent-call-took-every-place.md)
- [Planned changes threw away the answers of posts under way](planned-stop-dropped-posts.md)
- [Posts tried only the first address of a host name](posts-tried-one-address.md)
- [With a small heap, two calls stopped a service, and one answer ended every worker](large-values-stopped-a-service.md)
- [Workers' heartbeats swamped their service after a pause](heartbeats-swamped-a-service.md)

## The web port and JavaScript

- [A call with a failed promise in its arguments does not reach a JavaScript object](failed-argument-skips-javascript.md)
- [A decimal that JavaScript sends back as plain data is text](decimal-comes-back-as-text.md)
- [A failure that JavaScript sent back as data lost `NOT_RUN`](failure-from-javascript-loses-not-run.md)
- [A JavaScript error with a `type` property did not have its name as its type](javascript-error-loses-its-name.md)
- [A keyed POST got 500 when its session ended](keyed-post-got-500.md)
- [A keyed POST that was too large was told to try again for ever](too-large-post-was-retried.md)
- [A POST answered 200 with references that did not work](post-gave-references-that-did-not-work.md)
- [A POST's answer was cut off after 60 s, although it was being read](slow-answer-was-cut-off.md)
- [A record from the web was silently changed by its constructor](web-record-is-rounded.md)
- [A settled promise of an optional reference came back as failed](settled-optional-reference.md)
- [A WebSocket that read slowly behind a buffer was cut](slow-websocket-reader-is-cut.md)
- [Answers to POSTs that nobody read could end a node](unread-answers-end-a-node.md)
- [Calls through the gateway can wait for each other for ever](javascript-calls-wait-for-each-other.md)
- [From JavaScript, passing a result overtook a call on one of its fields](passed-result-overtook-its-field.md)
- [Frozen callers kept the room that others' large messages needed](frozen-callers-kept-others-room.md)
- [JavaScript's `resolve` was answered before it was saved](javascript-decision-unsaved.md)
- [Keyed POSTs counted against no connection](keyed-posts-were-not-counted.md)
- [One call on a plain result hung its whole WebSocket session](call-on-a-plain-result-hangs-a-socket.md)
- [One huge POST failed its token's other POSTs](huge-post-ended-a-shared-session.md)
- [Sockets outlasted their node's service](sockets-outlasted-their-nodes-service.md)
- [The node's pings made a busy JavaScript client end its socket](pings-ended-a-busy-socket.md)
- [The search for rings stalled the gateway](ring-search-stalled-the-gateway.md)
- [Two large sockets got small ones cut](large-sockets-got-small-ones-cut.md)
- [Unread answers of many tokens could fill a node's heap](each-token-had-an-answer-beyond-the-budget.md)
- [Unread stories and polls ran a node out of heap](unread-stories-and-polls-filled-the-heap.md)
- [Uploads to a paused vat stopped their token's other requests](uploads-to-a-paused-vat-stopped-other-requests.md)
- [Web callers that did not read denied others their large answers](unread-answers-denied-others.md)
- [Web requests that waited filled a node's heap](waiting-web-requests-fill-the-heap.md)
- [When a WebSocket ended, one call was skipped and the next ran](javascript-skipped-a-call.md)

## The directory

- [A client's `end` that was held up before its kernel ended a later vat](clients-late-end-ended-a-vat.md)
- [A lookup passed the creation that caused it](lookup-passed-its-create.md)
- [A payment by name passed the creation of its account](a-payment-by-name-passed-the-creation.md)
- [A vat's name led to the wrong object](wrong-first-object.md)
- [An `end` that waited in a cut ended a vat that was created ten seconds later](old-end-ended-an-unrelated-vat.md)
- [An `end` that waited through `abandon` ended a later vat](an-end-outlived-its-shard.md)
- [An overtaken `end` took the answer of the `end` that cancelled a paused creation](overtaken-end-took-anothers-answer.md)
- [An unanswered `end` ended a vat that another caller created after it](end-ended-a-later-vat.md)
- [The directory denied a vat or a program that existed](directory-denied-what-existed.md)

## Backups, exports and feeds

- [`--at` guessed after all the clocks had leapt](at-guessed-after-a-leap.md)
- [A backup by the last release's command could not be restored](old-commands-backup-could-not-be-restored.md)
- [A batch blocked its subscriber for ever](a-batch-blocked-its-subscriber.md)
- [A call from before the raise got a new id after a restore](call-from-before-the-raise-changed-its-id.md)
- [A cut that had ended refused the next](ended-cut-refused-the-next.md)
- [A failed promise in a feed's entry seemed to stop a JavaScript consumer for good](failed-promise-in-a-page.md)
- [A feed stopped at an entry with very many promises, or whose promises had failed with much text](feed-stops-at-many-failed-promises.md)
- [A feed whose entries held settled promises could never be read](feed-of-settled-promises.md)
- [A feed with a backlog could never be read](feed-backlog.md)
- [A feed's entry or a key's result could grow until it could not be read](results-that-outgrew-an-answer.md)
- [A finished backup was deleted if the map had no leader](finished-backup-needed-the-map.md)
- [A local restore refused the backup of a spread cluster with a retired region](local-restore-after-a-retired-region.md)
- [A map passed for a reference in an export](map-passed-for-a-reference-in-an-export.md)
- [A node that was restored again was locked out](half-restored-node-was-locked-out.md)
- [A refused subscription left a service behind](refused-subscription-left-a-service.md)
- [A restore brought back a revoked token, old ids, old folders and an old placement](restores-took-the-past-for-their-own.md)
- [A restore missed a service that was moving](restore-missed-a-moving-service.md)
- [A slow leader failed a backup or a search with "out of turn"](a-repeated-confirmation-failed-a-cut.md)
- [A store that hung or was slow stopped the archive, and blocked operators](store-that-hangs.md)
- [A story changed which failures were listed](a-story-changed-which-failures-were-listed.md)
- [A story listed a turn before its cause, and changed its values](stories-were-out-of-order.md)
- [A trial restore on real machines posted to real addresses](trial-restore-posted-for-real.md)
- [After `abandon`, a story lacked turns and did not say so](a-story-hid-its-lost-turns.md)
- [After a restore, a call that was on its way to a service got a new key](restored-call-got-a-new-key.md)
- [After a restore, a call to a client got a new id, or was said not to have run](restore-misreported-calls-to-clients.md)
- [After a restore, a pipelined payment was said not to have run](restored-pipeline-said-not-run.md)
- [After a restore, a service said that a call had not run](restored-service-said-not-run.md)
- [An added node made a gap in the archive](added-node-broke-the-archive.md)
- [An export and a story hid a call that had a deadline](deadlines-hid-calls-in-exports-and-stories.md)
- [An export hid a record's form](export-hides-forms.md)
- [An export left out a call that an operator had retried](export-missed-a-retried-call.md)
- [An export left out failures that were kept for a retry](export-left-out-kept-failures.md)
- [An export left out the calls that waited in a service](export-left-out-carried-calls.md)
- [An export was refused if a vat was moving](export-refused-a-moving-vat.md)
- [Another program's item stopped a topic](another-programs-item-stopped-a-topic.md)
- [Any election restarted a whole backup](an-election-restarted-a-backup.md)
- [One story whose kernel was out of reach stopped all the others](one-story-stopped-the-others.md)
- [One wrong clock emptied the archive](wrong-clock-emptied-the-archive.md)
- [Six replicas were restored as three](six-replicas-were-restored-as-three.md)
- [Subscribing waits for every kernel](subscribing-waits-for-every-kernel.md)
- [The archiver reported cuts that could not be restored](cuts-that-could-not-be-restored.md)
- [Topics that nobody used any more used up a kernel](old-topics-used-up-a-kernel.md)
- [Two restores of one backup can give out the same ids](two-restores-repeat-ids.md)
- [Two restores with one `restored` line had one id](two-restores-had-one-id.md)
- [What still stops cuts](what-still-stops-cuts.md)

## Tokens, certificates and the audit log

- [`abandon --forget-keys` left no entry in the audit log](forgetting-keys-was-not-audited.md)
- [`audit-log` lacked entries during a merge, and exited with 0](lists-during-a-merge.md)
- [`token create` deleted the secret of a token that it had made](unconfirmed-token-lost-its-secret.md)
- [`token create` deleted the secret while it could not know whether the token was made](unanswered-token-lost-its-secret.md)
- [`token list` gave an old list with no warning](old-token-list.md)
- [A denied administrator became the last, and worked again](denied-administrator-became-the-last.md)
- [A flood pushed the last copy of a deployment out of the audit log](a-flood-pushed-out-the-last-copy.md)
- [A former leader of the map refused a valid token for good](former-map-leader-refused-a-token.md)
- [A holder's rate was lost with its last token](rate-was-lost-with-the-last-token.md)
- [A narrower token gets its holder's earlier references by repeating a key](narrower-token-repeats-a-key.md)
- [A node took a renewed certificate that no handshake could use](renewal-with-an-unusable-key.md)
- [A rate counted questions as calls, and a keyed chain as one call](rates-counted-the-wrong-calls.md)
- [A reference exported under a narrow interface gave the whole object](narrow-export-gave-whole-object.md)
- [A reused key took a token's limits off its lookups](stand-in-dropped-a-grant.md)
- [A revocation lapsed when its sender was revoked](revocation-lapsed-with-its-sender.md)
- [A revoked first token could found a cluster, and came back with a restore](revoked-first-token-founded-a-cluster.md)
- [A revoked token worked again, and clients gave theirs to a removed node](revoked-tokens-worked-again.md)
- [A round called a method that its token might not](round-ignored-a-tokens-methods.md)
- [A token that could only deploy brought trusted code back](deployer-brought-trusted-code-back.md)
- [A worker's message passed any list of methods](workers-message-passed-any-list-of-methods.md)
- [A wrong `authority.pem` stopped a node's web port](wrong-authority-stopped-the-web-port.md)
- [After `override map`, the audit log lacked changes that were in force](changes-outlived-their-entries.md)
- [An audit entry and its copy shared a disk](audit-copy-shared-a-disk.md)
- [An interrupted `token revoke` could not be repeated](revocation-could-not-be-repeated.md)
- [An old key gave a narrower token its reference](old-key-gave-a-narrower-token-its-reference.md)
- [Eight refused deployments pushed a real one out of the audit log](flood-hid-a-deployment.md)
- [Entries of the audit log were lost with their group](audit-entries-were-lost-with-their-group.md)
- [Nothing could be revoked while the map had no leader](no-revocation-without-the-map.md)
- [One token could take every connection, so that nobody could revoke it](full-node-shuts-out-its-operator.md)
- [Revocations without the map left no administrator](denials-left-no-administrator.md)
- [Revoking a name that was used again left its earlier secret](reused-name-kept-an-earlier-secret.md)
- [The audit log lacked `init` and `cycles --collect`](init-and-collection-were-not-audited.md)
- [Two audit entries of one millisecond could share a key](audit-entries-shared-a-key.md)

## Data of earlier releases

- [A client that stayed connected kept the bugs of version 4](connected-client-missed-the-raise.md)
- [Checkpoints that the second release wrote did not open](released-checkpoints-did-not-open.md)
- [Work that the second release left in flight stopped its kernel](released-rows-in-flight.md)

## Monitoring and diagnosis

- [`status` said healthy while a link was dead](status-misses-a-dead-link.md)
- [`status` said healthy while a node was stopping](stopping-node-was-healthy.md)
- [`status` said healthy while calls waited for minutes](status-missed-long-waits.md)
- [`status` said that a replica had restarted when it had not](status-invented-a-restart.md)
- [`why` said that a client had a call which it had never been given](why-said-a-call-was-given.md)
- [`why` said that a client which had closed had been given a call](why-says-a-closed-client-has-the-call.md)
- [A node that nobody heard said that it was ready](mute-node-was-ready.md)
- [A trace was drawn as finished while one of its calls waited](trace-ended-while-its-call-rested.md)
- [Rarely called methods were missing from the metrics](rare-methods-were-not-timed.md)
- [The console showed a finished keyed call as waiting](finished-keyed-call-seemed-to-wait.md)
- [The console showed what it did not know as fact](console-shows-the-unknown-as-fact.md)

## The tests themselves

- [A benchmark waits for a starved machine's lead](a-benchmark-waited-for-a-starved-lead.md)
- [A network test failed on a busy machine](network-test-raced-its-handshakes.md)
- [A test failed by the order of a `Map.of`](a-test-went-by-the-order-of-a-map.md)
- [A test of the web port never ended](a-test-that-never-ended.md)
- [A test server's port could be taken](test-servers-port-could-be-taken.md)
- [A wait for a process that had ended could last for ever](waited-for-a-reused-process-id.md)
- [Preparing to stop a runaway turn could crash the JVM](stopper-crashed-the-jvm.md)
- [Random runs lost what they needed for their own checks](random-runs-that-lost-their-own-tools.md)
- [The oracle excused calls that no cut or loss had touched](oracle-excused-too-much.md)
- [The oracle took a promise that a waiting step carried as let go](oracle-missed-what-a-step-carries.md)
- [The random runs reported a lost result that was not lost](random-runs-trusted-a-deposed-leader.md)
- [The simulator took its own old folders for a lost commit](simulator-blamed-its-own-old-folders.md)
- [The test of a browser's second copy failed now and then](unsteady-browser-test.md)
