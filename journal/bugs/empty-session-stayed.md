# A closed client's empty session stayed for ten minutes

**How it showed.** A kernel started a session, and was cut off before its client heard of that. The client chose another kernel and closed. Nobody could tell the first, which kept the session for its whole lifetime.

**Fix.** A session without a name lasts only 30 seconds after its connection if its client has neither sent a request nor acknowledged an event. Its row already said both.

**Not chosen.** Giving 30 seconds to every session that has sent no request would end a client that connects, idles, and is then cut off for a minute. A live client acknowledges its first lease at its next tick, so that is the better sign.

**Cost.** A client that is cut off between its welcome and that acknowledgement, for over 30 seconds, ended with `SessionEnded`, until [that was mended](client-cut-off-as-it-opened.md). Each session's first alarm also rings once more.

**Tests.** `CloseTest.aClientThatClosesBeforeTheKernel*`. `SessionsTest.aSessionThatDiesWithItsLeader*` shows that an idle client keeps its whole lifetime.
