# Calls waited for objects that no process would take up

**How it showed.** After a named client had closed, calls on its objects with no label waited for the next process, or for seven days.
And 4,096 calls for a label that the next process did not publish kept all its other objects from getting theirs.

**Cause.** The kernel did not know which objects had a label, or which labels the present process had published. It gave every open call to whoever came, within one window.

**Fix.** When an incarnation ends, each published object is marked unclaimed. Calls on those are passed over, and take no room in the window. With no incarnation, any other call fails.
A client now tells the kernel of each label that it publishes, also an inherited one. The kernel then goes back for that object's calls, in order, before it gives out new ones.

**Cost.** An inherited label's calls come one commit later. A session's row has three more numbers, and there are two new kinds of row. A session that an earlier release saved keeps all its calls until its next process comes.
The client's side of the protocol has changed.

**Tests.** `LabelsTest`. The kernel's test clients now publish what they inherit.

Found by: an independent review of cedfcb98, by models.
