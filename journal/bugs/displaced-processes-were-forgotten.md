# A displaced process could be heard again, and a dead one could displace a live one

**How it showed.** After 32 more processes of one name, a node forgot the first, which could then take the name back. And if a node's clock had stepped back across its restart, a late packet of its dead process,
read just after the live one's hello, made the live one exit.

Found by: a model that read the code.

**Cause.** The set of displaced processes was capped. And a process with a higher number took the name at once if the holder had no open connection, as is so between a hello and its admission, or behind a diversion.

**Fix.** A node keeps every displaced number (`DisplacedProcesses`). It still tells others only the latest 32, and one that shows up again becomes the latest, so it is told and exits.
A holder that has been heard in the last 0.9 s, and has had no connection since, is challenged like one that is connected. Folding old numbers into a floor was not taken: one process with a clock far ahead would then shut out all its successors.

**Cost.** Eight bytes for each restart of a peer, until this node restarts. A node that was reached only by a diversion is let in up to 0.9 s later after a restart.
A packet that came later still needed [a second fix](dead-process-displaced-its-successor.md).

**Not a bug.** A node that knows no holder can send its first packets to the wrong twin. Nothing comes of them: the first thing read on that connection is the twin's introduction, so its answers count only if it is given the name.
An answer that was meant for the other twin is like one that reaches a restarted process late, which the gate allows for.

**Test.** `IncarnationsTest`. Its successors now come a second apart.
