# A component's name never changes its meaning

**Problem.** Only code with a record's class can migrate it. A record that a vat holds as an `Object`, or that is an old promise's value, reaches the web as it was written. After a migration from euros to cents that kept the name `amount`,
the web was shown 5 for 500. [Dates and class names](untyped-records.md) mended what goes into a vat, but not what comes out.

**Decision.** A record's migration passes each kept name straight through, and brings a new name. An old record is then never shown under a name that now means something else, and a map's keys say its form.

| Question | Option | Verdict |
|---|---|---|
| When is it checked? | By the reader, on values | A migration that upper-cases an `iban` would pass the upgrade, and park turns months later, when a rollback is refused. |
| | **At the upgrade, on bytecode** | Chosen. `FormNames` follows each kept value through the migration and its helpers. What it cannot follow needs a vouch. |
| Deployed programs that break the rule? | Refuse their next upgrade | They could not even mend a bug. |
| | **The raise to version 6 waits** for a vouch, that web callers are ready for `"@form"` under that name | Chosen. |
| | Let a form that renames it answer too | Built first. The two earlier forms then still looked alike in an old promise, and nobody had been told. |
| Where is `"@form"` shown? | On every record past its first form | Exact, but every web caller of a sound program would get a new key for ever, and the outdated record would be the unmarked one. |
| | Only on old forms that share names | The gateway sees a form's number and not its class. Promises reach it without passing a vat. |
| | **On a record past its first form that a vat held without its class** | Chosen, from version 6, since 0.5.0 refuses the key when it comes back. |
| Refuse records as `Object` | | That refuses every generic queue. |

A map is read as an earlier form only if the program's history has a record with its keys, and no other form could have them. Going by the classes alone would be wrong where the present form gained its new name in a later upgrade.

**Wrong guess.** The new name was to be required with no vouch. But a constructor that starts to round needs a migration with the same names, and so does a record that takes another's place. Those only cost a refusal for maps of unknown origin.

## Forms from before the rule

Two earlier forms that share a name, both from before this rule, looked alike in a promise's value. The first answer was a vouch that no web caller reads that name. A vouch is no fix, so that stayed a known issue.

**Decision.** The raise already finds those components. It now puts their names into the cluster's metadata, and a connection's welcome gives them to each client and gateway.
JSON has `"@form"` in every record that is past its first form and has one of those names. An unmarked one is then in its first form. The vouch says that callers are ready for the key.

| Option | Verdict |
|---|---|
| A flag that marks every migrated record in the cluster | Rejected. One program's old mistake would change the JSON of all the others. A list of names costs the same to carry. |
| Mark only that program's records | Not possible. A promise's value has a form's number, and no class or program. So a sound record is marked too if it is migrated and has the same name, and the raise says so first. |
| Rewrite the saved promises at the raise | Rejected. Nothing says which class wrote each. |
| Have the gateway read the names from its node | Rejected. `vatline call` prints the same JSON, and has only a client's connection. |
| Mark posts too | Rejected. Each attempt of a post must have the same body, also across the raise. |

The names go with a backup, and with a raise that the map has lost and a node asks for again. Only a cluster that has such names has the longer metadata.
Each stored version is checked, and a dropped or trusted one is judged by its names alone. The dates and class names stay for such forms, and for version 5.

## Changed tests

| Test | Change, and why it is as strict |
|---|---|
| `UntypedRecordsTest` | The four expected failures now use a migration that renames its component, as the rule demands. Two assert the migrated value, and two that the old value is under its old name. The other cases keep the shared name. The case of version 4's blueprints went with that version. |
| `UnclearNamesTest.twoEarlierFormsThatShareANameCanBe*` | Moved to `UnclearNamesTest`, since it needs a cluster and its raise. It asserted that the two differ, and now asserts the JSON of all three forms. |
| `AddedComponentsTest`, `ReplacedTypesTest`, `SleepingObjectsTest`, `VersionsTest`, `WebUpgradeIT` | Their migrations keep names on purpose, so they give the new vouch. Their assertions about values are the same. |

## Second reading

An independent reading, by a model. The changed tests are as strict: their values are compared as before, and each new vouch is for a name that the case keeps on purpose.

- `twoEarlierForms*` was an expected failure, and now asserts what the manual promises: neither form is shown under the present name, and a vat migrates both. `RaiseConditionsTest` checks that the raise waits for it.
- A record that came as a result still gets `WrongType` after a vouched migration that keeps every name. Agreed that this is no bug: nothing says its form, the failure is loud, and the manual has the rule.
