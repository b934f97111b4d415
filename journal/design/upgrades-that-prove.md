# Upgrades refuse what they cannot prove

**The problem.** The first realistic application swapped a step's two `long` parameters. The upgrade was accepted, and a waiting step booked "cents 5, fee 10000".
The same application added a timer to a constructor, and no existing vat ever ran it. Two known issues were of the same kind: a result's type could change unchecked, and
a one-line constructor's statement ran on old objects as if it were an initializer. Each time, the check accepted what it had not looked at, or had guessed.

## Parameters

| Option | Why, or why not |
|---|---|
| Save each argument with its name | It would make a swap work. But every message would grow, JSON and JavaScript callers have no names, and steps that are already saved have none either. |
| Compare names with the running version's | A name can move in two upgrades, by way of another. A removed step can return, and its parked turns then run. |
| **Compare with every list of names that the method has had** | Chosen. It costs nothing in a turn, and makes every later rollback safe, since each version agrees with all before it. |

Names come from the interface and from the method that implements it, since only the second decides what a value is taken for. Reflection sees them only with `-parameters`.
Reading the table of local variables as well covers jars that were compiled with `-g`.

Names prove nothing where they are missing, or where two parameters of one type are both renamed. Unchanged code is then the proof, and failing that the deployer's word.
The fingerprint that keys use would not do: it leaves out the program's own names, so swapping the parameters together with a record's components gives the same one. This one keeps the names.

At first, names were compared only if each old type could widen to the new one. But a constructor's `(long cents, int fee)` reads well as `(int fee, long cents)`, so types now excuse nothing.

`--vouch` names one method, and not the whole jar as `--allow-removals` does, because a flag that covers everything ends up in a deployment script.

Other values that are matched by position: a blueprint's arguments, which follow the same rule, and the components of a table's key, whose names were already compared. Records, constants and cases are saved by name.

## Results

Results and resolvers may widen or gain parts. Treating them as state was rejected: a result could then never gain a `String`, and removing a component would make every turn check its rows for unknown ones.
A step or a field that holds such a promise is checked as state anyway.

## A constructor's new work

A warning would scroll past in a script, so it is a refusal. The check lists the steps and calls that constructors can reach, by saved name. Comparing the constructor's whole code would refuse every added field.
It now [counts them](what-migrations-must-prove.md) too.

## First values

Line numbers cannot tell `long n; A() { n = early; }` from `long n = early;` on the class's first line: the class files are the same. [Three](../bugs/stricter-checks-hit-old-programs.md) [earlier](../bugs/constructor-with-no-parameters.md) [fixes](../bugs/constructor-statements-ran.md)
each narrowed the guess. Now the place does not matter. An assignment runs for an old object only if it would give the same at any time, and nothing changes it afterwards.

The price is that `Instant since = now();` and `long limit = 2 * held;` need a migration, which they did not as initializers. Running every such assignment would keep those, and would give `opened = now()` in a constructor the day of the upgrade.
Random values and `uniqueId()` still run, since a late one is as good as an early one. A field that is set from a parameter cannot be an initializer, so its rule is unchanged.

Whether an initializer asks the time through another class is decided as its class is loaded, so the upgrade's check and the turn agree.

| Option | Why, or why not |
|---|---|
| Follow libraries too, and look for clocks | Tried first. It missed 13 of the 15 clocks in `TimelessCodeTest`: `new Date()`, an interface, a reviewed library, a constant, a method that the JDK calls back. |
| Withhold the time while the initializer runs | Only `now()` goes through the turn. The JDK's clocks would still need a list, a constant has read its clock before, and the upgrade would be accepted and only then park its objects. |
| **Follow the program's own code, and accept no other unless it is known to hide no clock** | Chosen. Known are the closed list of JDK classes for isolated programs, and a few of libraries' values and collections, whose class files name no clock. Any other library costs a migration. |

A durable object that the initializer makes is not followed: it is new, so its time is the true one. A trusted program's static fields are taken for caches, as the manual demands.

The refusal led to a loss of its own. It asks for a migration that assigns the field, and `since = now();` there overwrote what the other objects had saved. Parking such objects would stop deployed migrations that mean it.
So an upgrade is refused if a migration newly begins by assigning a saved field, and does not take it. Checking only fields that an upgrade added would miss adopted objects, and an assignment that is copied into the next migration.

## Schemas of earlier releases

They lack names and results. The first two releases' also needed two separate repairs. All are now rebuilt in one way: by merging the stored jars' schemas in order, as if this release had checked each.
That loads each jar and runs its static initializers, so it takes a step for each version before the next upgrade, and is not done while a kernel opens.
An earlier release may have stored a swap, so a rollback compares the two jars too.

## What no longer runs

Three pieces of code kept old programs running: one let [a static cache](../bugs/deployed-caches-no-longer-loaded.md) load, one guessed a first value that no check had seen, and one
[ran a turn again](../bugs/move-parks-a-first-release-set.md) after searching a program's history for unsorted types. Such turns are now parked, and lose nothing.

**Tests.** `ParameterOrderTest`, `ConstructorWorkTest`, `FirstValuesTest`, `TimelessCodeTest`, `RegistryTest`, `UpgradeTest.resultsAndResolvers*`.

## The finer rules

The [manual](../../docs/develop/upgrades.md) has the common changes. The refusals explain these.

| Change | Result |
|---|---|
| Change a table's key, or give its record a migration | Refused. Add a table, and move the rows in steps. |
| Change the constructor or conversion that makes a key | Refused, unless removals are allowed, or it only checks a key that has no array. Allow them only if it makes the same keys as before. |
| Change a field or component that an upgrade added | Old objects and rows may still lack it. Refused if it would then be null, if it loses its initializer, or if only the constructor could set it. So is removing a component from beside one that is not `Optional`. |
| Give such a field another first value, or make such a component `Optional` | Refused, unless removals are allowed. What has not been saved since the addition then gets the new value, or an empty one. |

You can rename a parameter. If you rename two of one type, or the jar has no parameter names, the method's code must be unchanged, or you must vouch for it: `--vouch parameters:app.Ledger.settle`.

A migration that begins by assigning a field must take it if any object can have it already, or that value would be lost: `since = old.since().orElse(now());`.

A component that a record's migration takes must be `Optional` if it would be null in what was saved. A record that takes the place of one in a later form
needs a migration from each of that one's forms. If instead the record that its migration takes gains one, you must vouch for it once.

A library counts because it could hide a clock, and so does a JDK class that only trusted programs may use. Joda-Money, Guava's immutable collections and Kotlin's collections have none, so they do not count.

To leave empty a new field that only the constructor sets or fills, add a migration and use `--vouch empty:FIELD`.

A rollback is refused if that version cannot run, or if an earlier release stored it with its parameters in another order.

An object that was adopted from the class path stays parked, until an upgrade decides, in these cases:

| The object | The upgrade |
|---|---|
| Lacks a field of the adopting version | Marks the field `@SavedAs` with its old name, or has a migration that begins by assigning it. If other objects have the field, take it as an `Optional`. |
| Has an empty table beside a field or rows that its class does not know | Marks the table `@SavedAs` with its old name, or with its own if it is no renaming. Or a migration takes the field. |
| Has a record whose migration takes another record in the same form | Gives that record a migration from that form too. |
