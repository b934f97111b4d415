# Upgrades: one saved name, two rounds, and nothing silent

**Problem.** A program changes while millions of objects and continuations that older versions saved are spread over hundreds
of kernels. Nothing may be lost or rejected, and a bad version must be reversible.

**Renaming.** The first idea was `@Formerly("old")`: read the old name and write the new one. It fails on rollback, where the
old version finds no field of its name and reads a balance of zero. With `@SavedAs("old")` a thing has one saved name for
ever, and both directions need no conversion. For the same reason an object keeps the fields that the running version does not
know. The price is that a removed field's references stay alive, until a migration takes it.

**The check.** Scanning what is really saved would allow more, but it reads every kernel's state and races with the turns
that go on meanwhile. Instead each program has a schema of all that its versions could have saved, merged at each upgrade, so
the check is one turn and does not grow with the number of versions. It is conservative: removing a step needs
`--allow-removals` even when no continuation waits for it. Removed fields stay in the schema, because a field that came back
with another type would meet its old value.

**Two rounds.** Kernels cannot switch at one instant. With one round, a vat that had switched could call a new method on a vat
that had not, and be refused. So every kernel first gets the jar, and runs on it only the calls that the old version cannot
read. `DeployTest` cuts a region off in between, and checks that no kernel switches and that the new method already works.

**Rollback is not checked as an upgrade is.** Since 0.6.0 it is [refused across a saved record's components](rollbacks.md), which replaces "Unknown components" below. The same check in reverse would refuse nearly every rollback, since any added class or step
might be in use. The first release tried a turn that could not read its state on the versions that ran before. That is gone:
see below.

**Where jars live.** They are rows of each kernel's host, fetched when its first vat of that program is made. Replication,
snapshots and failover then need to know nothing about programs. It took one addition to the kernel: any turn can read its
host's rows.

**Checked** in the simulator: nine kernels, every kind of fault, 900 calls and continuations across an upgrade that renames a
class, a field and a step; none was lost or rejected.

## Four silent wrong answers in the first release

Trying it as a settlement engineer would found these. A payment of 50,000 passed a new limit of 1,000, because the row that the
new constructor refused sent the whole turn to the old code. A rollback, one write and a roll forward turned `pledged=600` into 0.
`long cents` to `BigDecimal amount` was accepted, and read null. A new field's initializer did not run.

**Why the tests missed them.** They asserted them: the fallback and the null field were documented features, and `DeployTest` and the
audit checked that an added class "outlives a rollback". Every upgrade test used two hand-written versions whose differences
were all in an object's own fields, the one place where unknown data was kept. The simulator varies faults, never programs.
`RandomVersionsTest` now varies the programs.

**The fallback is deleted.** A turn that the running version cannot read is parked. The staged version is still tried, since it is
the one that the operator has just chosen. A program that catches the error from `table.get` is parked all the same.

**Unknown components.** Records are immutable, so an old version changes one by making another, and the runtime cannot see which
old record a new one stands for. The options:

| Option | Why not, or why |
|---|---|
| Refuse the rollback if any component was added | Refuses the commonest rollback, when it is most needed. |
| Merge by position: a new record inherits from the one at its path | Silently wrong. `last = new Payment(...)` would inherit the previous payment's fee, and a list has no stable positions. |
| Park every turn that meets one | Safe, but even reads stop. |
| Keep them by the record's identity, and park a turn that would drop one | Chosen. |

There is one exception: a row that is read and put again under its key inherits, because the key is the entity's identity, as in an
SQL `UPDATE`. Without it a rollback could write no row at all. That exception was once too wide, and records left a turn without their components.
[Provenance](provenance.md) has the present rules.

Loss is found by counting. The unknown components in what the turn overwrites, less those in what it saves, are compared by content, so
no lineage is tracked and moves between fields and rows need no special case. Only null is dropped freely. Zero looked safe too, but
a reader that lacks the type cannot tell `long` 0, which would come back, from `Optional.of(0L)`, which would come back empty.

A blind `put` or `remove` must read the old row to know what it destroys, and the kernel goes to some trouble not to read it. So the
registry tells each kernel whether any version has components that the running one may lack: during a change, after a rollback, or
after an allowed removal. Only then are unread rows checked. It also sends their names, because a promise's value is the one place
where an unknown component may be innocent, coming from another program. Only a name from this program's history parks the step.

Failing such a call was the first plan, since parking holds up its object. But the failure would be `THREW`, on which a careful
sender does not refund, and during an upgrade's first round the same turn can simply run on the staged version.

**Initializers.** Running the real constructor on a scratch object needs arguments and has effects. Refusing every initializer would
refuse `= new ArrayList<>()`. So `Constructors` cuts each constructor into statements where the stack is empty, and one that sets a field
and uses no parameter is copied into a static method. A field that is set in any other way, or filled later, or set by a method that
the constructor calls, refuses the upgrade. The first version dropped the statement's leading `this`, which for
`other(1).x = 5` would have made a class that does not verify. It now leaves it on the stack.

**Migrations have numbered forms.** Choosing a migration by which names the saved record has cannot see a change of unit, and lets an
older version read the new form as zeros. So a record or object with migrations carries its form in a CBOR tag, and one without any
is written as before. In the schema each form is a subtree, and the new version lists every form that it can read, so the
existing comparison checks migrations with no code of its own. `Installation` was the first user.

**A constructor is code, so the check cannot see it.** Of 22 more upgrades tried on a real cluster, one was silently wrong: a new constructor that rounds
turned a saved 1.239 into 1.23. Each saved record is now compared with what its constructor was given, and a difference parks the turn. Filling in a
null is still allowed, and so is normalizing a call's arguments.

**The check** cut recursion at the first repeat of a class, so it never saw inside `Box<Box<Long>>`, nor that a recursive component
had become another type. It now cuts at a repeat of the whole type, and records where the type repeats. It also forgot removed
tables, which could then return with another key. A schema that the first release saved is completed from its newest jar.
