# A renewal did not mend its reference while a relayed call was under way

**How it showed.** During `abandon`, a program renewed a stranded reference and called it. The call failed with `Stranded` again, if any call that the lost kernel had relayed was still between survivors.

Found by: a model that read the journal.

**Cause.** The gate stranded the renewal, so that [nothing could overtake the relayed call](a-call-overtakes-one-that-an-abandoned-kernel-relayed.md). Waiting had been rejected, since a renewal that the lost kernel had relayed would wait for itself.

**Fix.** A kernel gets its first repair only once every survivor has shut the lost kernel out. So no relayed frame can follow a renewal that is sent after that. Such a renewal says how many kernels its sender had given up.
If it would be stranded, and the gate knows of no further loss, it waits there for the repair which says that no relayed call is left. It then passes by the old rule. That is only a delay, which a slow link could also cause, so no order changes.
A host's renewals never wait, since the repair needs the hosts. The new frame waits for cluster version 5.

**Still open.** A renewal that is sent before its kernel's first repair is stranded as before, and so is one that is waiting when more kernels are abandoned: `aRenewalOutlastsAnotherLoss`.

**Tests.** `AbandonedRelaysTest.aRenewalMends*` and `anotherLossEndsTheWait*`.
