# Showing a reference before its commit

**This was undone,** since it [gave a wrong answer](../bugs/a-previewed-reference-broke.md). Only plain values are previewed. The page keeps the design and its figures.

**The problem.** To end [a wrong answer](../bugs/preview-outlived-its-sender.md), references were no longer previewed. Under `spread`, that added 80 ms to every chain that ends in one, and about 65 to the call after it.

**The rule.** Whatever a program does with a previewed reference must end as if it had done it with the promise.

| After the preview | What the client does |
|---|---|
| The leader stays | Requests use the reference at once, since that leader has it. |
| The leader changes | It sends requests up to the first that uses the reference. The rest wait until the outcome has come again. |
| The sender is abandoned first, so the promise breaks | It puts the promise's name in place of the object's, in its handle and in those requests. They fail with `Abandoned`, and so do calls by anyone it was passed to. |

The client keeps the promise until its numbered event, so every leader has to tell it. It counts the reference only then, so a release is never too large.
The kernel stores nothing new, and takes no name on the client's word.

That page had rejected this on paper, since a copy that the client held before breaks too. It still does. But calls on that copy would have had to follow the lost sender's, so a vat's would be stranded as well, and a copy that comes later works.

| `bench chain --spread --nodes 3 --seconds 10`, ms, on four busy cores | Before, three runs | After, one run |
|---|---|---|
| A chain, median | 568, 577, 576 | 461 |
| The later call, median | 150, 148, 152 | 84 |

At the peak load, in three alternate runs on a crowded machine, the chain's p99 went from 649, 617 and 620 ms to 566, 567 and 533.

## What still waits

- **Data with references in it.** Each would need a broken promise of its own.
- **A preview behind an event that waits**, since a client keeps their order.
- **A keyed result.** Half of its wait cannot be avoided. Another process must get the same answer, so it has to outlive the client, its kernel's leader and all of the sender.
  When the answer reaches the client, the only other replica of its kernel that can have said "I have it" is the one in the sender's region. That one got it before the sender had committed.
  After the loss it cannot tell an answer that was shown from one that the sender took back and replaced.

| For keyed results | Why not |
|---|---|
| Preview them, and let a repeat get `Abandoned` or `KeyLost` | A key would have two answers. |
| The follower in the third region keeps the committed packet, and says so | It saves 40 of the 80 ms. It must keep every earlier frame of every link too, outside its log. |

**Tests.** `LostPreviewTest` played each row. The random runs met the second. None of 700 runs of `sim --abandon --spread` that were aimed at the third reached it.
