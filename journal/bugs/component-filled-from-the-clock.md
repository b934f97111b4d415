# An old record had another value at each reading

Found by: an independent test of programs and upgrades, on real nodes.

**How it showed.** A record's constructor filled an added `Optional` from the clock. Each `get` of an old row then gave another time.

**Cause.** A record's constructor and migrations run whenever it is read. Only fields had a rule against clocks.

**Fix.** An upgrade is refused if either newly fills a component from a clock or by chance. So is one that changes the code which fills an added component.

**Cost.** If the check is wrong, it takes `--vouch record:COMPONENT`.

**Tests.** `AddedComponentsTest`.
