# Bugs

Each page says how a bug showed, what caused it, how it was fixed, what that costs and which test shows it. The [README](../README.md#known-issues) lists those that are open.

- [A POST that curl or Java sent again ran twice](bug-post-is-sent-twice.md)
- [A WebSocket that read slowly behind a buffer was cut](bug-slow-websocket-reader-is-cut.md)
- [A blueprint's argument reached the wrong constructor](bug-wrong-constructor.md)
- [A call overtook earlier ones on a promise that `abandon` had broken](bug-promise-broken-for-one-holder.md)
- [A call overtook the resolution that it came through, just after its object had been paced](bug-call-ahead-of-a-resolution-after-pacing.md)
- [A call site that an overflow broke failed turns until a restart](bug-a-broken-call-site-stayed-broken.md)
- [A call that was made after an override was dropped as a repeat](bug-calls-after-an-override-were-dropped.md)
- [A caller's promise of the wrong type parked an object for everyone](bug-wrong-type-parks-an-object.md)
- [A change to a table's key record lost its rows](bug-key-record-changes.md)
- [A client's one-way call could be refused without a trace](bug-refused-one-way-call-unlisted.md)
- [A client's trace depth stopped a link](bug-trace-depth-stops-a-link.md)
- [A cycle through over 256 tail calls waited for ever, and a long stream was dropped in one step](bug-long-loops-and-streams.md)
- [A deployed program with a static cache would have stopped at the nodes' upgrade](bug-deployed-caches-no-longer-loaded.md)
- [A failure went unlisted if its caller was ended while it waited](bug-ended-vats-failure-unlisted.md)
- [A feed with a backlog could never be read](bug-feed-backlog.md)
- [A field that was renamed on the class path read as zero](bug-class-path-renames.md)
- [A guessed timer cancelled any step of its vat](bug-timers-could-be-guessed.md)
- [A hung disk stopped a kernel that had two sound replicas](bug-hung-disk-stopped-a-kernel.md)
- [A kernel ran out of names after 134 million sessions](bug-sessions-use-up-names.md)
- [A kernel served from empty or old disks, and `status` called it healthy](bug-kernels-served-from-empty-or-old-disks.md)
- [A kernel stopped on reading a large answer that it had deleted](bug-deleted-answer-was-read.md)
- [A kernel that an override had resumed stopped again](bug-an-override-was-forgotten.md)
- [A large program could be deployed and never upgraded](bug-large-program-never-upgrades.md)
- [A large value never crossed a slow link](bug-slow-link-looks-dead.md)
- [A leader whose disk hung stopped a kernel that had two sound replicas](bug-leaders-hung-disk-stopped-a-kernel.md)
- [A lone replica dropped confirmed calls when a power cut damaged its last write](bug-lone-replica-dropped-a-damaged-write.md)
- [A move between kernels whose times differ upset timers](bug-move-between-different-times.md)
- [A move ran timers out of order](bug-move-reordered-timers.md)
- [A moved vat switched early when an upgrade was repeated](bug-moved-vat-switched-early.md)
- [A narrow window doubled several times before any credit could close it](bug-window-opens-ahead-of-its-credits.md)
- [A new kernel, or a replica's move, waited for a dead node for ever](bug-changes-waited-for-a-dead-node.md)
- [A preview that was let go and came again wedged its session](bug-preview-shown-twice.md)
- [A program whose shard was lost forgot what its earlier versions had saved](bug-lost-history-of-a-program.md)
- [A promise that led back to itself made a storm of frames during a merge](bug-frame-storm-during-a-merge.md)
- [A raw call to a kernel that does not exist stayed queued for ever](bug-call-to-a-kernel-that-does-not-exist.md)
- [A reference exported under a narrow interface gave the whole object](bug-narrow-export-gave-whole-object.md)
- [A region that was lost during `placement spread` could not be abandoned](bug-loss-while-spreading.md)
- [A restore brought back a revoked token, old ids, old folders and an old placement](bug-restores-took-the-past-for-their-own.md)
- [A result that settled after it was passed escaped the hard cap](bug-late-answers-uncounted.md)
- [A retried failure ended a live vat](bug-retry-ended-a-live-vat.md)
- [A revoked token worked again, and clients gave theirs to a removed node](bug-revoked-tokens-worked-again.md)
- [A small packet or value filled a node's heap](bug-small-input-fills-the-heap.md)
- [A stage that had completed could not be passed inside `together`](bug-stage-in-a-block-is-released.md)
- [A step that touched many saved values ran each leader out of heap](bug-steps-that-touch-many-values.md)
- [A surviving vat answered `Abandoned`](bug-survivor-answers-abandoned.md)
- [A turn saved state that no turn could read](bug-saved-but-unreadable.md)
- [A turn that its machine held up was undone](bug-a-held-up-turn-was-undone.md)
- [A turn with a large value put its vat's timers out of order](bug-held-turns-reordered-timers.md)
- [A vat went back to the old version when it moved](bug-move-undid-upgrade.md)
- [A watcher stayed for each result that was let go early](bug-watchers-of-results-let-go.md)
- [A wrong clock ended the refusal of lost keys](bug-wrong-clock-freed-lost-keys.md)
- [After a long outage, a cluster that carried its load never caught up](bug-no-recovery-after-a-long-outage.md)
- [After a rollback a feed dropped components, and parked its object](bug-feed-after-rollback.md)
- [After a vat with a backlog had left, its kernel took in 1 MB a second](bug-backlog-of-a-vat-that-left.md)
- [An XML reader's features let a document read the node's files](bug-xml-features-read-files.md)
- [An assignment to a table's field was undone, and some values came back different](bug-saves-that-did-not-last.md)
- [An effect outlived its cause when a kernel that ran ahead was abandoned](bug-effect-outlived-its-cause.md)
- [An export hid a record's form](bug-export-hides-forms.md)
- [An idempotency key expired while its call still waited](bug-key-expires-while-its-call-waits.md)
- [An object that slept through a version got zero or null](bug-sleeping-objects.md)
- [An object took no call again, though nothing was parked](bug-stalled-call-never-woken.md)
- [An object's migration read zero for a name that was never saved](bug-migration-reads-zero.md)
- [An override answered "done", and the kernel stayed down](bug-override-did-not-resume.md)
- [An upgrade skipped a nested migration, rounded saved values or left a new field at zero](bug-upgrades-change-values.md)
- [An upgrade that failed at `abandon` still ran](bug-change-of-program-at-abandon.md)
- [Answers to POSTs that nobody read could end a node](bug-unread-answers-end-a-node.md)
- [Backpressure deadlocked a JavaScript caller](bug-answers-wait-behind-calls.md)
- [Callbacks that waited for a full queue lost their order, and each got a thread](bug-full-queue-reorders-callbacks.md)
- [Calls waited for objects that no process would take up](bug-calls-wait-for-a-closed-client.md)
- [Checkpoints that the second release wrote did not open](bug-released-checkpoints-did-not-open.md)
- [Damage beside an empty disk asked for an override, though nothing could be lost](bug-damage-beside-an-empty-disk.md)
- [Four things that still depended on an abandoned kernel](bug-left-in-a-lost-kernel.md)
- [Keyed requests got wrong answers around `abandon`](bug-keys-after-abandon.md)
- [Keys expired and timers fired just after a machine had slept](bug-stale-time-after-sleep.md)
- [Names and vats came apart during `abandon`](bug-directory-during-abandon.md)
- [One failed sync destroyed a lone replica](bug-failed-manifest-sync.md)
- [One frame at a gate stopped all retirement on its link](bug-one-stuck-frame-stops-retirement.md)
- [One old disk lost commits while a kernel's members changed](bug-gate-holes-during-moves.md)
- [One override split a kernel in two](bug-override-split-a-kernel.md)
- [One region's wrong clocks moved another region's time](bug-one-regions-clocks-moved-another.md)
- [One slow call into cryptography hung every leader in turn](bug-slow-cryptography-hung-nodes.md)
- [One token could take every connection, so that nobody could revoke it](bug-full-node-shuts-out-its-operator.md)
- [One turn could hang or end leader after leader](bug-a-turn-stopped-leader-after-leader.md)
- [One wrong clock expired keys, with one replica](bug-wrong-clock-expired-keys.md)
- [Overload reordered the calls that callbacks send](bug-overload-reorders-callbacks.md)
- [Programs and threads shared a library's classes, which were kept too long](bug-libraries-shared-and-kept-too-much.md)
- [Retried failures ran out of order after a move](bug-retries-out-of-order-after-move.md)
- [RocksDB could be closed under a live iterator](bug-cursor-outlived-rocksdb.md)
- [Some moves neither ended nor failed](bug-moves-that-never-ended.md)
- [The audit takes POSTs' tickets for leaked timers](bug-audit-counts-tickets.md)
- [The console showed what it did not know as fact](bug-console-shows-the-unknown-as-fact.md)
- [The directory denied a vat or a program that existed](bug-directory-denied-what-existed.md)
- [The stricter checks refused sound upgrades and conversions](bug-checks-refused-sound-programs.md)
- [The test of a browser's second copy failed now and then](bug-unsteady-browser-test.md)
- [The upgrade check missed code that makes keys or sets fields](bug-upgrade-check-missed-code.md)
- [The values of settled promises were counted nowhere](bug-settled-values-uncounted.md)
- [Two intact replicas of three can need an override](bug-second-failure-needs-an-operator.md)
- [Two processes under one node's name both voted, and commits were lost](bug-two-processes-under-one-name.md)
- [Two random runs that abandon still fail](bug-two-runs-that-abandon.md)
- [Vats moved while `abandon` repaired](bug-moves-during-repairs.md)
- [Web requests that waited filled a node's heap](bug-waiting-web-requests-fill-the-heap.md)
- [Work that the second release left in flight stopped its kernel](bug-released-rows-in-flight.md)
- [`PathTooLong` came from promises that nobody held](bug-paths-of-promises-that-nobody-holds.md)
- [`abandon` could fail every time, or end nodes, while it rebuilt the directory](bug-abandon-never-ended.md)
- [`abandon` failed for ever if the loss caught a surviving kernel's merge](bug-abandon-during-a-merge.md)
- [`break` on a move left a vat that nobody could end](bug-break-reached-the-directory.md)
- [`close()` returned although one-way calls were lost](bug-close-hides-lost-sends.md)
- [`status` said healthy while a link was dead](bug-status-misses-a-dead-link.md)
- [`whenCut` never ran if its reference had been a promise, or its object had moved](bug-wait-for-a-cut-lost-its-reference.md)
- [`why` said that a client which had closed had been given a call](bug-why-says-a-closed-client-has-the-call.md)
