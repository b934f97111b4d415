# A story listed a turn before its cause, and changed its values

Found by: independent tests of 0.6.0, and every one of 11 recorded runs with stories.

**How it showed.** In about 20 of 50 payments, `book` came before the step `screened` that had called it. The console showed the account
370400440532013001 as 370400440532013000. After a key was widened to an `Optional`, later turns were filed under `Optional[p1]`.

**Causes.** The index sorts a millisecond's turns by their depth, and a mark that names a key sets the depth back to zero. The console
parsed the story's JSON into doubles. A key was whatever `toString` gave.

**Options for the order.**

| Option | Verdict |
|---|---|
| Keep the depth at a mark of the same story | It does not order two requests, and a story would stop being followed before the promised 1,000 turns. |
| File by kernel and serial number | It must wait for a raise, since a repeated entry would get two places. Old stories would stay wrong. |
| Sort when reading | Chosen. An entry's id has its kernel's serial number, so each kernel's turns are put in their true order, and kernels are merged by depth. |

The first merge compared only each kernel's next turn. An independent test showed `book` before the `approve` that called it, in 12 of 30
stories whose second mark was behind a deeper turn. A turn now waits while another kernel has one of the depth before it (`TurnOrderTest`).

The node now sends the console its values as text, and a key is the content of an `Optional`.

**Left.** Turns of different kernels still go by those kernels' clocks, and within a millisecond by their depths, which cannot tell every cause. The console orders only its one page.

A story also ended at "went on" if no program's turn decided the promise: after `NoSuchVat`, a service's answer, `break` or a resolver
outside the story. These designs were considered first:

| Design | Trouble |
|---|---|
| The runtime adds a step that waits for the returned promise | The failure would then count as seen, and so go unlisted. Every story would gain lines that its program never wrote. |
| The kernel notes a call that fails without running, in `Replies.reject`, as an entry of its host | It covers `NoSuchVat` and `VatEnded`. No host has emitted so far, so it must be crossed with retirement. |
| A service keeps each call's requester, and notes its answer | It needs a table and an act, and so cluster version 7. |

## An attempt that failed: the kernel waits for the result

The first design was built with no program's step, in about 20 lines. When a marked method returned a promise, `Turns` added an `Await` for
it with no object, as `HandOuts` does. When that was due, the kernel emitted a note with the promise's outcome. It needed no new saved
form or message, and a call with no story paid nothing.

It gave the story its outcome in all three cases that were tried: `NoSuchVat`, a service's answer, and a resolver outside the story. The
trouble in the table did not arise, since an ignored failure was still listed once. But **a refused payment could no longer be retried**:

| `pay` returns `payee.credit()`, which throws, and the client never looks | Listed | Can be retried |
|---|---|---|
| With no wait, whether the result is let go before or after the failure | Once | Yes |
| With the wait, in both of those cases | Once | No |

A result that is also awaited is no tail call, so it gets a place that the payer's vat holds. Returning it counts as that vat's look, and
the undone call is then dropped with the place. So `@Recorded` would have taken `vatline failures --retry` from the very calls that it is
meant for. That is worse than a missing line, and the change was withdrawn. By reading, a loop of marked calls would also have kept a wait
for each round.

| What could come next | Trouble, by reading |
|---|---|
| Wait only if the result is no tail call's, and note each tail call where it ends | The wait covers services, `break` and resolvers. But a tail call can end with no program's turn in `Replies.reject`, `Sending.answer`, `Sending.refuse`, `Relay`, a host's turn, a client's object or a repair. Most have no vat to own the entry. |
| A watcher that is told the outcome, but neither wants the result nor counts as a look | It is one mechanism for every case. It must travel with a `Reply`, which is a new form, and so needs a cluster version. |

## The fix: a witness

The second design was built, from cluster version 7. `StoryOutcomes` saves a step of the kernel's own in the vat whose call went on. It waits for a new promise, whose
watcher is a **witness** in the call's `Reply`. Tail calls pass witnesses along, and whatever ends a reply tells them. They do not make a result wanted, so failures are
listed and retried as before. If the returned promise is no tail call's, the witness simply watches it.

| Choice | Reason |
|---|---|
| The outcome's note has the form of a turn's | A reader of 0.6.0 shows it as a line `outcome()`. A newer one joins it to its turn, so no story gains a line. |
| The note has its turn's time | The two are filed together and swept together, and no clock needs confirming. So a story does not say when the outcome came. |
| A tail call within one story gets no witness | A loop would keep a step for each round. The first call's line has the outcome. |
| A reply has at most 16 witnesses | A chain through more stories makes its next call an ordinary one, which cannot be retried. |

The first version lost a witness that passed two forwarders in its own kernel. Its promise has no entry, so it looked like a result that the vat had let go.
A chain through 41 stories showed that: 23 of them had no outcome.

**Cost.** Each call that goes on in a story adds one saved step, one answer with a copy of the result, and one entry. Other calls carry no further byte.

**Left.** The step ends with its vat. So if that vat is ended first, its line stays at "went on".

**Tests.** `TrueStoriesTest`, and `EventsIT` for the console's text. `aRecordedCallsIgnoredTailCallCanBeRetried` fails with the withdrawn wait.
`aStoryHasTheFailureThatTheEndOfItsVatCaused` is expected to fail. The witness is in the random runs with events, but their checker does not demand outcomes yet.
