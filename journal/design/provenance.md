# Which record an unknown component belongs to

Release 0.6.0 deleted this mechanism, and [refuses such a rollback](rollbacks.md). This page says how it worked up to 0.5.0.

**Problem.** After a rollback the older code holds records with components that it cannot see. They are [kept by the record's identity](upgrades.md), but a program changes a record by making another. Components were
[lost on the way to a step](../bugs/step-stripped-a-component.md), and [given to the wrong record](../bugs/row-inherited-a-component.md).

**Leaving a turn.**

| To | Chosen | Why not the other way |
|---|---|---|
| A step | Carry it. | The step waits in the turn's place, as one that the newer version saved does. |
| A result or a resolution | Carry it. | Parking would stop plain reads. Readers already skip what they do not declare. |
| A call or a blueprint | Park the sender. | The older receiver would refuse the call after the sender had committed, and a later step might delete the row. |

**Inheriting.** While another version may know more, `Provenance` notes each record that a turn reads, from anywhere. Such a record is itself, and never inherits. One that the program made inherits if it replaces a row that was read and not removed, and has the same texts, references and ids.
If the old record is saved as well, the turn is either keeping a history or starting afresh. The two need opposite answers, so it is parked.

Any other new record of that class parks the turn if it may be a changed copy: if it has the `id` of a partly known one, holds an object that it can only have taken from one, or takes the place of one. These signs only ever park a turn.

| Also considered | Why not |
|---|---|
| Inherit only in `update` | `put(k, get(k).plus(n))` is as common, and `update(k, _ -> fresh)` is as doubtful. |
| Park every turn that makes a record of such a class | Fields are read in every turn, so one newer entry in a list would stop all appends. |

**Components that were removed on purpose** are [outside all this](../bugs/removed-component-parked-turns.md), since no version is coming for a parked turn.

**What cannot be decided.** Take a row `Day(cents = 100)` with an unknown fee, and a turn that reads it and puts `Day(0)`. One program has withdrawn 100, and the fee must stay. Another has begun a new day, and it must go. Their reads and writes are the same.
The key is taken for the entity, as in SQL, because the only other answer is to write no row after a rollback.

Likewise take a turn that reads that row and puts `Day(100)` under another key. One program archives the day, and the fee must go with it. Another opens the next day with the same balance, and must not charge the fee twice.
Their running jars and their rows are the same too. It is taken for a stranger, and the first row keeps its fee. If the turn also removes that row, it is parked, so the last copy of a fee is never lost in this way.

A removed component has the same pair. A turn reads `Bill(payer = "ann")`, whose card was removed, and puts `Bill("bo")`. One program has corrected a name, and a rollback must show the card. Another has begun Bo's bill, and must not.

Parking would be safe in the first two. But it would have to park every turn that reads such a row and saves a record of its class, so a rollback would stop every ledger. All were known issues.

**Checked** by `RandomHistoriesTest`: 300 seeds of 400 turns among three versions, against an array of whole records. `RandomRemovalsTest` adds removals, renamings and dropped tables.
