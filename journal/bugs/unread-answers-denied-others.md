# Web callers that did not read denied others their large answers

Found by: a model that read the code.

**How it showed.** Twelve sessions, each with 8 MiB unread, made every other answer of over 128 KiB fail with `Overloaded`.

**Cause.** The room went to whoever came first, until its connection was closed for silence.

**Fix.** A session that holds no large answer takes room from the oldest ones, whose connections are closed. Those must have waited five seconds, or be twice the new one's size. Closing the oldest whatever its age would let no answer finish in a steady overload.

**Cost.** When that room is full, a slow reader can lose its connection where the newcomer was refused before. With a key it can ask again.

**Still open.** Callers that fill the room afresh every five seconds still deny others answers of over half their own size.

**Test.** `UnsentAnswersTest.callersThatDoNotRead*`, `oneAsLargeAsTheirs*`.
