# No version runs on a record that it partly knows

**Problem.** Up to 0.5.0 a rollback was never refused, and older code ran on records with components that it could not see. A program changes a record by making another, so the runtime had to
[guess which record a component belonged to](provenance.md). Three pairs of programs had the same reads and writes and needed opposite answers. One lost a component, and two kept one that was not theirs.
Each earlier patch had added a sign to the guess, and each sign had a counterexample.

**Decision.** A rollback is refused if the two versions disagree about a record in a field, a row or a step. A turn that meets such a record anyway is parked. A removed component's name is never used again.

| Option | Verdict |
|---|---|
| Go on guessing | What we had: `Provenance`, `Likeness`, `UnknownScan` and `Losses`. Deleting them removed 741 lines and added 35. |
| Refuse, and offer `rollback --allow-removals` for emergencies | The first design. If version 2 adds `hold` and has a bug, the operator must wait for a build or destroy every hold. |
| **Refuse, and offer `rollback --park`** | Chosen. It loses nothing, and only the objects whose records use the new component wait. |
| A line in the manifest by which a jar accepts the new rules, and nodes that refuse to start without it | A node that was down while programs were marked could never catch up, and no old backup could be restored. |

**What `--park` skips.** A component that is null, zero, false or empty is skipped if the newer version reads the same from a record that lacks it. The history gives its type, since `Optional.of(0)` is not an absent value.
Without this, every row that the newer version had rewritten would park. `put` and `remove` read the old row first, but only while the history says that a row may hold something unknown.
Doing so whenever a program had several versions would have made rows with a removed enum constant impossible to delete.

**`--park` never crosses a removal.** The newer version has dropped values, so going back cannot "lose nothing". Values that 0.5.0 kept may also be another record's.
It waits for cluster version 6, since a node of 0.5.0 would guess.

**Removals.**

- Each removal has a number in the history. That tells a component that was removed by itself from one that went with its table, across which a rollback is sound. Two removals of 0.4.0 have no numbers, and count as one.
- At cluster version 5, `RemovedValues` keeps removed values exactly as 0.5.0 does, guess included, since a node can still go back to that release. No program can read them in this one. It goes with version 5.
- While an upgrade is staged, the new version can save a record without the component, and the old one may read it next. So a saved record that lacks a removed component is unreadable, and its turn runs on the staged version.
- A program that 0.5.0 rolled back across a removal has all its turns parked. The history alone cannot show that, since a kernel gets it before an upgrade's jar. The `RecordHistory` does, which changes only at a switch.
- A kernel whose program last changed before 0.4.0 has no history, so a removed component looks like a newer version's, and parks. An upgrade to the running jar sends the history, and the check fails until then.
  It stays a known issue. Taking the component for removed would lose a rolled-back one, and a kernel that fetched the history itself would need a request that 0.5.0's hosts lack.

**Wrong guesses.**

- The prototype took every component that is marked as removed for a removal. It then refused a rollback across a dropped table, and allowed one that lost a component which had gone with its table.
- It compared only components. A blind `put` then overwrote a row that a migration had converted, so forms count too.

**Checked** by `RollbackStormTest`, which mixes upgrades, rollbacks and moves with every fault, against whole records. All 6 usual seeds fail if unknown components are skipped, or if overwritten rows are not read, and 3 fail if no rollback is refused. 30 seeds pass.
`RandomHistoriesTest` and `RandomRemovalsTest` do the same for single turns.

## Changed tests

| Test | Change, and why it is as strict |
|---|---|
| `UnknownComponentsTest` | Its cases asked which record kept the component. Now each read, overwrite and removal must park and leave every row as it was. The two expected failures are among them. |
| `RemovedComponentsTest` | Values are looked for in the saved row, at versions 5 and 6, and no longer through a rollback. Four cases went, since their histories are refused: two of a name that was added again, one of ordering 0.4.0's removals, and another program's result. |
| `RegistryTest.aRollbackOrdersTheRemovals*` (since renamed or removed) | Deleted with that ordering. Two new cases check the refusals. |
| `RandomRemovalsTest` | The model also predicts each refusal of an upgrade and of a rollback. |
| `RandomHistoriesTest`, `RandomVersionsTest` | The final state is compared as before. A read of a newer record must now park, and in the first most records leave the third version's component zero, so that older versions still run. |
| `VersionsTest`, `RollbacksTest`, `FeedsTest` | Five cases expect a parked turn, or use an unknown field in place of an unknown component. Each still checks what the newer version reads afterwards. |

## Second reading

An independent reading, by a model.

- The changed tests are as strict, or went with a history that is now refused. One was not: the expected failure for a kernel with no history had become a test of its remedy. It is back, with its row.
- `RandomHistoriesTest` leaves a component zero in three records of four. That is sound, since a record with a value must park, and the test asserts that it does.
- Another program's result still parks a step, but only after `rollback --park`, which promises that. Agreed that its row has ended.
- Sixteen more shapes were taken back across a change, among them generic, sealed and recursive records, maps' keys, arrays, and one class in the place of two. None lost a component.
- On real processes, with nodes of both releases leading kernels, either release's command upgraded and rolled back seven programs. 0.5.0 found the values of a component that this release had removed.
  A rollback across a component is accepted if a node of 0.5.0 leads the program's part of the directory. Kernels of this release then park, and run those calls once the program goes forward.
