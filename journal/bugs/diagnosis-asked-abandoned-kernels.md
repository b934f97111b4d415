# Diagnosis asked abandoned kernels, and cycles were then never collected

**How it showed.** In the audit's `abandon` setting, `vatline cycles` failed with "kernel 7 has been abandoned".

**Cause.** Diagnosis finds a vat or an object by asking the kernel that made it. If the vat had moved and that kernel was then abandoned, the refusal ended the command. So `why`, `cycles`, a vat's contents, and retrying or dismissing by id all failed for such a vat. The automatic search describes its largest cycles before it collects any. So one cycle in such a vat could stop all collection, and the breaking of deadlocks.

**Fix.** To a probe, an abandoned kernel has no rows, and what it made is looked for in every kernel. That costs a question to each, only for such names. Until the repairs, `why` says that what it cannot find may be lost.

**Tests.** `DiagnosisAfterALossTest`. Random runs that abandon now end with a search for cycles, and read each surviving vat.
