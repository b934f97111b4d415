# Programs and threads shared a library's classes, which were kept too long

| Showed | Cause | Fix |
|---|---|---|
| Two programs from one jar saw each other's caches. Two kernels deadlocked in a library's initializers. | One loader for each jar | `ProgramCopies` has one for each program and thread. A jar with no library has only constants, and is still shared. |
| Each abort inside Jackson kept 5 MB | A thread-local value held the replaced loader | `LibraryLocals` clears libraries' variables when a thread takes new classes. |
| After an abort, valid input failed every time | The new loader's initializers ran on a turn's budget | They run first, each on its own. |
| A static cache with no maximum ended two leaders | Nothing bounded it | `CachePressure` drops all copies when half of the heap is in use after a collection. |
| `deploy --check` ended a node | An initializer's `OutOfMemoryError` escaped on the loader's thread | It is tried again after a collection, and then refused. |
| SLF4J kept every marker | The node's own factory | Programs get detached markers. |
| Jackson's `readerForUpdating` changed a constant for all vats | Reflection can set a final field | Setting a field of a program's object that its static fields reach is refused. |

**Costs.** A jar with libraries is initialized twice when it is loaded, and once more on each further thread that runs it, which holds up that thread's kernels once. Each copy takes metaspace, about 5 MB with Jackson.

**Still open.** Class-path programs share one loader, since a second copy could not load a native library or bind a port again. Their deadlock costs a node's process and the
parked turns. What a library keeps in a static field is still shared by a program's vats on one thread, and not undone.

**Test.** `LibrariesTest`, `ClassPathProgramTest` (since renamed or removed). The first program that showed the shared cache is now refused at deployment, for its plain `put`. With the result of that call kept in a variable, it deploys and shows the same.

Found by: an independent review of cedfcb98, by models.
