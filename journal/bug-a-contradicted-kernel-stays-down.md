# A kernel stays down after an override gives up a commit that a peer saw

**How it shows.** The kernel refuses to serve, and says that it has lost history. It can only be abandoned, or the cluster restored.

Found by: a model that operated real nodes.

**Not fixed, since no safe fix exists.** [Moving the link's numbers forward](bug-calls-after-an-override-were-dropped.md#going-on-after-a-peer-has-seen-the-loss) gave a reference to the wrong object. That was a fault of names,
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

An override that loses nothing a peer has seen [does resume](bug-override-did-not-resume.md).

**Test.** `ForgottenPastTest.aKernelThatAPeerContradictsGoesOnAfterAnOverride` is expected to fail.
