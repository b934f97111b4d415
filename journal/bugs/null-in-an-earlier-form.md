# An upgrade with a migration put null into old records

**How it showed.** A record's migration took `Old(long cents, String unit)`, where no version had saved a `unit`. It was accepted, and got null. So was a new `String` component, if the object that held the record gained a migration in the same version.

Found by: a model that read the code, and an independent tester (a model), on real nodes.

**Cause.** The check of new components skipped all that is in an earlier form.

**Fix.** It refuses a component that would be null there too, unless the cluster never ran that form.

**Cost.** A program that was deployed so must make the component `Optional` in its next version.

**Tests.** `SleepingObjectsTest.aRecordsMigrationCannotTakeAComponentThatWouldBeNull` and the two after it.
