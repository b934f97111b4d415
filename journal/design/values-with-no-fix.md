# Values with no fix

Each pair below gives the runtime the same objects and the same calls of its tables, and demands opposite things. Only the program's author knows which was meant.
[Records that are rebuilt after a rollback](provenance.md) have their own page.

## Another program's result after a rollback

Since 0.6.0 this needs [`rollback --park`](rollbacks.md), which says that the step may park.

The newer version added `fee` to `Quote`. After the rollback a step reads a result with a fee as a `Quote`.

1. Another program always sent the fee, and the older version always ignored it. The step must run.
2. The newer version made the result, and nothing else has the fee. The step must wait.

The bytes are the same, and earlier releases' results say nothing of their writers. [Naming them](../bugs/held-record-is-migrated-as-another.md) from now on would change the fingerprints of keyed requests.

## An old record that is shown to the web

A holder keeps a `Money` of 5 euros as an `Object`. Its own program's `Money` then gains a migration to cents, and it returns what it held.

1. The result goes to JavaScript that expects cents, and must be 500.
2. It goes back to the program that stored it, which still has the first `Money`. It must stay 5, since that class cannot read a later form.

A vat does not know who will read a result, and both may read the same one. Only the gateway knows that it is the first, and it has no classes. Nor can it refuse old forms, since a first form looks like a record that never changed.
