# `why` said that a client had a call which it had never been given

**How it showed.** A named client restarted and did not publish a label again. `why` said that a call on it "has been given to" the client, which sent the operator to look for a slow handler.

Found by: a model that read the code.

**Cause.** It compared the call's number with the last one that the session had reached. Calls on an unpublished label are passed over, so that number goes past them.

**Fix.** The kernel marks such a call, and `why` says that it waits for the label.

**Cost.** None.

**Test.** `WhyTest.aClientThatHasNotPublishedItsLabelAgain`.
