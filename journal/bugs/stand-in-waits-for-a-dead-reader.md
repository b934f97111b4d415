# Saved calls behind a repeat waited for the next process

**How it showed.** A process repeated a `once`, sent a call behind it, and died with 9,000 other results to come. Both requests' targets resolved, but the call did not run. No release had this.

Found by: an independent tester (a model), on real nodes.

**Cause.** A session reads no mail while 8,192 events or 8 MiB are unread, so it did not learn that its [stand-in's](call-overtook-a-repeat.md) wait was over.

**Fix.** A session that has a stand-in and no connection reads on, in the usual order. That only moves results from its inbox to its events, and both are on disk. Nothing about stand-ins has changed.
While such a session is full and connected, its alarm rings every ten seconds, since a new leader would not otherwise wake it if the client died with the old one.

Reading only the awaited answers, out of order, was not chosen: the client could then hear of a promise and of the calls that came through it in another order.

**Cost.** A client that was only cut off can come back to more than a window of events. The next process drops them in one step.

**What stays.** The session stops reading once it holds half of the references at which a client is cut, 500,000 by default, so that one which comes back is not. Its calls then wait for a process, as before.

**Later.** [Keyed requests now wait in the client](../design/keyed-requests.md), which ended this.
