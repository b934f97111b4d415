# Work in a constructor's loop

**Problem.** An upgrade must say when a constructor starts work that old objects lack. For work in a loop or a branch, 0.5.0 sliced out the statements that seemed to steer it, and compared those. The slice missed a helper object's
`void` method, and a `static` block that filled the loop's list. Both upgrades were accepted, and old objects lacked their work. It also refused harmless changes, such as a new field in an object that the loop made.

**Decision.** Work that starts once on every path is still counted. For any other, `StartingCode` takes a fingerprint of all the code that the constructor can reach, and any change needs a vouch.

| Option | Verdict |
|---|---|
| A better slice | Every rule so far had a counterexample. |
| Ask at every change to a constructor that starts work | It refused a changed delay, and a new timer beside its correct migration. |
| **Ask when code changes that a loop or a branch can reach** | Chosen. 3 of the 42 tests that there were now need a vouch. |

- The first value of a field that none of that code reads is left out, if its statement runs none of the program's code. Otherwise adding `long limit = 100` or a table would need a vouch.
- Libraries and resources count only if that code calls a library or asks for a resource, and a build's manifest never does. Otherwise nearly every build would need a vouch.
- The fingerprint has the program's own names, unlike the others. Without them, a loop over one field looks like a loop over another.
- The vouch ends with the fingerprint, so it cannot stay in a deployment script and answer the next change too.

**What it costs.** A migration that repeats a constructor's new loop no longer pays for it, since the two reach different code. That upgrade needs a vouch too.

## Changed tests

| Test | Change, and why it is as strict |
|---|---|
| `ConstructorWorkTest` | Three cases that were accepted or expected to be now assert the refusal. New cases cover static blocks, swapped fields, resources and the vouch's fingerprint. |
| `MutatedProgramsTest` | A faithful upgrade may need this one vouch. It is given, so the comparison of old objects with a fresh one still runs. |

## Second reading

An independent reading, by a model. The changed tests are as strict. `MutatedProgramsTest` gives the vouch only to faithful upgrades, so a mutant must still be refused.
The row about a needless vouch for another statement in a branch ended by the rule. Agreed: the manual states it, and the refusal names its remedy.

Five upgrades were accepted though their loops ran more often, since no instruction named the code that changed. The likeliest was a new constant under `EnumSet.allOf(Currency.class)`. The fingerprint now also has an enum whose class is
named, the `equals`, `hashCode` and `toString` of each object that is made, and the types that handlers catch.
A new `static final` object in a class whose other constant a loop reads needs a vouch, since one static block makes both.

A third reading, also by a model, found seven more. Five have ended. An object that `K::new` makes now counts like one that `new` makes. The three methods of the JDK that can list an enum
whose class is not named, as `EnumSet.complementOf(EnumSet.of(home))` does, now reach all of the program's enums. Two were left for a while: an argument's own `equals` or `compareTo`, and a class's supertypes. Counting every class
that an argument can hold would end the first. But any constructor with a branch would then need a vouch for each new constant or component in its arguments.

## The objects at hand

**Problem.** The two cases that were left are one kind: a class steers the code in a way that no instruction names. Looking for that kind found more. An enum's field gets its value in a static block that nothing reached. Constants
could change places. A method reference, and a call through a plain interface to a durable object, were followed only to the type that they name. A library can call any method by reflection.

| Option | Verdict |
|---|---|
| Count every class of the program | Any changed `toString` would need a vouch. |
| Put all of each argument's class into the fingerprint | Each new component or currency would need a vouch, which is the most ordinary upgrade. |
| The same, but only if the code calls a JDK method that can look inside an object | It needs a list of harmless methods, and `HashMap.put` would not be on it. |
| **Count hand-written code, and compare shapes between the two versions** | Chosen. |

`HeldTypes` follows the generic types of the parameters, and of the durable fields that are read, through components and subtypes. `ObjectsAtHand` adds the classes that the code makes. For those classes:

- Each method that overrides one of the JDK's or a library's is reached, and so is each that has the name of a call through any of its types. The methods that the compiler writes for a record are not, since they follow from its components.
- Components, constants with their ordinals, and supertypes are lines of a list. The new version's list must have the old one's lines, in order. A digest could not tell an addition from a removal. An addition is harmless because it only lets callers
  pass values that they could not pass before, and arguments were never compared. A constant that is put in the middle moves the later ordinals, so it needs a vouch.
- If the code hands an object to a library class that leads to reflection, the whole of each class counts.
- The JDK's ways to list an enum without naming it now reach the enums at hand, where they reached all.

**Changed tests.** `aChangedOrderOfArgumentsNeedsAVouch` and `aChangedSupertypeNeedsAVouch` are no longer expected to fail. New cases cover 17 changes that need a vouch and 10 that do not.
