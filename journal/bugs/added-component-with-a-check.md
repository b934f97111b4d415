# An added component with a check made old records unreadable

Found by: an independent test of programs and upgrades, on real nodes.

**How it showed.** An upgrade added `int qty` to a record whose constructor demands that it is positive. It was accepted, and an object with an old record was parked.

**Cause.** The check looked only at the component's type.

**Fix.** It [follows the constructor](../design/what-migrations-must-prove.md) with zero or nothing for that component, and asks for a migration if that may lead to a throw.

**Cost.** A check that it cannot work out, such as one that compares two components, needs `--vouch record:COMPONENT`.

**Tests.** `AddedComponentsTest`.
