# Six rules for upgrades, pauses and rounds

Trials, rollbacks, pauses, rounds, quotas and moves each worked alone. Independent tests found eleven bugs where two of them met. Each broke one of these rules,
which no code had owned. The pages that the table links to have the figures and the rejected options.

| Rule | Where it is enforced | What is left |
|---|---|---|
| A turn takes effect only under the version, the pause and the time that hold when it does. | `TurnAttempt.approve`, and the slice that finds a vat paused, which [drops a held turn](../bugs/held-turn-outlived-its-version.md) | |
| A change is checked against all that any version may have saved or sent. What it accepts fails no waiting call or creation, unless the operator has allowed that. | `Registry.check` for [an upgrade](../bugs/ended-trial-blinded-the-check.md), `RollbackCheck` for a rollback, and `LaterCalls` for [a waiting call](../bugs/changes-failed-waiting-calls.md) | A rollback does not warn that calls to a newer method, and creations of a newer class, will fail. Nor does it for wider arguments of a method that the older code never calls. |
| A command that is repeated changes nothing more. | `Registry.revert` [refuses a second rollback](../bugs/repeated-rollback-went-forward.md). Upgrades go by the jar's digest, and rounds by their names. | |
| Nothing is refused or parked by an estimate. | `TurnAttempt.breachBy` has the turn [wait for the weighing](../bugs/quota-refused-by-an-estimate.md). | |
| A pause stops a program's turns. The operator's commands still answer. | `Turns.isPaused`, and `HeldVats` for [a vat that is not made yet](../bugs/vat-made-during-a-pause.md) | A [paused service](../bugs/poll-of-a-paused-subscriber.md) cannot be described or changed. |
| An object that nothing can reach takes no turn. | Only a round of migrations calls objects without a reference. It [collects first](../bugs/round-revived-dropped-objects.md), in `UnreachableObjects`. | A cycle in a vat that moves during the search |
