# A story changed which failures were listed

An independent test found that recording a payment changed `vatline failures`. The cause was the
[witness](stories-were-out-of-order.md#the-fix-a-witness), which no release had yet. Outside a reply it was an ordinary watcher, and it got an ordinary answer.

| How it showed | Cause |
|---|---|
| A result held the promise of a booking, which failed. Of 20 such failures, 1 was listed, and none while the hub was paused. | The witness got counted copies of the result's references. That held the promise, and counted as a look. |
| After the hub's kernel was abandoned, 20 refusals were listed as 40. | A lost answer to a witness looked like one to a caller. |
| Found by reading: a failure was not listed if all holders had dropped a result that was no tail call's. | The witness that watched its place kept the place wanted. |

| Option | Trouble |
|---|---|
| Withdraw the witness | Stories end at "went on" again. |
| Mark the answer, and test the mark wherever answers are lost, kept or relayed | Each such place needs a rule, and a kept answer loses its marks. |
| Mark the watcher, and answer it with the story's note | Chosen. The note is plain data, so nothing after its sender needs a rule. |

**The fix.** A witness is a watcher that stands for zero results, so other watchers are written as before. Its answer is the encoded note, which has only
names and at most 16 KiB of the result. A place that only witnesses watch is unwanted, and hands them to its call's reply. A survey does not take a witness for a caller.

**Left.** The steps that wait for witnesses count toward their vat's quota. With 1 MiB, a hub's own writes failed while 25,000 recorded payments
waited for a paused payee, and not while 10,000 did. A repair can still answer a witness with a plain failure.

**Tests.** `RecordedFailuresTest` runs each of the three cases with and without a story. Without the fix, the three with a story fail.
