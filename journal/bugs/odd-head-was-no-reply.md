# A post that got 200 under an odd or large head was repeated for ever

**Found by** an independent test of the [change of HTTP client](posts-tried-one-address.md), on real nodes. No release did this.

**How it showed.** Six replies that 0.4.0 took were `NoReply`: `chunked` twice, one length twice, `Transfer-Encoding: identity`, a header of 17 kB, 210 headers, and a line with no colon.

**Cause.** The new library's parser is strict. It can bound only each line and their number, so limits that were safe for the heap refused valid heads.

**Fix.** `ReplyHead` keeps only the headers that frame the body and the connection, each once. It bounds the whole head at 384 KiB, as the JDK's client did. Lengths that differ are still no reply, since either could give a wrong answer.

**Test.** `HttpPosterTest.anOddOrLargeHeadStillAnswers`
