# The forms of version 6

**The problem.** 0.6.0 installs beside 0.5.0, with a way back until the raise, and 0.5.0's clients go on working. Many changes to rows and packets were made side by side, and the random runs have only one build, so they meet no mixed cluster.

**The method.** This is an independent reading, by a model. It listed every written and declared form of 69739fe7 and of this release with the classes of `FormatsTest`, and read the code behind each difference.
Those marks miss a new meaning for the same bytes, so it also read the changes to the code around them. They had missed the forms of services too, which they now cover.

## What waits for version 6

| Form | What holds it back |
|---|---|
| A label in a c-list's entry, `Space.LABELS`, and the call `service.flush` | The kernel's version, or a client's connection's |
| A kin in a copy, a handle or an entry, a `Sender` in a call's context, `Space.KIN`, a lane's table `birth`, its step, a service's tables of refusals and of stranded lanes, and its calls `acceptUntil`, `hasRefused` and `keepLost` | `Lane`, by its kernel's version |
| `Space.OWNED_FAILURES`, the frame `Failed`, an owner in `Unseen`, `Observe` or a watcher's ticket, and `Answer.repeated` | `Failures.ownerFor` gives no owner at 5. |
| `Space.SKIPS`, a skip of any length, the keys 1 and 2 in `Gaps`, and the fourth number of `Doubts` | `Skips.isDue`, `Gaps.addMissing` and `Doubts.seal`. At 5 an override skips 2^30 positions, as before. |
| `Space.FENCE_NOTES`, and an entry's row without its fence | `FenceNotes.takeFence` |
| `Space.CROWDED_ALARMS`, and the task `CROWD` | `Alarms.isCrowded` |
| The change `Rate`, and a token with a rate | `TokenChanges.limit` |
| A service's tables `places`, `placesOfLanes`, `lastServed` and `expiries`, and the call `service.deadline` | `CallQueue.makeReady`, `TurnServices.withDeadline` and `Lane.forward` |
| `Space.OLD_SKIPS` | `Gaps.addSkip` keeps every skip among the gaps at 5, as 0.5.0 does. |
| The log's entries `TENTATIVE` and `DECISION` | `BatchLog.of`, by the map's version |
| The amendment `Pause`, and the metadata's `paused` | The map's leader refuses it at 5. |
| The host's tables `trials` and `installedTrials`, and its calls `releaseTrial` and `installWithTrials` | `Reception` refuses a trial at 5, and a program with none has no row and gets the old `install`. |
| The host's tables `rounds`, `roundMessages`, `roundKeepers` and `stragglers`, its calls and steps about rounds, and the call `vat.migrate` | `Reception` refuses a round at 5. |
| The requests `ReadLog`, `FindMark` and `Archived`, the step `PREPARE_MARKING` with its bare mark, and a node's file `archived` | `Archiver` refuses a cluster at 5. |
| A kernel's header with more than 82 spaces | `Store`, by its version |
| A log's packet that is compressed, tag 62 | `Channels.encode`, by the map's version |
| A kept answer with references | `KeptAnswers.keep` |
| A call's id whose name is of the kind `OBJECT` | `CallId.kindAt`. Clients of 0.5.0 read any kind of name there. |
| A row that lists what it shares | `SharedRows.prepare` |
| Notes after a value that say which texts are times | `notesTimes`, in a vat and in a client. A client of 0.5.0 reads them as dates that apply nowhere. |
| The host's `postOnce`, `startPosts`, `replyToPosts` and `resultsOfUsedKey` | `KeyedSender` in the gateway |
| The host's `placeOf`, `notePlace` and `findHere` | `Whereabouts.find` |
| A grant with shards for its keys, and a shard's number after a key's holder | `TokenChanges` refuses such a token at 5. So does `token create`, since a map's leader of 0.5.0 would ignore the shards. |
| A service's table `traces` | `CallQueue` leaves it empty at 5. |
| The host's `keepAuditCopy`, `auditCopied` and `revertParking` | `AuditOutcomes` and `Reception` |
| The amendments `Replicate`, `Expel` and `Rekey`, and the keepers' rows of expulsions | The map's leader refuses the first two at 5, and no token counts as old until 6. |
| The unclear names at the end of the metadata, of `lost-raise` and of `Welcome` | Only the raise sets them, and `Welcome` follows the connection's version. |
| A `Requester` in a call's context or in a step, the metadata's `callers`, the amendment `Callers`, and the host's `methodsLeadingTo` and its steps | The map's leader refuses `Callers` at 5, and no request is stamped without it. `CallerSwitch` does nothing at 5. |
| Topics' rows, which a vat's id owns; the host's calls about subscribers; and a service's `offer` | `emit` and `Reception` refuse at 5. `Workload.lags` is an `Optional`. |
| A story in a `Requester`, a `TurnNote`, the role `HISTORY`, the metadata's `historyDays` and the amendment `Retain` | A recorded method fails at 5, where its jar cannot be deployed. The map's leader refuses the rest. |
| The mark of a log's six fixed votes, and the log's packets 12 to 14 | Only a group that the map gives six replicas gets the mark, and only a marked group sends those packets. The map gives six from version 6, or by a configuration that 0.5.0 refuses. |
| A client's message 6, for `resultOf`, and `"@form"` in JSON | The connection's version |

## What is sent or stored at version 5

| Form | Why 0.5.0 can take it |
|---|---|
| New last components of `NodeReport`, `ReplicaReport`, `VersionReport`, `Reports`, `Counted`, `Continuing`, `Resting`, `Spans`, `OverrideGate`, `Accept`, `Raise` and the request `Found` | Each is an `Optional`, which `Records` skips. Where skipping would do harm, the sender refuses first: `nodes accept`, `override` and the raise. |
| `ProgramInfo.trial` | It is null at 5, and 0.5.0 skips an unknown component that is null. |
| `Job.lane` and `Job.traceparent` | A worker skips components that it does not know. The saved row is now a `Message`, with the three components that `Job` had. |
| A call's number in a service, which now follows the clock, and a rest that begins in the future | They are numbers as before. |
| The pause in an `HttpStatus` failure's details | 0.5.0 does not read them. |
| A decision's audit entry, as a copy in another kernel | It goes by `KeepMapEntries`, which 0.5.0 has. Both releases' commands list it once. |
| An audit share over its size | 0.5.0 trims it at the next entry. |
| `globalId()`, and longer skips of serial numbers | Other values of the same forms |
| A schema with no `WORK` parts | Only 0.4.0 compared those. |
| A jar that was packed again | It is an ordinary jar. |
| A log's members after an override, with a vote that is shared among three voters | 0.5.0 reads the form, and then also needs all three. Only this release separates the votes again, which its leader does at once. If a node of 0.5.0 leads by then, the group needs all three for an election until its voters next change. That can cost time, but no commit. |
| `MayFound` and the amendment `Found` | A node sends them only while its map has no token, and `init` refuses a configuration of 0.5.0. |

`Welcome` has the bytes that it had at 5. `Repair.Point` is gone, and 0.5.0 sends it only at version 4. The charter's format is the same, and no file is new in a data folder.

## Marks that changed with the work on speed, six replicas, events and the archive

A second independent reading, by a model, compared the texts behind the marks, for the jars of 0.5.0 and of this release. It found no form that is new at version 5 and missing above.

| Class | Why its mark changed |
|---|---|
| Those in `kernel.link`, `node.metadata` and `node.auditlog`, `ObjectThrottle`, `CutRecords`, `FirstMetadataFormat`, `Manifest` | A class, package or field was renamed. The bytes are the same. |
| `AdminRequest`, `AdminReply`, `PeerMessage` | `Records` writes the names of a sealed interface's records, and no other name. `Chartered`, `ReadCharter` and `CharterCopy` therefore kept theirs, while `Amendment`, `Charter` and `Seat` could change. New components are last and `Optional`, and new constants are last. |
| `Host`, `HostSteps`, `SystemObject`, `Service`, `Lane`, `CallQueue` | Methods and tables were added. No method of 0.5.0 is gone or has other types. |
| `Context`, `Continuation`, `Grant`, `Token`, `Members`, `ClusterMetadata`, `LostRaise`, `FromNode`, `CutMark` | Each writes more only for a form of the first table. |
| `Space`, `RunQueue`, `LogEntry`, `Packets` | New codes at the end, all in the first table. An append and a release have their old bytes. |
| `CborWriter`, `LabelSet`, `ValueWriter`, `Briefing`, `ReplicaRows` | They copy or size their buffers in another way. |
| `Compression`, `FinalBatches`, `MarkedLog`, `OldSkips`, `Requester`, those of topics and histories, and those in `node.archive` | They are new, and wait for version 6. |

## While kernels are raised one by one

A kernel that is still at 5 can be sent a frame, a skip or a moving vat of version 6, and saves it. Every node then runs this release, which reads both forms at either version. An owned failure becomes an ordinary one, and labels or kin make the header longer.
Only a node that goes back in that moment could give those rows to 0.5.0, and it exits when it gets the new map.

## What broke

**The first token of a cluster that had never changed its map.** The first three releases stored the map only once it had changed, so each node made map 1, with the token, from its configuration. This release's map 1 has no token, and after a full stop such a cluster refused its administrator and its clients.
The tests of saved folders hid that, since they made map 1 in the old way. They now make it as a node does.

| Option | Verdict |
|---|---|
| Keep the token in map 1 if the configuration has its digest | Rejected. Empty machines would again take a token that may have been revoked. |
| Have the operator run `init` | Rejected. The old token's clients would stop, and `init` refuses that configuration. |
| **The map's leader makes a map 2 with the token** | Chosen. Empty folders elect no leader, and a map that has had a token always has one. |

An independent reading, by a model, found that this could still undo a revocation. A leader on an old folder made map 2 half a second after its election, with a version that outranks every other. It now first hears the nodes that are up, as any planned change does. If its own node has the token, it waits for absent nodes too.
If only the configuration has the token, it cannot wait for a dead node, which nobody could remove without a token. So folders of the first three releases, put back while every node with a later map is down, bring the first token back. Those nodes see the same as if the map had never changed.

**The kernel's scripted tests ran at version 5,** unless they asked otherwise. That is the mistake that [ending version 4](ending-version-four.md#changed-tests) had just found. They now run at the newest version, and all passed there.
The seeds of `RandomRunsTest` stay at 5. One of them, 1493, hung at 6 until `Gaps` stopped taking a missing stretch for a skip. Seeds 0 to 5,999 then passed at 6.

## Exceptions that remain

- A client of 0.5.0 that died with an early keyed request can get `KeyReused`, as `UNKNOWN`, for a retry across the raise with [a vat's time](standard-forms.md#times).
- A path with `~` or `$NAME` in a configuration is refused, where 0.5.0 took it literally. The changelog has the step.
- While a node of 0.5.0 leads a program's registry, it makes any rollback by its own rules, also one with `--park`. It answers `token replace` with "unknown kind of Amendment", and changes nothing.
- After the raise, 0.5.0's `export` and `abandon` refuse, and say why. Its other commands go on working until the map has a form that they cannot decode. [Those that read it are then refused](crossings.md#second-reading).

## On real processes

| Run | Result |
|---|---|
| Four rolling upgrades under load and faults, with 0.5.0's clients: part of the way, back, all the way, and a raise that meets a kill. Two used `spread`, and two random programs. | An outside checker passed all 125,000 requests. |
| Six nodes in two regions: all old, mixed, all new, all old again, and raised. At each stage both releases' commands made and revoked tokens, moved and ended vats, upgraded, dismissed failures, took backups and read the audit log. | No command failed but those above, and both listed the same audit log. |
| Throughout that, a client and a worker of each release used a worker's service, a posted one, `once` and times. | None of 4,206 rounds failed. Each of 12,600 calls to a service kept one key. |
| Each release's client passed `once` a vat's promise of a time at version 5, and both retried every key at 6. | All got their first results. Only this run had the final form of times. |
| In a mixed cluster, each release's commands added a node, drained one, and abandoned a region. | All ended. |
| 0.5.0 restored this release's backup of version 5. This release restored one of version 6 that 0.5.0's command had taken. | Every vat had its rows. |
| With compression, tentative entries and the map of six: four more such upgrades, all with `spread` and running ahead. One had six nodes, whose map the raise widened, and one had random programs. | The checker passed all 200,000 requests. The machine was overloaded, so their times say nothing. |
| 0.5.0 was killed in flight while it ran ahead. This release finished its folders, and restored its backup. | The checker passed both. |
| A service kept 40 calls waiting, with a caller and a worker of 0.5.0, while its nodes were all new, all old, all new and raised. | Each of 3,795 calls had its answer, one key and its place in its lane. Seven commands of version 6 were refused before the raise, by either release's nodes. |
| A full stop from the second release, with map 1 | Its token was refused before the fix, and works after it. |

That last run also showed that `status` calls the keepers' folders new after a full stop from the first two releases, whose keepers recorded no kernels. That looks like a loss of their rows, so the changelog says to accept those folders.

Not tried: `override` in a mixed cluster, JavaScript, and a node that goes back during the raise. The last is argued above from reading.
