package dev.vatline.kernel.vat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.store.Span;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongInboxesTest {
    private final Vat vat = new Vat(1, "job", "", false);
    private final RunnableMail work = new RunnableMail();
    private final LongInboxes inboxes = new LongInboxes(work);
    private long nowMillis;

    LongInboxesTest() {
        IntStream.range(0, 1_000).forEach(_ -> work.notePosted(vat.id));
    }

    @Test
    void aJobThatWasQueuedLongAgoHardlySlowsThoseWhoCallItsVat() {
        assertThat(run(10, 100_000, 100)).isGreaterThan(60_000);

        assertThat(run(600, 1, 100)).isLessThan(2_000);
        assertThat(vat.inbox.length()).isGreaterThan(900_000);
    }

    @Test
    void nobodyWaitsForAVatThatHasStoppedReading() {
        assertThat(run(10, 1_000, 100)).isGreaterThan(10_000);

        assertThat(run(3, 1_000, 0)).isZero();
    }

    @Test
    void nobodyWaitsForTheBacklogOfABriefStall() {
        var _ = run(1, 1_000, 0);
        vat.inbox = Decoder.whole(new Encoder().number(1).number(1_999).finish(), Span::read);

        assertThat(inboxes.waitMillis(vat, nowMillis + 30)).isZero();
    }

    /** Mail comes and is read at these rates. Returns the last wait. */
    private long run(int seconds, int arriving, int read) {
        for (int second = 0; second < seconds; second++) {
            nowMillis += 1_000;
            Encoder span = new Encoder().number(vat.inbox.head() + read).number(vat.inbox.length() + arriving - read);
            vat.inbox = Decoder.whole(span.finish(), Span::read);
            var _ = inboxes.watch(vat, true, nowMillis);
        }
        return inboxes.waitMillis(vat, nowMillis);
    }
}
