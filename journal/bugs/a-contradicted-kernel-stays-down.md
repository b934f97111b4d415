# A kernel stays down after an override gives up a commit that a peer saw

**How it shows.** The kernel refuses to serve, and says that it has lost history. It can only be abandoned, or the cluster restored. Before that, what it still has can be exported.

Found by: a model that operated real nodes.

**Not fixed, since no safe fix exists.** [Moving the link's numbers forward](calls-after-an-override-were-dropped.md#going-on-after-a-peer-has-seen-the-loss) gave a reference to the wrong object. That was a fault of names,
which could be mended. The following cannot.

Kernel K's surviving disk has two invoices that are due. Paying one marks it paid, and sends `credit(10)` to an account in kernel P. The lost commit paid one of them. P ran that call and deleted its frame, so it has ten more,
and knows that it has had one frame. K's disk and P's are the same whichever invoice it was, so K must do the same in both cases:

| K goes on, and | Result |
|---|---|
| pays both | One is paid twice, in a kernel whose disks never failed. |
| pays neither | A call that was confirmed, and is still on the disk, never runs. |
| pays one | In one of the two cases, both errors. |
| fails all its waiting calls and timers as unknown | Both invoices still say "due" in their fields, so the next ordinary call pays twice. |

Only the program knows what its fields mean. So any vat of K that might have run in the lost commits may be wrong about what P has done, and nothing says which did. The safe course is to stop them all and tell
everybody who depends on them, which is what `abandon` does. The same holds for a lost commit that moved a vat away or ended it: going on would make two of it.

Having P keep the frames that it has run would not be enough. K also needs the order of its own turns, its clients' calls and its times, and a copy of those is another replica of its log.

**The second attempt** mended the names. When a peer contradicted it, the kernel skipped 2³⁰ serial numbers, dropped its forks, moved both of the link's counts to the peer's, and sent its newer frames again under new numbers.
It served again, and `status` showed no problem in any of these simulated runs:

| What the lost commit had done | Result |
|---|---|
| Made an object that a peer kept | Calls to it failed with `NoSuchTarget`, which is right. |
| Paid an invoice | The next call paid it again, so the account had 20 for 10. |
| Taken a peer's one-way call | The peer's next call on that reference ran without it. |
| Taken a peer's call that had a result | Its promise never settled. |
| Resolved a peer's promise to 1 | The program resolved it again, to 2, and the peer kept 1. |

The third and fourth could be broken explicitly, by a survey like that of `abandon`. The second and fifth are the case above: no frame or promise is in doubt, only a field. So it was not kept.

**What was fixed.** `backup` refused, and `abandon` left the kernel's rows in files that no command could read. Now `backup --stopped-kernel` copies them from the leader that refuses to serve, and `export` reads that copy.
Its manifest has another name, so no release restores it. An operator can compare it with an export of the survivors, and make the vats again with fields that are right.

An override that loses nothing a peer has seen [does resume](override-did-not-resume.md).

**Test.** `ForgottenPastTest.aKernelThatAPeerContradictsStaysDown*` asserts this, which is [now a stated guarantee](../design/founding.md). `ExportTest.whatIsLeftOfAKernel*` tests the copy.
