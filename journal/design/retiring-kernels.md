# Merging kernels

Only the third release (2836c65f) has this design, and the tests that its bugs' entries name. A retired kernel is now [closed](closing-kernels.md).

**Problem.** Moving the vats out did not empty a kernel. It still had the places of its promises, which may stay open for months, its clients' sessions with
their idempotency keys, a shard of the directory, and the rows by which its vats and objects are found. Every idle holder's handle still named it. So a cluster
that shrank kept all its kernels, and a region's last nodes could not be drained.

## Options

| Design | Why not |
|---|---|
| Close the kernel, and wait until it is empty | One open promise or one connected client keeps it for good. |
| Empty it, and then abandon it | The same wait. Whatever is overlooked is silently lost. |
| Run it as a guest in another kernel's log | Correct at once, but its links and its forwarding stay for ever. |
| Move each kind of thing in its own way | Four more protocols, and a session's client makes names of its kernel. |
| Have every kernel hold its frames, and merge at rest | The frames at the gate wait for held ones, so rest never comes. One kernel that is cut off stops the sessions. |
| **Give all the rows to one heir, relay every frame, and publish the heir** | Chosen. |

These were compared on paper, and only the last was built. It went straight into the random simulator, with no separate model.

## How it works

Names are unique in a cluster, so two kernels' rows can share tables. The merge copies every space but those of the store and the links, and knows almost nothing of what is
in them. A session, a shard and a promise all move in the same way. The retired kernel's host lives on in the heir, so no name is hashed again.

1. **Announce.** Every kernel stops moving vats there. The last vat leaves by an ordinary move.
2. **Hand over.** The kernel stops its own work and sends its rows by the page. It relays each frame unread, by [the rule of moves](moving-vats.md#the-rule). Those wait at the heir,
   behind a splice that the last page closes.
3. **Turn.** Every kernel is told, and sends to the heir. A frame whose fence names the old kernel goes behind a splice.
4. **Flush.** Once all have answered and their earlier frames have passed, an old fence means nothing. So no c-list is ever swept: a handle that is used years later just changes its home.
5. **Stop**, when the links are silent. One row in each kernel remains.

No sender waits for a third kernel, so one that is cut off delays only the end.

## What was nearly wrong

- **One position for "the old kernel has been flushed"** would have saved the splices. It deadlocks: a relayed splice waits for a close that waits for the flush.
- **A promise with two homes.** A kernel that has not been told can be given a copy with the heir as its home. It must know which of the two is retiring, and that is why step 1 is confirmed.
- **A session's names.** Its client goes on making names of the old kernel. The heir's serial numbers jump past the old kernel's, and each incarnation records whose names it makes.
- **Running ahead.** With `spread`, a kernel could wait for ever to hear whether a retired kernel's batch was final: 8 of about 1,200 seeds. A retiring kernel now stops running ahead.
- **Stranded positions** must never count as passed. At first the flush waited until none was left. That hung about one run in 200 of those that lose a region, because a program may keep an
  unread failed result for good. The notice now lists them.

## Checked

Half of the random runs that move vats also retire one to three kernels, into any region and under all faults. An heir may itself be retired, and nodes are added, backups
are taken and regions are lost meanwhile.

Nine processes on one busy machine ran `chaos` with 30 jobs and a move each second. Six of the nine kernels were retired meanwhile, three of them into another region, and two nodes were killed in the middle.
18,423 calls had no violation. In the simulator, emptying a region of two kernels under load made the slowest call take 1.06 s. The audit found that an operator could not dismiss a failure whose id named a retired kernel.

## Left

- From the hand-over to the end, the two kernels can only be abandoned together, since neither has a whole state. That takes seconds unless a third kernel is silent. The retiring
  kernel [moves to its heir's nodes](../bugs/lost-retiring-kernel-took-its-heir.md) first, so that no loss parts them.
- One kernel merges at a time, and no kernel is added or backed up meanwhile.
- A vat whose birth kernel was abandoned cannot move, so its kernel cannot be retired.
- Sessions and promises pause while their rows are sent. That was not measured with millions of them.
- A session moves only with its kernel, so it cannot be moved for balance.
