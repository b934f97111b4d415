# Producers that also wait for another promise are cut

Found by: a model that read the code.

**How it shows.** 200 steps each wait with `after(room(sink), approval)`. All are given room while nothing is under way. When the approval comes they all send, and the connection is cut.

**Cause.** Room is true only at the moment when it is given.

**It is not fixed.**

| Option | Verdict |
|---|---|
| Reserve room when it is given | The batch's size is unknown, and a step whose approval never comes would keep it for ever. |
| Give no room until the step lacks nothing else | It deadlocks if the other promise depends on the same room. |
| Have a step that becomes ready wait again if its room is gone | Built in a54326e6, and undone. An independent test showed that a call through the approval then ran before that step, and that an object's steps changed places. A cut is at least loud. |

**Test.** `RoomTest.producersThatAlsoWait*` is expected to fail.
