# Results, streams and failed calls took a vat past its quota

Found by: independent tests of programs and of the kernel, on real nodes.

**How it showed.** A vat with a quota of 1 MiB saved 143 MiB, and no call was refused.

**Cause.** The check kept an allowance of its own, which knew only fields, rows and steps. The counters knew the rest, but were not read.

**Fix.** The allowance is gone. Giving a promise a value with a further promise counts as growth if the vat still mentions it afterwards, apart from the steps that wait for it. Failed calls were [put right later](a-failed-call-stopped-a-full-vat.md). An independent test undid two first rules: counting any large value parked reads that take two steps, and keeping no call that has a caller lost those whose caller never looked. A result that is already on its way cannot be refused without losing it, which is a [known issue](../../docs/known-issues.md).

**Cost.** A lookup in memory for each turn that writes.

**Test.** `FullVatTest.kept*`, `aFullVatCanAnswer*`.
