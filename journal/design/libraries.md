# Libraries: judged as they run

**Problem.** A settlement application was built from the manual, and none of six everyday libraries could be deployed. Each class that a
program mentioned had to pass the allow-list, and a library mentions files, threads and reflection in code that the program never calls.
Deploying needs the right to administer, so the check has only mistakes to contain.

| Option | Verdict |
|---|---|
| Check only the methods that can be reached | Jackson reaches reflection at once and `File` through its own dispatch, so it would still be refused. Not built. |
| Trust libraries, as class-path code is trusted | One call to a helper would open a file or reflect its way to the kernel. Not built. |
| Run all code under the libraries' rule | A mistake in the program's own code would be found in production, and not at deployment. Not built. |
| **Check the program, and rewrite a library's forbidden calls to throw** | Chosen. |

The exception is a `SecurityException` that can be caught. Libraries were written for the security manager, and probe for `Unsafe` or a
property before they fall back. An abort that cannot be caught would break those probes, and a call that was never made has done no harm.

Jars are nested and not merged, because that is what tells a library's class from the program's. Each kind has its own loader, so a stack frame
says which it is, and a failure can name the program's line.

**Reflection** is checked on its target: the program's members, or those that could be called directly. The call stays in the library, with a
guard before it, since the JDK checks access against the caller.

**Classes are metered when they are first needed.** Most of a library never is. The turn that loads one is excused the measured time and
memory, and 2 ms more for verifying and first running it. That 2 ms is a guess. The other vats on the thread wait meanwhile.

One run of each on three real nodes, on 32 cores with a load average of 70 to 100, so these are upper bounds. The jar was the payments example's, 5.8 MB.

| Event | Time |
|---|---|
| `deploy`, `vats create` and `upgrade`, command line included | 7.2, 6.5 and 5.4 s |
| The first signed JSON order, and the first in XML | 521 and 73 ms |
| The median of 3,000 orders in turn | 6 to 9 ms |
| The slowest order during an upgrade | 211 ms |
| The slowest when the leader was killed, election and loading included | 2.1 s |

## Static state

| Option | Verdict |
|---|---|
| **Judge it as the program's is judged, and list the caches of common libraries** | Chosen in the end. It was first rejected, because every large library has caches and lazy fields. |
| A loader for each vat | Each vat would load and compile Jackson again. Not built. |
| Drop the loaders after each turn that fails | Built, and taken out. It undoes a failed turn, but a refused call that uses Jackson took 171 and 229 ms in place of 0.3 and 1.2 (medians of 31, two runs, at a load average of 100 on 32 cores). So any caller could stall a kernel. A turn that succeeds still leaves state for other vats, and loses it at a failover. |
| Undo a library's writes | Most are inside the JDK's collections, which are not rewritten. Not built. |
| Call it a cache, and drop it when it may be damaged | Chosen at first, and still done for the caches that are listed or vouched for. By itself it let a failed turn's writes reach other vats. An abort can strike half way through an update or an initializer, so one that has a library on its stack replaces both loaders. |

No cheaper rule is right. A memoized serializer and a memoized list of payment ids are the same writes to the same JDK classes, so whatever is done to one is done to the other. A turn is
independent of unsaved state only if it never sees what another wrote there, and then every turn pays those 200 ms to fill the caches again. Refusing a turn that writes refuses Jackson's first call.
Saving the writes would mean saving classes, method handles and lambdas, which no other node could read.

So the default is now to refuse. The check runs at `deploy` and `upgrade` only, since it initializes every class that can be reached. A program that is already deployed goes on, and `node --check` lists it. So does the log of a node that starts on an old folder, since an operator can skip that command.
Two cheaper checks run whenever a jar is loaded. One calls `clear()`, `invalidateAll()` and `reset()` on each library object in a static field, and refuses the program if any works.
The other refuses a call on it such as `set` or `increment`, unless the result is an object that is used.

### How the lists were made

The check was run over every class of each library, with nothing listed. What it found was then judged by the fields' names and types, with each library's public static methods whose names begin with `set`, `register`, `override` and the like.
These verdicts are model-labelled, and the libraries' sources were not read. Times are of one run, four at once on four cores, in a new JVM.

| Library | Classes | Findings | Seconds | What a turn could change |
|---|---|---|---|---|
| Guava 33.8 | 1,974 | 224 | 17 | |
| Gson 2.13 | 203 | 7 | 3 | |
| Jackson 2.22, with its time and JDK 8 modules | 1,194 | 250, half of them its own calls of setters | 22 | A mapper's setters, `overrideDefault*`, `StdDateFormat.instance` |
| Jackson 3.3 | 1,218 | 142 | 20 | The last two |
| Joda-Money 2.0 | 28 | 4 | 2 | `registerCurrency`, `registerCountry` |
| Kotlin 2.3 | 977 | 34 | 8 | |
| Commons Lang 3.20 | 421 | 79 | 7 | `setDefaultStyle`, `CharSet.COMMON`. `CalendarUtils.INSTANCE` keeps the time of its first use. |
| Commons Math 3.6 | 1,301 | 69 | 14 | The genetic algorithm's generator, `BigReal`'s setters |
| Commons Codec, Collections, CSV, IO, Text and Validator | About 1,460 | About 130 | 2 to 8 each | `Soundex.setMaxLength`, `updateTLDOverride`, `setValidator` |

The rest were lookup tables, lazy hash codes, buffers and caches. `ReviewedLibraries` lists the setters, and `reviewed-fields.txt` the fields.

That missed objects that a library hands out, such as the map from `ToStringStyle.getRegistry()`. A second pass read every public static field and called every public static method without parameters twice.
It listed each shared array, collection that took an item, and object with a setter. Those that can really change, and are not Kotlin's internals, are now refused like setters.
So is reflection on fields and methods outside the listed libraries. Guarding it in the turn was rejected, since a static method that reflection calls can change anything.

iban4j is not listed: it is proved constant, once the check knows that `Arrays.asList` is a view. Code that only static initializers call may fill a table.
A first version took a field for changed when a subclass had a constant of the same name.

### Later releases of listed libraries

At first whole packages were trusted, and a search for counters and setters looked for what a later release had added. It missed state in an array, a collection or another object.

| Option | Verdict |
|---|---|
| Trust packages, and search for some shapes of state | Deleted. Each shape that it lacked was a hole. |
| List only the 800 or so fields that the check objects to | Rejected. Proving the others constant would initialize all of a library at each deployment, which takes up to 22 s. |
| **List every static field of the reviewed releases, and judge any other as an unlisted library's** | Chosen. A reviewed release has no other field, so nothing of it is initialized. A final field of an immutable type needs no entry. |

The list began with the releases in the table above. Then 49 other releases and modules were judged against it: Guava from 25.1, Jackson from 2.17, Gson from 2.10, Kotlin from 1.8, and six to eight each of Commons Codec, IO and Lang.
We had guessed that another Guava would get some 200 findings. It got at most 18, and all of them together had 50 different ones. By their names those were loggers, tables, caches and sources of random numbers, so their fields were listed too. These verdicts are model-labelled as well.
A jar with unlisted fields took up to 10 s to judge, with every class of its library in reach and four running at once on eight cores. Others took under 1 s.

**Second reading,** independent and by a model. The changed tests are as strict. A case is left, so the known issue stays in a narrower form: the list misses state that a later release adds to an enum, or to the object in a reviewed field.
Listing enums' own fields would take 19 entries, and was tried. It is not enough, since `ReviewedLibraries.isConstant` trusts those enums too, and changing that could stop a deployed program that holds one.

**Changed tests.** `LibraryStateTest.soIsStateThatItKeepsInside*` (since renamed or removed) passes, as a case of `aNewFieldOfAListedLibraryThatHoldsState*`, which also has the cases of `soIsItsCounterOrSetter*`.

### Kotlin

Its compiler reads the table of a `when` with `swap`, reads a companion's field through an accessor, and reads a map through its library's static functions. The check of static fields took all three for leaks.
Following calls into the library was rejected, since `getValue` calls an interface there. Its functions that only read are listed, as the JDK's are.

## Conversions

A value is written from its class alone, with no declared type, so the conversion must be found from the class. An annotation on a field or an
interface would have to register itself somewhere, and the outcome would depend on what had been loaded first. `ServiceLoader` on the class's
own loader gives the same answer in a client, a test and each version of a program. It costs the user one more file.

## Logs

Saving lines with the turn would make them exact, and would put every line through three disks. A failed turn, which matters most, saves nothing.
So they stay in each node's memory and its own log. The limit is applied before a line is formatted, so a flood of failures prints few stacks.
A `Failure` still carries only its first line: it is saved, and it crosses to other programs and to browsers.

## Programs of earlier releases

At first they went on running unchecked, so that no upgrade would stop a working program. A saved folder then gave the id 1 twice, from a library's static counter. Waiting is better.

| Option | Verdict |
|---|---|
| A migration marks the programs that fail | Each kernel would load and initialize every jar before it serves. |
| Store the vouches, and judge at every load | The fewest states, but each new leader would initialize every class that a program can reach. |
| Record which jars have been judged, and judge any other as it is loaded | Chosen. Old data and old backups need no conversion, since a missing record means "not judged". A rollback to such a jar is judged too. |
