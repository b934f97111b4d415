# Losses with no fix

If two histories leave every node with the same disk, memory and packets, the nodes must do the same in both. Each pair below demands opposite things, so no rule is right in both.
The pairs hold only while the other promises stand, and each section says what they leave open.

## Folders that go back by moments

1. A kernel's folders are copied, and the power fails.
2. They are copied, a call is confirmed and its client leaves. The power fails before the map hears, and the copies are put back.

The kernel must serve after the first, and must not after the second. A third replica that was cut off all the while sees the same in both.
Only [a witness of every commit](../bugs/folders-that-are-moments-old.md) could tell, and that is one more replica.

This does not excuse giving out the same `uniqueId()`s again. Skipping ahead is harmless in both histories, so [kernels do that](../bugs/ids-came-again-from-old-folders.md).

## A folder from before the other nodes joined

A cluster has one node. It stops, and its folder is copied. Later it starts on that copy, and hears from nobody.

1. Nothing happened in between.
2. In between it ran, gained two nodes and confirmed calls. Those nodes are down now.

Its folder and configuration are the same in both, and name no node to wait for. It must serve in the first, or no cluster of one could restart, and must not in the second.
Once an added node returns, [the kernels stop and say why](witness-registers.md). Only a cluster that 0.5.0 or earlier founded can meet this or the next pair, since [no newer one with one replica gains a node](counts-of-replicas.md).

## An empty witness that the folder never met

A node is added to a cluster of one, and the first's folder is copied before the second has started. Later the first starts on that copy, and the second on an empty folder.

1. Nothing happened in between, and this is the second's first start.
2. In between both ran and confirmed calls. The second's volume is not mounted.

Both folders are the same in both. The kernels must serve in the first, and not in the second. They stop once the volume is mounted.
0.4.0 neither records folders nor shows them, so the same holds for a copy that it wrote, and for a witness that runs it.

## Folders from before the map's first change

A release before 0.4.0 founded the cluster, so its first token comes from the configuration. The folders of the map's nodes are copied. Later those nodes start on the copies, while all others are down.

1. The map never changed.
2. In between, the first token was revoked.

The running nodes have the same folders and configurations in both, and get no packet from the rest. They must take that token in the first, since it may be the only one, and refuse it in the second.
This pair was written by an independent reader, a model, who agrees that the case belongs in the failure model. No test was run for it.

## Two lost disks of three

Replica C is down. Then the disks of A and B are destroyed, and C returns.

1. Meanwhile A and B confirmed "pay Ann".
2. Meanwhile they confirmed "pay Bob".

Nothing that is left differs, so the call cannot be had back. The kernel waits, and only `override --accept-data-loss` goes on. More replicas would take more lost disks, and then meet the same pair.

If another kernel had a frame from the lost commit, the whole kernel stops, since [nothing says which vats ran in it](../bugs/a-contradicted-kernel-stays-down.md). That shows that no node can pick the
untouched vats. An operator may know them, so losing those too could be avoided.

## A neighbour that ran ahead of two lost disks

Kernel K sends a batch early to kernel N, which runs it and then a client's call. N's leader is destroyed and its other nodes lose power, two of K's disks are destroyed, and K is overridden without the batch.

1. Those two disks had stored it. N heard so, and answered its client.
2. It never reached a follower, and N answered nobody.

N must keep its turns in the first. If it keeps them in the second, it contradicts K, which then stops for good though no commit was lost. Only N's memory differed.
N could save that a batch is final before it answers, but on a majority that costs the round trip which running ahead exists to avoid. It [saves that on its leader's disk](../bugs/an-override-undid-a-neighbours-answers.md), which covers a power cut.

Calling an overridden kernel's missing batches final was tried. The first history then kept its call, and the second, `RunAheadTest.anOverriddenKernelGoesOn*`, lost the kernel.
So N still undoes its turns, and K's leader logs a warning that names it. The override needs `--accept-data-loss`, and says this beforehand.

Keeping N shut would only put the choice off. The three disks that could tell the histories apart are destroyed, so no wait brings any news. N would open on an operator's word, which is
the consent that the override has already had, and all of N's vats would be down until then. A mark that a second replica has synced before the answer does end the case, but under
`spread` that replica is in another region. That is what `run_ahead = false` buys.

## A destroyed region, or a lone replica's disk

The west is cut off, confirms a call, and is destroyed.

1. The call sent a payment to the east.
2. It sent nothing.

The east must pay in the first and not in the second, and has had no packet in either. The only way out is to confirm nothing until another region has it, which is the placement `spread`.
For a lone replica, read "its disk" for "the west". Backups that are taken more often would shorten the loss, and cannot end it.

## An override of a node that nothing reaches

A replica waits for node A, which answers neither the command nor any node. The operator overrides it.

1. A has burnt.
2. A is cut off, with the only copy of a call, or with an operator of its own who overrides the other side.

If A may have the only copy of a call, the first history cannot have it back and the second could. So the command [refuses both](overrides.md) unless the operator accepts the loss.
Two sides of a cut can both go on only if an operator starts an empty node in place of a running one, and calls that one destroyed or accepts a loss.

## An old folder beside a missing node

Replica A is destroyed. B restarts, C was behind, and the map is down or has yet to hear of the last calls.

1. B is on its latest folder, and no call was confirmed after it.
2. A and B confirmed a call, and B's folder was then put back from a copy. Or B was away while an override let A and C go on, and C's disk is declared destroyed too.

The folders that are left are the same. An override must go on in the first, and loses the call in the second. Two of three disks are lost or old, and `--accept-risk` is the operator's word that they are not.

## Founding on nodes that have lost everything

Every founder starts on an empty folder with its first configuration, and gets `init` with a node's key. No configuration has the cluster's `id`.

1. The cluster is new.
2. It has run, and no volume is mounted.

It must be founded in the first, and not in the second. Only [an id in a configuration](founding.md#the-first-token-and-the-clusters-id) parts them.

## A move whose target restarts as it ends

The target's word that it has the kernel is on its way to the map.

1. The target goes on running.
2. It restarts without its volume.

The map must end the move in the first, and has had the same packets in the second. Another round only makes another packet the last. Nothing is lost: the copy is on the volume, and the kernel waits until that is mounted.

Keeping the old node's copy for longer would not end that wait. The target already leads when it sends its word, so it may have confirmed a call that only its volume has, or none. The old copy is the same in both, and so may not serve.

## Two restores of one backup

1. A backup is restored at noon.
2. It is restored at noon, and another copy of it has been restored on machines that these never hear from.

The nodes see the same in both. Whichever ids they may give in the first, the other restore, with the same backup and time, may have given too. So nothing can make the ids certain to differ.

Chance can make a repeat unlikely, as it does for `globalId()`. A `uniqueId()` has [only 46 bits](../bugs/two-restores-repeat-ids.md) for that. With a random start, two restores that each use 10¹⁰ of a kernel's
numbers would still overlap about once in 3,500 times. That is a limit of the `long`, and not of what nodes can know.

## Narrow references of the first two releases

An account gave a reference to a holder, under [one of those releases](../bugs/narrow-export-gave-whole-object.md).

1. It passed `this`, and meant the holder to withdraw.
2. It passed `export(Viewer.class, this)`, and meant the holder only to look.

Both saved the same name. One program can have both lines, and nothing saved says which ran. A withdrawal must run in the first and be refused in the second. Only the program's owner knows, and can move the state to a new object.

## Tests

`ForgottenPastTest` has the folder from before others joined and the empty witness, `RunAheadTest` the neighbour, `LostCommitsTest` the other lost commits, `InitTest` and `RevokedFirstTokenTest` the founding, `WrongFolderTest` the move, `TwinRestoresTest.theUniqueIdsOfTwoRestoresDiffer` the restores, and `SavedWideReferencesTest` the last. Those of the first three classes assert that each loss is loud where it can be, and does not spread. One that is still a known issue demands what a user would want, and is expected to fail.
