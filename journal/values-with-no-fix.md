# Values with no fix

Each pair below gives the runtime the same objects and the same calls of its tables, and demands opposite things. Only the program's author knows which was meant.
[Records that are rebuilt after a rollback](provenance.md) have their own page.

## One list in two places of a row

A turn puts `new Deal(signers, signers)`. A later one removes a name from `pending`.

1. `all` must keep the name. The manual has long said that rows are copied, and this program has run rightly on them.
2. `all` must lose it, as it would in memory.

[Keeping the sharing](bugs/rows-and-messages-lost-sharing.md) changed the first, and refusing it would stop it. Doing either only for jars that are deployed from now on would put that off until the first program's next upgrade, whatever that changes.
The same holds for a view beside its collection.

## A range, or a reversed view

A turn saves `recent = recent.tailMap(cutoff)`. A later one puts a key below the cutoff.

1. It is a late entry, which every release so far has kept.
2. The bound was meant to refuse it.

Likewise `set.reversed()` may mean a new order once, or that later items go first. [Refusing such views](bugs/queues-arrays-and-ranges-changed.md) stopped deployed programs.

## Copies of a row

A turn gets `[5]` twice, changes the first copy, and puts a new collection.

| The change | What is put | One program | The other |
|---|---|---|---|
| Takes 5 | `[5, 6]` | Only read the head with `poll`, and must run. | Meant to release that hold, and must fail. |
| Adds 30 | `[6]`, with none of the row's items | Computed it from the changed copy. | Computed it from the other, and has lost 30. |
| Adds 30 | `[30]` | Kept the newest of the changed copy. | Computed another 30 from the other, and has lost one. |

They run, unless the row's record has a constructor. One that copies also hides an ordinary lost update, so there they fail. Where [items show which copy was used](bugs/items-show-which-copy-was-put.md), they decide.

## Another program's result after a rollback

The newer version added `fee` to `Quote`. After the rollback a step reads a result with a fee as a `Quote`.

1. Another program always sent the fee, and the older version always ignored it. The step must run.
2. The newer version made the result, and nothing else has the fee. The step must wait.

The bytes are the same, and earlier releases' results say nothing of their writers. [Naming them](bugs/held-record-is-migrated-as-another.md) from now on would change the fingerprints of keyed requests.

## An old record that is shown to the web

A holder keeps a `Money` of 5 euros as an `Object`. Its own program's `Money` then gains a migration to cents, and it returns what it held.

1. The result goes to JavaScript that expects cents, and must be 500.
2. It goes back to the program that stored it, which still has the first `Money`. It must stay 5, since that class cannot read a later form.

A vat does not know who will read a result, and both may read the same one. Only the gateway knows that it is the first, and it has no classes. Nor can it refuse old forms, since a first form looks like a record that never changed.
