# The console showed what it did not know as fact

**How it showed.** A trace that lacked spans was shown as whole, with a total that was too short. A console on a node that was cut off reported a total outage.
Old figures and old searches looked live, and a slow explanation replaced a later one.

**Cause.** The timeline took the silent nodes from a cached status, and excused any node that had one span. The page waited for the list of traces before its next refresh.

**Fix.** Each node answers with the time since which it has every span, and a trace is whole only if all nodes' times are before its start. The list says "at least" too.
A node that reaches at most half of the cluster says so, in `status` as well. An overdue refresh dims the page, searches show their time, and only the last question is answered.

**Cost.** The answer with spans has one more list. A node that skips any span makes all earlier traces read "at least".

**Tests.** `TracingTest.aTraceIsWholeOnlyIfEveryNodeStillHasAllThatItRecordedSince`, and `aNodeThatIsCutOffDoesNotReportAnOutage`. What only the page does is checked by the browser tests that were there.

Found by: an independent review of cedfcb98, by models.
