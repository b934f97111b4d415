# The audit log

**Problem.** A bank must be able to say who deployed, deleted or overrode what. Only some of that reached a node's own log, with no name on it.

Changes commit in three different places: programs and vats in the directory's hosts, retries and breaks in one kernel, and tokens and nodes with the keepers.
An override commits nowhere, since it is given when a group cannot commit.

| Option | Why not, or why |
|---|---|
| The command line writes an entry | Any client with the token could make the change and skip the entry. |
| One log with the keepers, written before each change | A deployment would need the keepers, and so would the override that revives them. A crash would leave an entry whose change is in doubt. |
| Each group saves the entry in the commit that makes the change | Chosen. Neither can exist without the other. The reader merges the groups by time. |

These were compared on paper. The price is that reading asks every kernel. Entries of different groups are in the order of their clocks.

- A host saves `started` in the turn that passes a request on, and a step adds the outcome before the caller hears it. So a refused upgrade is listed too.
- An override's entry is written to a file first, and sent to the keepers until they have it. Its key comes from its content, so sending it again is harmless.
- The node that checked the token adds the holder's name. A client that sends a name of its own is refused.
- A repeated request that changes nothing adds no entry. A deployment of the same jar again does.

Requests that lack the right are not listed, and nor is the creation of vats, which applications do by the thousand.

## Second copies

An entry used to be lost with its group, though its change lived on: a deployment that had passed through an abandoned kernel, or a token after the loss of the map's disks.

| Option | Why not, or why |
|---|---|
| Commit in two groups before the change | Every deployment would need the map, and every revocation some kernel. |
| The map's leader polls the kernels | Packets to every kernel, for ever, for entries that are rare. |
| Every node files the entries that it sees in charters | It misses overrides, and needs a bound on size of its own. |
| **Each leader looks at its own rows every five seconds, and sends what is new** | Chosen. An idle cluster sends nothing. |

These were compared on paper. The keepers save how far they have each host's entries, so a new leader repeats one batch. An entry that is copied as `started` is copied again when it ends.
Copies are in rows of their own, so an earlier release's command lists none twice. All kernels' copies share one bound at the keepers.
All that the keepers have goes to one kernel, if possible one with most of its replicas off their nodes. At first only their own entries did, and a kernel on their disks had no second place.
Choosing a target for each kernel would need a mark for each pair, and a new choice at every move. Once the map has skipped versions, kernels give those copies back, and the keepers save the ones that they lack.

A backup's manifest has the keepers' entries, and their copies of abandoned kernels'. A manifest of version 4 has none, since the last release must restore it to the same rows.

## Confirming after the copy

Those copies came five seconds late, or after a partition. So a region could confirm a change, and then be destroyed with its only entry. A confirmation now waits for a copy.

| Option | Why not, or why |
|---|---|
| Wait for the copy at the keepers | Every `end` would need the map. The keepers' majority can be on the kernel's own disks, or in its own region. The host would need a table of waiters, and a signal from its node that outlives a change of leader. |
| The client waits | A caller that uses the front desk itself would not. |
| **The host sends the entry to two distant kernels, and awaits either** | Chosen. It is an ordinary call and step, so restarts, retirement and `abandon` need no new rule. |

These were compared on paper. A kernel is distant if it has no majority in the first one's regions, or failing that on its nodes. Two are asked, so that one lost region of three delays nothing.
A change that failed waits for no copy. Decisions and breaks are answered by a node and not by a host, so that node copies the kernel's last minute of entries to the same two kernels.

The map's changes wait for nothing, since a revocation must not. A change outlives the keepers' disks only in the nodes' copies of the charter. Those now list each entry until a kernel has it, where they listed the latest 32.

**The price** is a round trip between regions for each such change. With two regions, neither confirms one while the other is away, though the change is made. A change that was never confirmed can still lose its entry with its region.

**A wrong guess.** A collection of cycles was at first to need the keepers' word that its entry has room. `CycleCollectionTest` showed that a search must work without the map, so it is refused only if the keepers answer.

## Copies that piled up

About one in 300 random runs with `--abandon` hung, or had a seal that read thousands of rows. One host ran 22,000 turns for 3,300 entries, and another got 9,432 copies in one batch.
A kernel answered for a page once it was in the host's inbox, so nothing slowed the senders. The keepers sent a page again if its answer was late, and also if an entry had been appended to it meanwhile.

Now a kernel refuses a page while 200 copies wait, and the keepers accept the answer for a page that has only grown at its end. Sending a page as one turn would have needed a new message, and left the repeats.
Refusing whenever the host has any mail would let a busy directory keep copies out for ever. The count is in memory, so each new leader takes one more page.
The first count kept an index of the inbox, which starts again when the host rests, so an idle kernel refused every copy after about 200. The count is now bounded by the inbox's length.

A change that was slow enough to be copied as `started` was listed so after its region was lost, though it had been confirmed: that copy hid or replaced the one with the outcome. A copy with an outcome now always wins.

## Trimming

Entries go after ten years. Each new entry removes at most two, which needs no timer, and a wrong clock cannot empty the log.

At first that was the only bound, since a limit on size lets a holder erase a deed with a flood of harmless changes. But scripts make changes too: the soak dismisses failures all the time, and its audit log only grew.

| A bound on size | Why not, or why |
|---|---|
| Drop the oldest entries of a full log | Any operator's flood would erase everybody's entries. |
| Refuse changes while it is full | It loses nothing, but a runaway script could then stop deployments for ten years. A command that empties the log would be a flood by other means. |
| Stop listing, and only count | A flood before a deed hides it as well as one after, and recent entries are the ones that are wanted. |
| **A share of 16 MiB for each holder and action** | Chosen. A flood of dismissals pushes out only that holder's older dismissals, and a note says how many and until when. |

These too were compared on paper. A holder could still hide which vat they ended by ending 100,000 more. The bound grows with the number of holders, whom only an administrator can add.
Since 0.6.0 the shares remain, but only the keepers' copies and entries over 90 days old are pushed out, and an action that has no room is refused. A refusal stops one holder's one action, and a new administrator can always be made.

| A way on from a full share | Why not, or why |
|---|---|
| Only another holder | It was built first. An application that had ended 100,000 vats was refused for ten years. |
| Another administrator saves and releases entries | It needs a command and a packet, and any administrator can make that other one. |
| Never refuse, and drop only by age | A runaway script could fill the disks. |
| **Entries of a full share go after 90 days, and `end` has 1 GiB for younger ones** | Chosen. It needs no new row. Only an administrator can end vats, and one could always take more room by making holders. |

These were compared on paper. A refused turn saves nothing, so it cannot search for an old entry. A share whose search has not reached the last 90 days therefore has room, and the new entry carries the search on.
Revocations need no bound of their own, since each follows a creation.
Entries of earlier releases are in no share, so they need no migration and go only by age.

A share has no index. It remembers how far it has looked for its oldest entry, and each new entry looks at up to 256 more. So it can pass its size by one entry for each 256 of other kinds, until the search has caught up.
`AuditRetention` has the rule for both hosts and keepers. `KeeperEntriesTest` and `AuditLogTest` check it.

## Changed tests

| Test | Change, and why it is as strict |
|---|---|
| `LostAuditEntriesTest.oneThatHasYetToBeCopied*` (since renamed or removed), `norARoutineDeed` | They pass, under new names. The second also requires that the next decision is refused and not made. |
| `AuditLogTest.aHoldersEntriesOfOneActionAreBoundedInSize` | The bound holds as before, by refusing the newest and not by dropping the oldest. |
| `KeeperEntriesTest` | Its flood is now of copies, with the same assertions. |
| `ProgramsAcrossMovesTest.anAutomaticMoveDoesNotMakeEndWait*` | It has two regions, of which one is away, so the end is not confirmed meanwhile. It requires that the end was done in the same time, by its entry, and is confirmed afterwards. |
| `LostAuditEntriesTest.aHolderWhoseEndsFill*` (since renamed or removed) | It makes the same assertions of `move`, since `end` has a larger bound. `KeeperEntriesTest` checks that bound. |

## Second reading

This is an independent reading, by a model. The first four changed tests above are as strict as their promises allow: the last of them shows a promise that was narrowed, which the changelog now states.
It found the pile of copies, the wrong outcome and the refusal of ordinary ends that are described above. It also suspected that recent copies could be pushed out though their originals were lost, which [was so](../bugs/a-flood-pushed-out-the-last-copy.md).
