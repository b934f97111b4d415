# Web callers that did not read denied others their large answers

Found by: a model that read the code.

**How it showed.** Twelve sessions, each with 8 MiB unread, made every other answer of over 128 KiB fail with `Overloaded`.

**Cause.** The room went to whoever came first, until its connection was closed for silence.

**Fix.** A session that holds no large answer takes room from the oldest ones, whose connections are closed. Those must have waited five seconds, or be twice the new one's size. Closing the oldest whatever its age would let no answer finish in a steady overload.

**Cost.** When that room is full, a slow reader can lose its connection where the newcomer was refused before. With a key it can ask again.

**A second fix.** Callers that filled the room afresh every five seconds still denied others answers of over half their own size. So the room is also shared by holder:
an answer gives way at once if its holder is left with as much as the newcomer's would have. A holder's own answers still do not close each other.

**Still open.** About a dozen holders with one fresh answer each deny others as before. Nothing tells those from readers that have just begun.

**Test.** `UnsentAnswersTest.callersThatDoNotRead*`, `oneAsLargeAsTheirs*` and `oneHoldersFreshAnswers*`.
