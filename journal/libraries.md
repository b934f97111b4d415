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
| Judge it as the program's is judged | Every library has caches and lazy fields. |
| A loader for each vat | Each vat would load and compile Jackson again. Not built. |
| Drop the loaders after each turn that fails | Built, and taken out. It passes `LibrariesTest.aFailedTurn*`, but a refused call that uses Jackson took 171 and 229 ms in place of 0.3 and 1.2 (medians of 31, two runs, at a load average of 100 on 32 cores). So any caller could stall a kernel. A turn that succeeds still leaves state for other vats, and loses it at a failover. |
| Undo a library's writes | Most are inside the JDK's collections, which are not rewritten. Not built. |
| **Call it a cache, and drop it when it may be damaged** | Chosen. An abort can strike half way through an update or an initializer, so one that has a library on its stack replaces both loaders. |

No cheaper rule is right. A memoized serializer and a memoized list of payment ids are the same writes to the same JDK classes, so whatever is done to one is done to the other. A turn is
independent of unsaved state only if it never sees what another wrote there, and then every turn pays those 200 ms to fill the caches again. Refusing a turn that writes refuses Jackson's first call.
Saving the writes would mean saving classes, method handles and lambdas, which no other node could read.

That trusts a program's author not to keep real state in a static library object, and no check can tell state from a cache. Two catch the usual mistakes. One calls
`clear()`, `invalidateAll()` and `reset()` on each such object, and refuses the program if any works: a static Guava `Cache` of payment ids forgets them at a failover.
The other follows each read of the field through its method, and refuses a call such as `set` or `increment` whose result is not an object that is used.
Refusing each method that writes a field would also have refused lazy fields, such as an `ImmutableMap`'s `entrySet`. A turn's scope now refuses all use after it ends, so a table or
a reference that is left in a cache gives another vat nothing. State that is hidden behind another object or method, or set through a library's static method, still gets through.

## Conversions

A value is written from its class alone, with no declared type, so the conversion must be found from the class. An annotation on a field or an
interface would have to register itself somewhere, and the outcome would depend on what had been loaded first. `ServiceLoader` on the class's
own loader gives the same answer in a client, a test and each version of a program. It costs the user one more file.

## Logs

Saving lines with the turn would make them exact, and would put every line through three disks. A failed turn, which matters most, saves nothing.
So they stay in each node's memory and its own log. The limit is applied before a line is formatted, so a flood of failures prints few stacks.
A `Failure` still carries only its first line: it is saved, and it crosses to other programs and to browsers.
