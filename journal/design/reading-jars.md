# Reading jars

**The problem.** Jars were read with `ZipInputStream`, from their first byte. The JVM reads the directory at their end. So sound jars were called damaged, as when a tool writes an uncompressed entry to a pipe, or were taken for empty, as when a launch script comes first. An entry that the directory had replaced could be the one that ran.

| Option | Verdict |
|---|---|
| Read every stored jar by its directory | Rejected. A deployed jar could change its meaning, and nodes of two releases would disagree about it. |
| The JDK's `ZipFile`, on a temporary file | Rejected. Every deployment would need a writable temporary folder, for each library too. |
| Commons Compress | Rejected. It brings three more libraries into every application's tests, through the test kit. |
| **Read the directory at deployment, and pack the jar again if the two readings would differ** | Chosen. Stored jars keep one reader, so nothing waits for a cluster version. |

`ZipDirectory` compares the headers without unpacking any class, so an ordinary jar costs little and keeps its digest. A jar with no directory is now refused, where it used to be accepted with the entries that came before the cut.

**Checked** against `ZipFile` on 1,150 jars from Maven's repository, Info-ZIP and Python. Six were over the limits, six odd ones were packed again, and the rest kept their bytes. All had the same files as the JVM finds. `RepackingTest` has seven kinds of odd jar.

**Second reading,** independent and by a model. Of 60,000 small zips with one or two bytes changed, none threw, and none that the JVM reads with sound checksums gave other files. The checks and the loader share one reader of the stored bytes.
A jar that was made to hide entries inside another's compressed data still differs from its directory. Those entries are checked like any others.
