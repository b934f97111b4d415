# Six replicas were restored as three

**Found by** an independent test of real nodes.

**How it showed.** A backup of six replicas was restored with configurations that had the default of three. The command exited with 0, and said nothing of it.

**The cause.** A configuration says how its cluster began, so it knows nothing of a later `vatline replicas 6`. `RestoreRules` compared placements and zones, but not replicas.

| Option | Verdict |
|---|---|
| Take the number from the backup | A node that later starts empty works out its first map from its configuration alone. |
| Warn | The restore runs on every machine, often from a script. |
| Always refuse | After a disaster there may be only three machines. |
| **Refuse, unless `--allow-fewer-replicas` is given** | Chosen, as for [the placement](restores-took-the-past-for-their-own.md). More replicas need no flag. |

**Test.** `RestoreRulesTest.replicasAreGivenUpOnlyOnRequest`.
