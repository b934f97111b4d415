# A test of the web port never ended

**How it showed.** One full run hung in `WebPortIT`, with its thread waiting for a status report.

**A wrong guess.** That looked like a request which the admin client never completed. But that wait ends after a minute, and the client's thread had used 234 s of processor time. The test was asking again and again.

**Cause.** To learn that its call had arrived, the test counted a kernel's promises before the call, and waited for more. The call adds two. Repeating the test's first lines 150 times showed that, in a warm JVM, two of its own earlier promises had not yet retired in 135. The count then never rose.

Its timeout of two minutes did nothing, because JUnit only interrupts the test's thread, and `join()` ignores that.

**Fix.** The test's call now leaves a mark in the vat, and the test waits for that. Every test runs in a thread of its own, and fails at its timeout, or after 20 minutes if it has none.
