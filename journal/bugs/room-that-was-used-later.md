# Producers that also waited for another promise were cut

Found by: a model that read the code.

**How it showed.** 200 steps each waited with `after(room(sink), approval)`. All were given room while nothing was under way. When the approval came they all sent, and the connection was cut.

**Cause.** Room is true only at the moment when it is given.

**Fix.** A step that waits for all its promises, room among them, has that room checked as it becomes ready. If it is gone, or others wait for it, the kernel puts a new promise of room in the old one's place among those that the step awaits. To the program that looks like room that came later. A race and a timeout never wait again. It needs cluster version 5, since entries and steps carry a mark.

| Option | Verdict |
|---|---|
| Reserve room when it is given | The batch's size is unknown, and a step whose approval never comes would keep it for ever. |
| Give no room until the step lacks nothing else | It deadlocks if the other promise depends on the same room. |
| **Check again** | Chosen. |

**Test.** `RoomTest.producersThatAlsoWait*` and `thoseWhoMustWaitForRoomAgain*`.
