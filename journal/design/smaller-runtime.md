# A smaller runtime

Checked upgrades, library checks and trusted programs added about 1,500 lines to `runtime` and `values`. The aim was to take 1,400 out again without
weakening a guard or changing a saved byte. Reading all of the source, a search for repeated lines and a scan of the bytecode for unused methods found 380.

## A host's parts take their own messages (175 lines)

`SystemObject` had 776 lines, and most of its methods only passed a message to a part such as `Shard`. Each had to remember to refuse clients.
Now `Calls` and `Steps` group the methods by part, each part implements its groups, and `SystemObject.partFor` finds it. One check there keeps clients to `FrontDesk`.
Messages, steps and tables keep their names, so nothing is migrated.

Finding the part by the method's name would need no groups, but the compiler could then not tell that every message has a method.

The tables later grew to 34, so seven jobs, such as `KeysJob`, now each declare their own as a record. A row's key has only its table's name, so the rows stayed as they
were, and the mark of the host's forms did not change. A turn opens only the jobs, and makes only the parts, that its method needs.

At first a host made all 17 parts for each turn. A `lookup` turn with no kernel took this much processor time, as the best of eight rounds of 100,000 in each process:

| Finding the part | Before, µs | After, µs |
|---|---|---|
| With a stream, three processes each | 2.1 to 2.3 | 2.7 |
| With a loop, which was kept, four processes each | 1.4 to 2.4 | 1.4 to 2.3 |

The machine was busy, so the second row shows only that no difference stands out from its noise.

## Logic that was written twice (205 lines)

- Guards and forecasts are written before a call by one method, `Precaution.take`.
- `OwnCode.called` says what an instruction calls, for three analyses. As a result, an initializer that only makes a reference to a method of `Clock` now counts as asking the time.
- `PerClass` replaces the anonymous subclasses of `ClassValue`.
- One method reads an object's saved fields back, both to check sharing and to find views.

Reading also found a bug. Initializers are followed before a jar is loaded, so two classes that extended each other were walked until the heap was full. Such a jar is now refused.

## What was kept

The guess that checks built side by side would overlap was mostly wrong, and the scan found one unused method and one unused component.

| Looks repeated | Why both stay |
|---|---|
| `Statics` at loading and `LibraryState` at deployment | The second needs the deployer's vouches, and initializes every class that it can reach. So a node that loads a stored jar repeats it only for one that [an earlier release deployed](libraries.md#programs-of-earlier-releases). |
| `OwnCode` and `CodeReach` | The first sees one class, and also works on the test kit's class path. The second needs the whole jar, and its fingerprints are saved. |
| `Replacements` and `Substitutes` | Trusted programs get all of the first and only the loggers of the second. A form that has no substitute is refused, and one that has no replacement is allowed. |
| `Snapshot` and `Contents` | One watches a constructor and allows filling an empty collection. The other watches a row for a whole turn, and keeps only a checksum of its bytes. |
| `Runaways` and `Culprits` | One hurries a turn that was stopped. The other parks a turn that could not be. |
| `GuardedDelivery`'s forwarding methods | A proxy would put reflection in every turn. |
| Cases for steps, timers and schemas of formats 1 and 2 | Stored data can still have them. |
