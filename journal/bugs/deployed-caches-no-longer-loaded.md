# A deployed program with a static cache would have stopped at the nodes' upgrade

**Showed.** A jar with a static Guava `Cache`, or a library's object that it changes, was refused when it was loaded. The last release's manual allowed both, so every vat of such a program would have been parked.

**Cause.** The check that was added for deployment ran at every load.

**Fix.** A load notes those findings, and only a deployment or an upgrade is refused for them.

**Costs.** The static fields of a jar with libraries are checked twice.

**Since then** the exemption has been [removed](../design/upgrades-that-prove.md#what-no-longer-runs). `LibrariesTest.aStaticCacheThatAnEarlierReleaseDeployed*` shows that such vats wait.

Found by: a model that tried to break earlier fixes.
