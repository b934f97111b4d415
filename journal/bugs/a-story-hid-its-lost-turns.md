# After `abandon`, a story lacked turns and did not say so

Found by: the list of known issues, where it had no test.

**How it showed.** A story had 600 turns when its key's kernel was abandoned, and got one more afterwards. It then showed that one turn, just
as a whole story would. A story with no later turn read "Nothing is recorded under this key."

**Cause.** A story is filed only at its key's shard. The heir of an abandoned kernel starts that shard empty, and answered as if it had
always had it.

| Option | Verdict |
|---|---|
| Say so if a story has no turn of depth zero | A later mark of the same key has depth zero too, and an empty story shows nothing. |
| File each story in two kernels | It doubles the stories' room, and both can be abandoned. |
| The heir says that the shard is inherited | Chosen. The map already knows, so nothing is saved. |

**Fix.** Each page has `mayLackTurns`, which `vatline history` and the console put into words. A reader of 0.6.0 skips the new component,
and a page from a node of 0.6.0 reads as false.

**Other shards.** A story in another shard lacks the turns that the lost vats had not yet filed, and at first had no note. No survivor can tell which stories those
are. In one history a client in the lost region made a recorded call just after the region was cut off, and in another it made none. Every surviving row is the
same in both. So once any kernel has been abandoned, every story has the note.

**Cost.** The note stays for good, since the map does not say when a kernel was abandoned. With that time, it could end with the retention.

**Tests.** `StoryOutOfReachTest.aStoryThat*`, and `HistoryCommandTest` for the words. The first no longer demands that another shard's story has no note.
