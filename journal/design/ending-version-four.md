# Ending cluster version 4

**The problem.** Release 0.5.0 served beside 0.4.0, so most of its fixes kept the old behaviour too: 63 branches on the cluster version, in 46 files. The release before it had none.
About fifty lines of the manual and six known issues concerned only version 4 or nodes and clients of 0.4.0. Every further fix would have needed three cases.

**The decision.** 0.6.0 has versions 5 and 6. Whatever *writes* a form of version 4, or talks to a node or client of 0.4.0, is deleted. Whatever *reads* a stored form stays, because the raise to 5 rewrote no row:
a cluster that has been at version 5 for a year can still have calls, places and moves from version 4. So `LateIds`, `Service.accept` and the former folders of `FolderIds` remain.

## Opening older data

| Option | Verdict |
|---|---|
| Refuse folders of version 4, and require a stop at 0.5.0 | Not chosen. Every release's folders and backups must open. |
| Migrate their rows to the forms of version 5 | Not built. Folders of version 5 have the same rows, so no reader could go. |
| **Open them as version 5** | Chosen. The raise did only two things: it changed the number in the map and in each kernel's header, and it drew the bits of `LateIds`. |

`Charter.decode` reads version 4 as 5, and a kernel's store starts at the release's oldest version. A kernel draws its bits when it first opens without any.
A first trial drew them only for a header of version 4. That was wrong: in 0.5.0 every new kernel also passed through the raise, and an operator's retry gets its id from those bits too.

Opening as version 5 is a raise that nobody has checked, so it is right only after a full stop. Three rules keep a node of 0.6.0 out of a cluster that still runs at version 4.

- `node --check` refuses a folder from before version 5 while a node runs on it. A rolling upgrade therefore ends before it stops the first node.
- A node takes no map of version 4 from a peer, since it would read that as version 5. A node on an empty folder exits instead, and says why.
- Nodes and clients whose hellos lack version 5 are refused, as before.

A node that is started on such a folder all the same stays apart from the others. If most of the map's keepers are, their next map raises the nodes of 0.5.0 and stops those of 0.4.0.

## Saved data

69739fe7 wrote `simulator/src/test/data/format-5-*`, with its main code unchanged, by running the methods that each test names. Each first raises its cluster to version 5.

| Folders | What they hold | Test |
|---|---|---|
| `services`, `backup` | A service's calls that run, rest and queue, keys, a folded chain, a timer and a parked step. In the folders, three moves. | `SavedServicesTest` |
| `spread`, `spread-backup` | Calls on their way through three regions. In the folders, batches that ran ahead, and vats that are being copied or cut over. | `SavedSpreadTest` |
| `early-requests` | Keyed requests that were sent before their promises settled | `SavedEarlyRequestsTest` |
| `rolled-back`, `rolled-back-component` | A program that went back across a field, or across a record's component, and then changed a row | `SavedRollbacksTest` |

`simulator/src/test/formats/version-5.txt` stays as a record. Its difference from `version-6.txt` lists every writer that changed, and each of those must still write the bytes of version 5 until the raise.

## Changed tests

**Wrong guess.** Only the tests that named version 4 were expected to fail. But the kernel's scripted tests ran at the release's oldest version unless they raised it, so most of them had never run at version 5. Nine of those failed, and none showed a bug.

| Test | Change | Why it is as strict |
|---|---|---|
| `ManySendersTest`, three tests | They count a send when its turn is saved. | Version 5 undoes a sender's turn and runs it later, so attempts were counted. The limits are the same. |
| `UnsettledMovesTest.aSourceThatIsLost*`, `ResolutionFirstTest.aCopyThatWaits*` | Their set-up expects two rows of tickets. | Version 5 gives a waiting copy a room. The outcomes that they check are the same. |
| `AbandonedRelaysTest.aVatThatRenewsItsOwnObject*` | It expects all three calls, in order. | Version 4 failed the second call, and version 5 has it wait. |
| `AbandonedRelaysTest.aProgramThatRenews*` | Deleted | At version 5 it is `aRenewalMendsItsReferenceWhileTheCallIsUnderWay`. |
| The rig's `Machine.crawl` | It commits after each piece of work that has more behind it, and otherwise when the kernel asks. | It committed at every poll of a timer that was nearly due, so two tests never came to rest once spare watches set such a timer. |
| `BrokenForOneHolderTest`, `ParkedOnABrokenPromiseTest` | They apply the repair that version 4 made, and no longer get it from a survey. | Stored data can have such a promise. Their checks are the same. Losing a giver's watch was tried as another way there, but did not break the promise. |
| `SavedKeysTest`, two tests | A set in the same order gets its result, and one in another order gets `UNKNOWN`. | Version 4 could not compare orders. |
| `SavedSpreadTest` | This build's run deploys its program, and each run retries its parked turns. | Adopting the class path's vats had done that retry. |
| `CutTest`, `RestoredClientsTest`, `AdminClientTest`, `LostMapVersionsTest`, `SavedServicesTest`, `RollingUpgradeIT` | Each version is one higher. | They test a raise, or both sides of one. Calls that wait without an id are now tested from a saved backup. |
| `WholeMoveTest` | It expects a leader with no command. | [That bug](../bugs/one-new-folder-held-up-a-whole-move.md) is fixed. |
| `ErrorsTest.noHelpShowsAnEmptyDefault` | "Default:" may end a wrapped line of a description. | A new test demands every word of every description. |

These tested only what version 4 or a peer of 0.4.0 did, and are deleted. Where version 5 has the same scenario, its test remains.

- `BacklogsTest.itStrands*BeforeTheRaise` and `beforeVersionFive*`, and the version 4 runs of three others. `LongStepsTest.beforeTheRaise*` and `andItsCut*`. `TurnSizeTest.*BeforeTheRaise` and `beforeTheRaise*`.
- `DrainsAfterALossTest.aDrainRetiresAnother*` and `itRetiresNoneIfAllHave`. The version 4 run of `MovedQueuesTest.idleWorkers*`. `CycleCollectionTest.atVersionFour*`. `LostMapVersionsTest.atVersionFour*`.
- `ForgottenPastTest.norByOneAtVersionFour`, `atVersionFour*` and `oneThatIsReplacedDuringAnOutage*`. `WrongFolderTest.soItDoesAtVersionFour`, and the version 4 runs of two others.
- `ServicesTest.noLaneWaitsWhile*`. `SavedKeysTest.soDoesItBeforeTheRaise`. `FingerprintTest.anEarlierClientsRetryWithADecidedPromise*`. `PreviewsTest.aReferenceThatAnEarlierNode*`. The half of `RulesTest.anEarlierClientsRetry*` that was about such a client.

## Second reading

An independent reading, by a model, covered the deletions in the kernel and most of those in the node. Each keeps its branch for version 5. Deleting `Repair.Point` moves no tag, since such records are sent by name.
The list of whole moves is safe across a change of the map's leader, because a target that the leader has not heard counts against the move.

A later reading, also by a model, compared each changed test with its old text. It did not run the old forms.

| Tests | Verdict |
|---|---|
| `ManySendersTest`, `UnsettledMovesTest`, `ResolutionFirstTest`, `AbandonedRelaysTest` | As strict. The limits and the final checks are the same, and the renewal now demands one more call. |
| `Machine.crawl` | As strict for the budgets of steps. The last piece of a backlog is now committed when the kernel asks, as on a node. |
| `BrokenForOneHolderTest`, `ParkedOnABrokenPromiseTest` | As strict about what follows a broken promise. That a survey breaks it went with version 4. |
| `SavedKeysTest` | **One case was lost:** a retry in the same order with promises that are not yet known. It is back. `UNKNOWN` for another order of a `LinkedHashSet` is what 0.5.0's manual says. |
| `RestoredClientsTest` | **Weaker:** at version 5 every call has an id, so nothing tested `LateIds`. `SavedServicesTest.callsThatVersionFourSavedWithNoId*` now does, and fails without it. |
| `ForgottenPastTest.aVolumeThatWasOnceNotMounted*` and `theFolderBeneath*` | Their checks are the same, but they no longer reach the former folders of `FolderIds`, which only version 4 wrote. `FolderIdsTest` now gives that reader such rows. |
| `CutTest`, `AdminClientTest`, `LostMapVersionsTest`, `SavedServicesTest`, `WrongFolderTest`, `CycleCollectionTest`, `MovedQueuesTest` | As strict. Each keeps the checks of its run at version 5, or tests the next raise. |
| The deleted tests of that commit | Each went with version 4 or with peers of 0.4.0. |

`SavedSpreadTest`, `WholeMoveTest`, `ErrorsTest` and `RollingUpgradeIT` changed in other commits, and were judged by their descriptions. The scripted tests [now run at the newest version](forms-of-version-six.md#what-broke).
