# After an exception's class was renamed, its earlier failures were not known

**How it showed.** A step refunded on `failure.is(Closed.class)`. An upgrade renamed that class and marked it `@SavedAs("Closed")`. A deposit that had been refused before the upgrade was never refunded.

Found by: an independent tester (a model), on real nodes.

**Cause.** A failure's type was always the simple name of the class.

**Fix.** It is the saved name if there is one, and `is` takes either name.

**Cost.** A caller that compares `type()` with the new name of a marked class must compare it with the first. A rename with no mark is [now refused](exception-renamed-with-no-mark.md).

**Test.** `RenamedRefusalTest`.
