# A disk with no room kept the replicas that had left it

Found by: a trial on real disks.

**How it showed.** The files stayed until an operator freed some room.

**Cause.** A node deletes a replica only once it has saved the map that moved it, and saving needed a new file.

**Fix.** The map's file is padded to at least twice its size, which the last release ignores, and has a spare of that size. On a full disk the spare is overwritten, and then the file. A file of reserved room would not do, since another program could take what it freed.

**Test.** `FillingDiskTest.aDiskWithNoRoom*` and `aPowerCutWhileAFullDisk*`.
