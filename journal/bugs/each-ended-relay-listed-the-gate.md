# A packet that ended many relays listed the gate for each

**How it showed.** One step of a kernel read 3,376 rows.

Found by: `sim --abandon`, seed 7400279.

**Cause.** Whenever one of its own relayed frames was confirmed, a kernel looked for entries to retire. That made its list of stuck frames again.

**Fix.** It looks once, when the step ends.

**Test.** `RandomRunsTest.aPacketThatEndsManyRelays*`.
