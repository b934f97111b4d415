# A component's name never changes its meaning

**Problem.** Only code with a record's class can migrate it. A record that a vat holds as an `Object`, or that is an old promise's value, reaches the web as it was written. After a migration from euros to cents that kept the name `amount`,
the web was shown 5 for 500. [Dates and class names](untyped-records.md) mended what goes into a vat, but not what comes out.

**Decision.** A record's migration passes each kept name straight through, and brings a new name. An old record is then never shown under a name that now means something else, and a map's keys say its form.

| Question | Option | Verdict |
|---|---|---|
| When is it checked? | By the reader, on values | A migration that upper-cases an `iban` would pass the upgrade, and park turns months later, when a rollback is refused. |
| | **At the upgrade, on bytecode** | Chosen. `FormNames` follows each kept value through the migration and its helpers. What it cannot follow needs a vouch. |
| Deployed programs that break the rule? | Refuse their next upgrade | They could not even mend a bug. |
| | **The raise to version 6 waits** for a vouch, that the name means the same or that no web caller reads it any more | Chosen. |
| | Let a form that renames it answer too | Built first. The two earlier forms then still looked alike in an old promise, and nobody had been told. |
| Where is `"@form"` shown? | On every record past its first form | Exact, but every web caller of a sound program would get a new key for ever, and the outdated record would be the unmarked one. |
| | Only on old forms that share names | The gateway sees a form's number and not its class. Promises reach it without passing a vat. |
| | **On a record past its first form that a vat held without its class** | Chosen, from version 6, since 0.5.0 refuses the key when it comes back. |
| Refuse records as `Object` | | That refuses every generic queue. |

A map is read as an earlier form only if the program's history has a record with its keys, and no other form could have them. Going by the classes alone would be wrong where the present form gained its new name in a later upgrade.

**Wrong guess.** The new name was to be required with no vouch. But a constructor that starts to round needs a migration with the same names, and so does a record that takes another's place. Those only cost a refusal for maps of unknown origin.

**What is left.** Two earlier forms that share a name, both from before this rule, still look alike in a promise's value. Only a mark on every migrated record would end that, so the raise names them, and
its vouch is the operator's word that no caller is misled. Each stored version is checked, and a dropped or trusted one is judged by its names alone. A vouch is no fix, so that case is a known issue. The dates and class names stay for such forms, and for version 5.
An untried way to end it is a flag in the map, which that vouch would set. Only such a cluster's gateways would then show `"@form"` on every migrated record.

## Changed tests

| Test | Change, and why it is as strict |
|---|---|
| `UntypedRecordsTest` | The four expected failures now use a migration that renames its component, as the rule demands. Two assert the migrated value, and two that the old value is under its old name. The other cases keep the shared name. The case of version 4's blueprints went with that version. |
| `AddedComponentsTest`, `ReplacedTypesTest`, `SleepingObjectsTest`, `VersionsTest`, `WebUpgradeIT` | Their migrations keep names on purpose, so they give the new vouch. Their assertions about values are the same. |

## Second reading

An independent reading, by a model. The changed tests are as strict: their values are compared as before, and each new vouch is for a name that the case keeps on purpose.

- `twoEarlierForms*` was an expected failure, and now asserts what the manual promises: neither form is shown under the present name, and a vat migrates both. Its expected failure was put back beside it, with its row. `RaiseConditionsTest` checks that the raise waits for it.
- A record that came as a result still gets `WrongType` after a vouched migration that keeps every name. Agreed that this is no bug: nothing says its form, the failure is loud, and the manual has the rule.
