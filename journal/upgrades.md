# Upgrades: one saved name, two rounds, and a fallback

**Problem.** A program changes while millions of objects and continuations that older versions saved are spread over hundreds
of kernels. Nothing may be lost or rejected, and a bad version must be reversible.

**Renaming.** The first idea was `@Formerly("old")`: read the old name and write the new one. It fails on rollback, where the
old version finds no field of its name and reads a balance of zero. With `@SavedAs("old")` a thing has one saved name for
ever, and both directions need no conversion. For the same reason an object keeps the fields that the running version does not
know. The price is that a removed field's references stay alive.

**The check.** Scanning what is really saved would allow more, but it reads every kernel's state and races with the turns
that go on meanwhile. Instead each program has a schema of all that its versions could have saved, merged at each upgrade, so
the check is one turn and does not grow with the number of versions. It is conservative: removing a step needs
`--allow-removals` even when no continuation waits for it. Removed fields stay in the schema, because a field that came back
with another type would meet its old value.

**Two rounds.** Kernels cannot switch at one instant. With one round, a vat that had switched could call a new method on a vat
that had not, and be refused. So every kernel first gets the jar, and runs on it only the calls that the old version cannot
read. `DeployTest` cuts a region off in between, and checks that no kernel switches and that the new method already works.

**Rollback is never refused.** The same check in reverse would refuse nearly every rollback, since any added class or step
might be in use. A turn leaves no trace until it ends, so one that cannot read its state is simply tried on the versions that
ran before. Plain calls get no such fallback, or a removed method could be called for ever.

**Where jars live.** They are rows of each kernel's host, fetched when its first vat of that program is made. Replication,
snapshots and failover then need to know nothing about programs. It took one addition to the kernel: any turn can read its
host's rows.

**Checked** in the simulator: nine kernels, every kind of fault, 900 calls and continuations across an upgrade that renames a
class, a field and a step; none was lost or rejected.
