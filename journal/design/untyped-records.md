# Records without their types

**Problem.** A record was migrated only if its own class had written it. Every map was taken for the present form, however old it was. So 5 euros became 5 cents after
a rest in a generic queue, in a saved web call, or on the way through the gateway. A saved web call also failed once its record had gained a component.

**The rule.** Fields carry what is known of their form, and a reader that cannot know refuses.

- A record that is read as plain data is a `PlainRecord`, and is written back as a map, with its form and, if that is known, [its class](../bugs/held-record-is-migrated-as-another.md).
- JSON has no form, but has a date. The registry notes at each switch what every changed record had been, and when, in a `RecordHistory`. It goes to the kernels with the installation.
  JSON that was valid at its date is read as if that version's class had written it.
- A date is a span of time, and a map is refused if it fits two forms within it. An edit leaves the span open at its end, and drops a record's form.
- A result that JavaScript passes on is JSON, with a span from its call to its passing. Keeping its form for any reader was tried, and was wrong: a form belongs to a class.
- A map with neither is refused if it fits an earlier form.

## Options

These were weighed by argument. Only the last was built.

| Option | Why not |
|---|---|
| Demand `"@form"` in JSON | Every web caller of a record that has a migration would stop working. It does nothing for an added component. |
| Choose the form by the keys alone | Euros and cents have the same keys. |
| Stamp a call with its program's version | The gateway cannot know which program a promise will lead to. |
| Park calls that are older than an upgrade | Nothing could ever release them, and it needs the date too. |
| A tag with the date on each map | Nodes and clients of 0.4.0 refuse unknown tags. |
| **Dates after the end of the value** | Chosen. Older readers stop before them. They cost 14 bytes in a value that has JSON objects. |

The date is the cluster's time. A command asks a host for it, since a laptop's clock that is a minute slow would have new JSON migrated twice.
Nodes agree on it only within a second, so a change of records waits that long before its switch and after it.

## What it does not end

Release 0.6.0 ends most of this by [a rule for names](names-keep-their-meaning.md).

- Only something with the record's class can migrate it. A vat that returns a settled `Promise<T>` does. But a promise inside a result, one whose outcome the vat has not been told, a key's kept result, and a record
  that is kept as an `Object` are shown to the web in the form that wrote them. Showing `"@form"` would change what present callers get.
- The history starts at cluster version 5, since 0.4.0's hosts refuse another argument to `install`.
