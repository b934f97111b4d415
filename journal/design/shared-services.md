# Sharing a service, and a call's deadline

**The problem.** A service attempted its ready calls oldest first. One bank's batch put 5,108 calls in a shared screening queue, and another bank's payments went from 0.6 s to 15.5 s.
A call also outlived its caller's timeout: five payments that had been released were still posted.

## Who is calling

A call does not say which vat sent it.

| Option | Verdict |
|---|---|
| The program names a group with each lane | Fairness should be the default, and not an option. |
| The request for a lane names its vat | It needs a new method through two hosts, and a lane can be passed on. |
| **The flush behind a turn's calls names its vat** | Chosen. That message is sent anyway. Until it comes, a call counts with those of clients. |

Callers take turns by their names, from a saved cursor. The first build gave each ready call a round, as a fair queue does. That changed the order among one caller's lanes, which an existing test noticed, and needed four tables.

## The deadline

| Option | Verdict |
|---|---|
| A reference that has a deadline | A caller has one reference for a lane, and a second would lose its order. A wrapper would lose its deadline when it is saved. |
| A message before or behind the call | One before could be taken for another holder's call. One behind could come after an attempt. |
| **One message that wraps the call, made inside a block** | Chosen. An object that is no lane refuses it loudly. A token that is limited to some methods may not send it. |

A call that expires behind others in its lane is answered at once, and stays in the lane until it is first. Unlinking it would need a second link for every call.
Clients have no such block yet, since `once` would have to say whether a retry with a later deadline is the same request.

`SharedServicesTest` checks under faults that every call ends, and that no call which is `NOT_RUN` was ever attempted.
In the random runs, `SharingTraffic` queues calls during the faults and moves, and starts a worker only afterwards. So each call with a deadline must be `NOT_RUN`, and a second vat must not wait for the batch.
Those runs fail if no call expires, or if callers are not told apart. A deadline that races an attempt is only in `SharedServicesTest`.

## Second reading

This was an independent reading, by a model. It found no history in which a call is `NOT_RUN` and was attempted. A restored cluster says `UNKNOWN` here too.

It found one hang. Whether a ready call gets a place depends on the version that the *node* knows, which can go back when a service moves or its kernel changes its leader just after the raise.
The call then had no place, while its lane still had the row of an earlier one, so it was never handed out. The queue now asks whether the place itself exists.
`SharedServicesTest` has that case, and the refusal of a deadline at version 5.
