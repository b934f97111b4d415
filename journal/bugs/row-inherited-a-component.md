# After a rollback, a payment took on another's payee

**How it showed.** The older version swapped two rows. Both then had the component that only one had had.

Found by: an independent test of programs (by a model), on real nodes.

**Cause.** Whatever was put under a key got the unknown components of what had been read under it. A second mistake was found while fixing that: `yesterday = today; today = today.plus(1)` dropped the component from `today`, since it was still saved somewhere.

**Fix.** A record [inherits only as the row's next state](../design/provenance.md). A field or a row that gets a newly made record must itself keep what it had.

**Cost.** After a rollback, a turn is parked if it changes a text in such a row, or saves both its old state and its new one.

**Tests.** `UnknownComponentsTest`, `RandomHistoriesTest`.
