# A trace was drawn as finished while one of its calls waited

Found by: a model that read the code.

**How it showed.** A traced turn sent a one-way call, which rested behind a parked turn in another kernel. The console drew the trace with a total.

**Cause.** It looked only at the promises and steps that spans name, and a one-way call has none.

**Fix.** A resting call's fact has its trace, and a trace that seems finished is searched for in all queues. Nodes of 0.4.0 report no trace. The list of traces [reads only the start of the queues](../design/tools-that-tell-the-truth.md#knowing-that-a-trace-waits), and calls no trace finished if there are more.

**Tests.** `MisleadingReportsTest.aTraceIsUnfinished*`, `theListShowsATraceAsUnfinishedWhileItsOneWayCallRests` and `theListCalls*`.
