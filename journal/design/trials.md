# Trials: upgrading only some vats

**The problem.** A bad deployment made 1,374 wrong credits in 22 seconds, because all of a program's vats switch at once.

**The decision.** A vat's version is a function of its name. A kernel has that function as it is now, and during a change also as it will be. Starting, widening, finishing and ending a trial are all the
[two rounds](upgrades.md) that an upgrade already had, and a vat that moves to a kernel that lags [keeps its version](../bugs/move-undid-upgrade.md) by the old rule. So the kernel did not change.

| Option | Verdict |
|---|---|
| Leave the new jar staged, and let matching vats run it | The study's design. A staged jar also runs any call that the old version cannot read, in any vat, so the bad version would leak. And going back would be one round, in which a moved vat could run the bad version again. |
| The pattern in the map, as a pause is | The map and the jars reach a kernel by different ways, so a kernel could be told to run a jar that it lacks. |
| A version in each vat's row | A change would have to visit every vat, and would miss those made later. |
| A share of the vats, by hash | Not built. A prefix names accounts that an operator can check by hand. |
| **A second row beside the installation, written in the same turn** | Chosen. The old rows keep their bytes, so a cluster at version 5 is as it was. |

If the program's shard is abandoned, the trial ends with a note, like any change that was under way. Inheriting it would need a rule for kernels that disagree.

## When two versions can run side by side

An upgrade proves that the new version reads the old one's messages. It does not prove the reverse, and need not, since the old version is gone within a second. In a trial it stays.

| Rule | Verdict |
|---|---|
| Run the upgrade's check in reverse | It refuses every new field, step and class, which no message carries. And it allows a removed component, which the reader would drop. |
| Compare only what is under a method | A record or a constant that is only saved can still be sent as an `Object`. A saved record that differs also ends the [way back](rollbacks.md), which is a trial's purpose. |
| Refuse every new method | That is the commonest change, and mostly only clients call it. |
| **All types must agree. A method or a constructor may be in one version alone if that version's code never names it.** | Chosen. |

Calls are found by name in the constant pool, so a step or another interface's method with the new method's name is a needless refusal. No stored schema has constructors' arguments, so the check lists them itself, for the classes that either version may make vats of.
It cannot see a call that is put together from texts, or what another program passes from one version to the other.

## How it is checked

`VersionTraffic` is in one random run of six that it can judge. It changes a program's trial all the time, while the vats call each other, move and are paused. Each turn must have the version of a change that was current between its call and its answer,
and no vat may go back to an earlier change. `VersionRunsTest` shows that the runs fail if a trial covers no vat. They also fail if a moved vat forgets the trial that is staged, but only in a rare seed, so `TrialTest` aims at that.
`CoexistenceTest` has 25 edits, of which 18 are refused.

## Second reading

An independent reading, by a model, found that the check missed two ways to make a vat with a constructor that the other version lacks: `Blueprint.of(getClass())` and `new Blueprint(...)`. Both are now refused, and `CoexistenceTest` has them.
`vatline versions` showed a trial's version as unused, and now says that it runs.

With real nodes of both releases, a trial and a round were refused until the raise, and changed nothing. After it, the commands of 0.5.0 called vats in a trial and ended one with `rollback`, but their `programs` does not show it.
A trial held through moves, a retirement and a restore from an archive.
