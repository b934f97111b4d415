# The stricter checks refused sound upgrades and conversions

**How it showed.** Tests of ordinary programs against the new checks found three refusals, none of them in a release.

| Program | What happened |
|---|---|
| A cluster went from form 1 straight to form 3, or first met a class that already had a migration | That upgrade passed. Every later one was refused, since a migration took a field "which no version has saved" |
| A cluster skipped the version that added a field, which a migration takes as `Optional` | Refused, though other clusters need that very jar |
| A conversion copied arrays inside a map, a set or a queue, or made another converted class that has no `equals` | Saving failed, and what a release had saved would have parked |

**Cause.** The schema has no fields for a form that never ran, and the [check](migration-reads-zero.md) took that for a wrong name. The [comparison of what a conversion saves](upgrades-change-values.md) looked only into lists and records.

**Fix.** A name is checked if its migration is new, or its form has saved fields. An `Optional` one passes when removals are allowed, and stays allowed. The comparison looks into every container and conversion.

**Cost.** None. An object that lacks a field which its migration needs is still parked.

**Tests.** `SleepingObjectsTest.aClusterThatSkippedAFormCanBeUpgradedAgain` and the three after it, `SilentChangesTest.aConversionCanCopyWhatHasNoEquals`.

Found by: a model that tried to break earlier fixes.
