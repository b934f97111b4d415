# A worker whose client is slowed

## The problem

A process served a service, and another of its threads flooded a slow vat. The worker's answers waited for 20 to 40 s, and once for over 60. In the simulator they waited for 92 s.

There were two causes. A slowed client buffers 8 MiB of calls, and an answer follows them all. The worker's report is a call too, so it also waited until the flood's debt had been paid.

## Options

| Option | Verdict |
|---|---|
| Let an answer pass other threads' calls | `pool.submit(() -> ledger.book()).get(); return done()` looks just like an unrelated thread. A crash would lose the booking and keep the answer. [Rules by thread](early-requests.md) had already failed for `once`. |
| Report on a second session | The same loss. |
| Send everything in front of an answer, whatever the window | Each answer would let another buffer through, until the client was cut. |
| **Keep the order, and leave nothing in front** | Chosen. |

## The design

While a client has a worker, a thread blocks as soon as the kernel's window is full, and not only at `withUnsavedBytes`. Its call then waits in that thread, and has not been sent.
A report at the head of the queue does not wait for the window. There is one at a time, and the service takes it at once.

A method's own thread keeps the larger limit, or being slowed would use up its attempt's time. Its calls hold up its answer, as they must, and those of later attempts.

In `SlowedWorkerTest` an answer now takes under 100 simulated ms. **A wrong guess:** that test first sent its whole flood within one window. It then passed with only the second rule, and showed nothing of the first.

## What it costs

In a process that serves, a slowed producer blocks sooner. An exported object's answers still wait behind their client's buffer, since nearly every client exports something.
