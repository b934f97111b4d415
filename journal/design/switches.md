# Switches that are off by default

A comment beside each says what it gains, why it is off and when to turn it on. Every setting that trades for speed or availability is on by default: `balance` and `second_copies`. The exception is [`run_ahead`](running-ahead-and-the-map.md).
Flags that only confirm a command, make it a dry run, or choose its output or a benchmark's workload have their help text instead.

Most of the others belong to a design decision, whose entry the comment names. These have none, and nothing was measured for them.

| Switch | Why it is off |
|---|---|
| `token create --administer`, `vats move --force` | Each lifts a guard, so it must be asked for. |
| `bench chain --explain` | [Tracing each chain](explaining-the-tail.md) adds work to what is timed. |
| `VATLINE_DEBUG`, `VATLINE_KEEP` | They leave stacks and folders that only someone who traces a failure wants. |
| `VATLINE_SKIP_NOTHING` | A checkout must build without Node.js and a browser. CI has both, and sets it. |
| `-Dquick` | The usual build must run the linter and the null checker. |
| `-Dmillion`, `-Prelease` | They make the usual build longer. |
