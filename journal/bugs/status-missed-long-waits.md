# `status` said healthy while calls waited for minutes

**How it showed.** A thousand light payers offered one kernel twice what it could run. A small call waited 35 s behind 153,000 frames, and eight runs of `status` meanwhile exited with 0.
On 30 machines it said the same with five million frames waiting. A subscriber whose receiver answered 422 got only a note, and so did a gap in the archive. No alert read a link's backlog or a topic's lag.

**Cause.** A link counted as stalled by the time since any acknowledgment, so one that trickled never was. Grants keep such a backlog out of inboxes, which were the only other thing that was looked at.

| Option | Verdict |
|---|---|
| A threshold on unacknowledged frames | No number fits both a quick kernel and a slow one. |
| A time in each stored bundle | It would outlast a change of leader, but changes a row, and so must wait for a cluster version. |
| Times in memory, for stretches of frames | Chosen. A stretch lasts 100 ms, or a 64th of the oldest frame's age, so a link that is down for a week keeps under a thousand. |

**Fix.** Each kernel reports the link whose oldest frame has waited longest without passing the receiver's gate. So one figure covers the link and the gate.
From five seconds on, `status` names the receivers, and exits with 3. It does not if a kernel has no leader or a link is stalled, since those explain the wait.
At first `status --wait` waited for that to end. An independent test found that one program's overload then stopped a rolling restart for as long as it lasted, so `--wait` no longer counts it.
The metric `vatline_link_wait_seconds` has the figure, and `VatlineCallsWaitOnLinks` fires when it stays over a second for two minutes.

A subscriber that is a minute behind, or a gap in the archive, now needs an operator as a parked turn does: `status` exits with 3, but not with `--wait`. `VatlineSubscriberBehind` is the new alert. A topic that never had a subscriber is still only a note.

**Cost.** A seal compares two numbers for each link that it touches, and adds a map entry at most ten times a second. The report has an optional part more, which release 0.6.0 skips. A new leader counts ages from its own start.

**Tests.** `LongWaitsTest`, `AgesTest`, `TopicsTest`, `ArchiverTest` and `alerts.test.yml`.

Found by: independent tests, by models.
