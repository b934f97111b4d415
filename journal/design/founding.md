# Only an operator founds a cluster

**Problem.** Founders that all started on empty folders founded a new, empty cluster, which looked healthy and confirmed calls. [Spares](../bugs/empty-folders-founded-a-new-cluster.md) outside the data folder
narrowed that, and bred [a second bug](../bugs/founders-without-spares.md). A test that wiped whole machines still failed, and had to: such machines have exactly the inputs of their first start.

| Option | Verdict |
|---|---|
| More spares, or better guesses | No rule over the same inputs can tell the two cases apart. |
| A flag or a setting for the first start | It stays in the unit file, and then protects nothing. |
| Format each folder by command | It needs a command on every machine, a second kind for a lost disk, and a formatted folder can end up in a machine image. |
| **One request to the running founders** | Chosen. It is one command from anywhere, it can first ask every founder for its past, and nothing of it is saved. |

**Design.** A kernel starts empty only on the keepers' word, so only the keepers need the permit. It is one flag in each keeper's memory, which ends with its process or at the first leader.
The node that takes `init` first asks every founder. A past is a later map, a record that a kernel began, or a kernel's replica with a term. The keepers' own term is not one, so that a founding which a power cut interrupts can be repeated.

- A restore writes the map's first replica beside the kernels'. It is already an operator's act on each machine, so it needs no permit.
- `override` needs a token, and empty nodes know none. So it is no second way to found.
- The local cluster runs `init` while its folder is marked as new, and never again.

**A wrong guess.** The first version also made a lone keeper that had lost its disk wait for an operator. Four cases of `WrongFolderTest` showed that this gave up a repair which is safe.
It now makes the map again once another node says that kernels have begun, which is evidence and no guess.

**Cost.** One more command, and every founder must be up for it.

**What no founding rule can mend.** Two former known issues destroy every copy of a commit: an override that gives up a commit which a peer saw, and folders that all go back before any witness hears.
The disks then look the same whichever of two invoices was paid, so going on pays one twice or never, and with no witness they look just as after a power cut. The [guarantees](../../docs/concepts/failure-model.md#if-every-copy-of-a-commit-is-lost) state what happens, and `ForgottenPastTest` asserts it.

## The first token, and the cluster's id

**Problem.** Up to 0.5.0 every configuration held the first token's digest. On machines that had lost their folders, that token could found a cluster or claim a second restore, even if it had been revoked.
`init` on unmounted volumes founded a twin that took the real cluster's tokens and folders. Two notes in the machine's state folder narrowed both, and failed on any other machine.

| Option | Verdict |
|---|---|
| An id that must be in every founder's configuration before anything is confirmed | It ends both, for about 100 lines. But every installation needs a second round of edits and restarts. |
| Keep the digest, and exchange the first token at `init` | A leaked first token still founds on wiped machines. An installer that repeats `init` may overwrite the real cluster's only token. |
| The permit carries the token, and the first leader commits it | A keeper forgets its permit at a power cut, and can then lead with no token. |
| `restore` writes the token into the map's first replica | It runs on every machine. The digest would have to travel in the configuration again. |
| **A node's key asks for the first token, as an ordinary change of the map** | Chosen, for new and restored clusters alike. |

These were compared on paper. Whoever has a node's key can already pose as a node, so it gains nothing. A cluster never gives up its last administrator, so a map with no token has never had one, and that is the whole rule.
An interruption anywhere leaves a cluster that the same request finishes. The command syncs the secret to a draft before it sends the digest, and renames the draft last. So a file that exists is finished, with no mark in it.

The id is the fingerprint that hellos, welcomes and services' call ids already carried, so no format changed. The settings give its upper half. The lower half is zero until the first token's change draws it.
Without that, two foundings from one configuration would have one fingerprint, now that no digest is in it: their folders would mix, and their call ids repeat. A node whose configuration gives the whole id refuses the permit.
The digest of an earlier release gives the whole id too, so those clusters need no new line. So does a `restored` line for a backup from [before version 7](../bugs/two-restores-had-one-id.md).

**What no node can know.** In one history, nine new machines are to be founded. In the other, a cluster's nine machines have started without their volumes. With no `id`, both have the same files and get the same packets.
So `init` founds both. The second cluster refuses the first one's tokens, and each refuses the other's nodes, so no old client writes to it and the real folders are unharmed.

**Tests.** `InitTest`, `RevokedFirstTokenTest`, `OneNodeIT` and `OperationsIT`. One in seven random runs with blackouts is founded by `init`, and later starts every node on an empty folder. Every restored world runs `init`.
Other worlds begin with their token in the first map, which spares each test a round of changes.

## Changed tests

| Test | Change, and why it is as strict |
|---|---|
| `InitTest.itLosesNoCallIfItIsRunWhileNoVolumeIsMounted` (since renamed or removed) | It was expected to fail. With an id on any one founder it now passes. Without, a new test shows that the second cluster takes no old client and spares the real folders. |
| The rest of `InitTest` | They found by a node's key. A past that is only a trace now makes `init` wait and name it, since a founding that a power cut interrupted looks the same; the test still requires that nothing serves. Interruptions also cover the first token's commit. |
| `RevokedFirstTokenTest` | Both cases pass, and assert the exact refusal. |
| `ForgottenPastTest.aFolderThatMissedAFalseFoundingIsSetAside` | It founds twice with one token, since otherwise the folder is refused sooner. |
| `RestoreRulesTest.onlyTheTokenThatWasMadeForThisRestoreIsTaken` (since renamed or removed) | Deleted: no configuration has a token. `OneNodeIT` shows that a second restore knows none, and that one with an id is refused. |
| `OperationsIT`, `OneNodeIT`, `BackupIT`, `TrialRestoreIT` | They follow the new commands. The checks of the two notes became checks of the id, of a finished file and of a kept draft. |
| `PeerGuardTest.refusesANodeOfAnotherCluster` | It changes each half of the id in turn, and requires the message for each. |

## Second reading

This is an independent reading, by a model. It agrees that founding on empty machines with no id belongs in the failure model: the nodes' files and packets are the same in both histories.

It found that `init` could be told that the cluster was "already founded" by its own token, and then deleted the only copy of that token. The node that it asked had yet to hear of the commit, and passed on the refusal of one that had.
Now only a node that has the tokens says so, after comparing their digests.
