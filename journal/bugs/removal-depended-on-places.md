# Whether a component was removed depended on which places existed

Found by: an independent test of [the fix for removed components](removed-component-parked-turns.md) (by a model), on real nodes.

**How it showed.** Once a payment's first table was dropped, clients were shown its removed card again, and calls with it were parked. A migration or a waiting step that met the card was parked too.
A rollback to before a component was added and removed left it out, and another record that took a row inherited it.

**Cause.** A removal was looked for only at the running version's paths, though a component moves with its record. And the history did not say when it was removed.

**Fix.** A component is removed if the running version or an earlier one removed its name anywhere, and no later version gave it to that record. The registry numbers removals and versions in the history (`Removals`),
as parts that 0.4.0 passes on, so nothing waits for a cluster version. Migrations, saved steps and results all ask the same question. A row's removed component does not pass to a record that is plainly another.

**What a kernel cannot decide.** Each is a known issue.

| Two histories | What the kernel sees | It takes it for |
|---|---|---|
| `Bill(payer)` has no id. One program corrects its payer, and another puts a new bill in its row. | The same read and write | An update, which loses nothing |
| Release 0.4.0 added a component and removed it. The running version came before both, or after both. | The same history and jar | After both, since no version may come for a parked turn |
| The third release removed a component, or rolled back its addition. | No history | A rollback, which loses nothing. Upgrading to the running jar sends the history. |

The registry could settle the last two from its stored jars, as far as it has them. That is not built.

**Tests.** `RemovedComponentsTest`, and `RandomRemovalsTest`, whose model knows nothing of places.
