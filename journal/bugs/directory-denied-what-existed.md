# The directory denied a vat or a program that existed

**How it showed.** `create(b, beside a)` failed with `NoSuchVat` if a's region was away for a minute. And a `create` that was sent after `deploy` had returned failed with `NoSuchProgram`.

**Cause.** A timeout stood for "these vats wait for each other". And an order joined a fetch of the program that had begun before the deployment.

**Fix.** An order waits for its neighbour without limit. Every 20 s it follows the chain of neighbours, and fails only if that leads back to it. An order whose joined fetch has failed asks again.

**Cost.** Hosts have a new table, a new method and two new steps.

**Test.** `DirectoryAndMovesTest` and `ProgramsAcrossMovesTest`.

Found by: an independent review of cedfcb98, by models.
