# A record that replaced one in the same form was not converted

**How it showed.** `Euros(long n)` had a migration, and so was saved in form 2. `Cents(long n)` took its place, with a migration from `Euros`, and so was in form 2 as well. Five euros were read as five cents.

Found by: a model that read the code.

**Cause.** A record's name is not saved, so that it can be renamed freely. The two schemas were equal.

**Fix.** A schema notes that a record's migration takes another which has the same form. An upgrade that brings this about for a form that may have been saved is refused, until the new record has a migration from that form too.

**Cost.** The same happens when `Cents` was there first, and `Euros` gains its migration later. That is sound, and now needs a `--vouch` once. A class-path program has no check beforehand,
so there the record cannot be read, in either case, until it has that migration.

**Tests.** `SleepingObjectsTest.aRecordThatHasAMigrationIsNotReplacedByOneInTheSameForm` and the two after it.
