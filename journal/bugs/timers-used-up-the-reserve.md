# Timers used up the reserve for failed calls

Found by: an independent test of [that reserve](a-failed-call-stopped-a-full-vat.md) on a real cluster (by a model).

**How it showed.** A vat had 6,000 timers of 1 kB, and then got a quota of 1 MiB. Its first one-way call that threw was parked, so reads hung, and a `Refusal` came as `OverQuota`. There was no failure to dismiss.

**Cause.** All that a vat had outside its tables was taken for kept calls. No stored counter tells those from timers.

**Fix.** Once that bound passes the reserve, the kernel weighs the kept calls themselves. [Quotas](../design/quotas.md#what-a-full-vat-does) has the method.

**Tests.** `FullVatTest.timersDoNotUseUp*`, `besideTimers*` and `aRestartGivesNoNewReserve`. `aRestartBesideManyTimersGivesNoNewReserve` is expected to fail. So are `*StopAtTheQuota` for failed calls, since the reserve is larger than a small quota.
