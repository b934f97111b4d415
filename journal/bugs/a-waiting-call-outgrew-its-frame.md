# A small saved call was refused because its promise settled while it waited

Found by: an independent check of clients' requests against the promises, on real nodes.

**How it showed.** A call with a stream's promise waited in an unresolved promise while the stream grew by 40 MB. When it was to go on to another kernel it failed with `TooLarge`, and the next call on that reference ran.

**Cause.** The call's tickets took in every answer, and all were put into its next frame.

**Fix.** Each ticket has a share of 16 MiB. A larger answer is [left at its home](../design/streams.md), and asked for again when the call moves or is delivered.

**Test.** `StreamsTest.aWaitingCallDoesNotOutgrowItsFrame`, and `RandomRunsTest.everyPromiseHoldsAtTheNewestVersion` with small caps.
