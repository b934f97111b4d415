# A rollback dropped a component that an earlier release had removed

Found by: a reading of the fix for removed components.

**How it showed.** Under 0.4.0, version 2 added a fee and version 3 removed it. After a rollback to version 1, results left the fee out, though a rollback loses nothing.

**Cause.** That release's history does not say which version removed a component, so each removal was taken to come before every version.

**Fix.** A rollback reads the stored jars after its target, and numbers each such removal after the last that has the component. A jar that was dropped may have had it, so the old code keeps it, or waits.

A component that was removed and then added again stays in doubt. A row with it may be from before the removal or from after the addition, with the same bytes, so a rollback to the version in between keeps it, and parks.

**Test.** `RemovedComponentsTest.aVersionFromBefore*` and `rollbacksTell*`, and `RegistryTest.aRollbackOrders*` (since renamed or removed).
