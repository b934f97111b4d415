# The promises of 0.6.0, against those of 0.5.0

**The problem.** A release can narrow a promise without anyone deciding to, by a caveat that is added beside a fix, or by a sentence that a rewrite leaves out.

**The method.** A model that wrote none of the release read the manual of 0.5.0 (69739fe7) beside that of f55434d95, with both lists of known issues, and a list of the 178 promises of 0.4.0.
It compared words, and ran nothing for this. It did not compare the Javadoc, the commands' help, the figures, or the pages on examples, benchmarks, the local cluster, the simulator and the audit.

**No guarantee of delivery, order or atomic turns is narrower.** Every difference that was found is below, or in the [changelog](../../CHANGELOG.md#promises-that-are-narrower-than-in-050).

## Dropped, and restored

| Promise | Why it still holds |
|---|---|
| A chain of ten hops costs eleven commits. | The path of a call is unchanged. |
| The audit log's entries outlive `abandon`, and an `override` of the map. | `LostAuditEntriesTest` |
| `GET /call/?key=` finds the keys `.` and `..`. | `later.test.js` |
| `node --check` names the fields that an upgrade may have left zero. | `FolderCheck` still runs `ProgramsCheck`, on a stopped node. |

## Narrowed

The changelog already had the changes that refuse something or need a step, such as those to `override`, rollbacks, rows, lanes and `once`. Their gains were far away, among its fixes. One table now pairs them.

Fourteen more were missing from it, or were listed only by their gain. Its second table has them. These matter most:

| Promise of 0.5.0 | Now | What the changelog had said |
|---|---|---|
| `init` founds a cluster a second time only with `--again`. | Only a node with the `id` line refuses, and an operator must add that line. | That the option was gone, and the line was new |
| The other kernels go on serving through `abandon`. | With `run_ahead`, a survivor can stay shut. | It was among the fixes. |
| Every connection uses TLS, with no caveat. | [Compression](../design/compressed-logs.md) lets lengths give text away. | Only the bytes saved |
| A moved vat needs its old kernel only for older promises and its name. | [A POST needs it too](../design/crossings.md#hints), for a minute. | Only the crossings saved |
| A refusal breaks one reference to a service. | It breaks the caller's lane, and rarely other callers' lanes. | Only the first part |
| Under `spread`, a lost machine's calls wait a second or two. | They wait up to three if it goes silent. Whether 0.5.0 was quicker is not known. | Nothing |

## Not narrowed, though the words changed

- `node --check` does not read a running node's data. It did not in 0.5.0 either, and said so when it ran.
- The audit log keeps entries for ten years "if there is room". 0.5.0 had the same bound of 16 MiB.
- `uniqueId()` can repeat after every copy of a commit is lost. That was a known issue, and is now in the failure model. The changelog names each kind of issue that moved there.
