# An older process took a named session from a newer one

**How it showed.** A process was cut off while it connected. Its replacement started five seconds later and got the session. When the cut healed, the first took it over, and the replacement was ended.

Found by: a model that read the code. The simulator then showed it.

**Cause.** The kernel took the process that attached last for the newest.

**Fix.** Each attach says how long ago its process began to connect, by that process's steady clock. The session saves that moment, and turns away a process that began over a second before it.
Keeping it only in the leader's memory was tried first, and let the older process win by reaching a new leader first.
An attach that the network delivered seconds late still made its process seem that much newer, as a model that read the code found. The node now says when it welcomed the client, which was before the attach was sent.
If over a second lies between the two, and the holder may be the newer within that doubt, the client is told to connect again.

**Cost.** The clients' protocol changes, and a session's row gains a number. While a kernel's time runs at half speed, a process that waited longer to connect than the time between the two starts can be taken for the older. Its `connect` fails, and the next succeeds.
So it is if a round trip takes a second more than that time, twice running.

**Later.** One late attach had the same effect, even from a process that had died: it was saved as that much newer, and shut out its replacement. Now a first attach that is late is never taken, and its process must say it again.

**Test.** `TakeOverTest`.
