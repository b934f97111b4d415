# Every three seconds, vats that used the time waited a round trip

Found by: the timed random runs, once they no longer treated a confirmation of the time as free.

**How it showed.** All of 30 runs with programs of five seconds had a call or a timer that was up to 80 ms late, about three seconds after the client's last call.

**Cause.** A confirmation lasts three seconds, and a node asked for the next only when a turn needed it.

**Fix.** A turn that reads the time in a confirmation's last second has it renewed, and goes on. A confirmation lasts no longer than before.

**Cost.** A node that uses the time steadily asks every two seconds, not every three.

**Test.** `RandomRunsTest.noCallBetweenVatsWaitsForTheTimeToBeConfirmed`. It first failed for one seed in fifty, where a trace showed a later packet of the client just before the wait. The manual allows that wait, and now the test does.
