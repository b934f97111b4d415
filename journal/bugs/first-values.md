# An added field's value depended on when an object next had a turn

Found by: an independent tester (a model), on real nodes.

| How it showed | Cause | Fix |
|---|---|---|
| Version 2 added `long credit`, and version 3 wrote `= 1000`. An account that was read in between had 0, and one that slept had 1000. | A schema said only whether a field had an initializer. | It has a fingerprint of each, and a change is refused if some object may lack the field. Constants compare by value, so `7` can become `new BigDecimal(7)`. |
| A late `long` component became `Optional`: empty in sleeping rows, and 0 in the others. | Only null was refused. | It is refused too, also in a class that has a migration of something else. |
| `long limit = 100` gave 0 beside a migration, and `Optional.of(100L)` gave nothing, if a constructor could also change the field. | Such a field's initializer was dropped. | It runs. |
| A constructor filled a new field's record, and old objects got an empty one. | Only a read of a collection counted as filling. | So does a read of anything that has one inside. |
| A late field came to be set by the constructor, or a component was removed from beside a late one. Sleepers were parked. | The check looked only at what the same upgrade added. | Both are refused. |

Running the adding version's initializer for a sleeper would need no refusal, but would keep every version loaded, and its value would have to be converted to the present type.

**Cost.** More upgrades are refused. The first two need `--allow-removals`, even if the code that changed gives the same value. For a program that a release deployed, a part counts as added unless one of its first versions [shows otherwise](stricter-checks-hit-old-programs.md).
A schema has one more part for each field.

**Tests.** `FirstValuesTest`, and `SleepingObjectsTest`, whose random chains now change initializers.
