# Folders that went back by moments gave out the same ids

**How it showed.** All of a kernel's folders went back before the map had heard of a commit, and `uniqueId()` repeated.

Found by: a review of the project's known faults.

**Cause.** Only an override or a restore skipped ids.

**Fix.** A leader also skips them if its rows last changed in a term before it restarted, or before most replicas did. It skips a 65,536th of those left, about 10⁹, and more [by the age of its rows](../design/skipping-lost-numbers.md), so that a second start from one copy passes the first.
A share was chosen over a fixed number, which a node that kept crashing would exhaust. Lost commits that used more than the skip, such as 4,000 full leases of names to clients, can still overlap it. A `long` has [no room](two-restores-repeat-ids.md) for certainty, nor for two restores.

The first version committed the skip at once. An idle kernel on an old folder then had a commit that its real folder lacked, and refused that. It is now saved with the next change.

**Tests.** `LostCommitsTest.noIdComesAgain*`.
