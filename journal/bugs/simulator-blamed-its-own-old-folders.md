# The simulator took its own old folders for a lost commit

**How it showed.** Seed 31010187 of `vatline sim` failed with "a commit is lost".

Found by: random runs.

**Cause.** The fault was in the check. Some runs start every node but the map's on old folders, demand that no kernel serves, and put the latest folders back. Here all three of kernel 3's replicas went back.
They elected a leader, which rightly served nothing. But the check of leaders compared its log with commits that only the folders which were set aside had.

**Fix.** Leaders on those folders are checked only against each other. Once the latest folders are back, each must again have every earlier commit.

**Test.** `OldFoldersTest`.
