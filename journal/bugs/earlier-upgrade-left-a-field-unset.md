# Nothing named the fields that an earlier release's upgrade had left unset

Found by: a review of [the fix to the upgrade check](migration-left-a-field-unset.md).

**How it showed.** Release 0.4.0 accepted a migration that set a new limit only under a condition. The other objects read it as zero, also under this release.

**Cause.** The stricter check applies only to new upgrades.

**Fix, in part.** `vatline node --check` runs that check over a program's stored versions, and names each such field and table. It does not load trusted jars, and cannot see dropped ones.

**Why the zero stays.** One author left the field alone because zero was right for old objects, as 0.4.0 allowed. Another forgot it. Their jars, commands and saved objects are the same, so parking the second's objects would stop the first's too.
And once an object has been saved again, nothing tells that zero from one that a turn assigned. It remains a known issue.

**Tests.** `FirstValuesTest.whatAnEarlierReleaseLet*`. The one that asks for another value is expected to fail.
