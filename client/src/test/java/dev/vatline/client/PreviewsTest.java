package dev.vatline.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.wire.Outcome;
import dev.vatline.wire.session.Event;
import dev.vatline.wire.session.ToClient;
import org.junit.jupiter.api.Test;

class PreviewsTest {
    private static final Event.Told DATA = new Event.Told(10, Outcome.Data.NOTHING, 0, false);
    private static final Event.Told REFERENCE = new Event.Told(11, new Outcome.Reference(21), 0, false);

    private final Previews previews = new Previews();

    @Test
    void aPreviewOvertakesNoEventThatIsWithheld() {
        previews.add(new ToClient.Preview(5, DATA));
        previews.add(new ToClient.Preview(6, REFERENCE));
        assertThat(previews.next(3)).isNull();

        assertThat(previews.next(4)).isEqualTo(DATA);
        assertThat(previews.next(4)).isEqualTo(REFERENCE);
        assertThat(previews.next(4)).isNull();
    }

    @Test
    void aPreviewIsDroppedOnceItsEventHasComeOrItsConnectionHasGone() {
        previews.add(new ToClient.Preview(5, DATA));
        previews.add(new ToClient.Preview(7, REFERENCE));
        assertThat(previews.next(5)).isNull();

        previews.connectionOpened();
        assertThat(previews.next(6)).isNull();
    }

    @Test
    void onlyAReferenceFromAnEarlierConnectionHoldsRequestsBack() {
        previews.shown(DATA);
        previews.shown(REFERENCE);
        assertThat(previews.allowsRequests()).isTrue();

        previews.connectionOpened();
        assertThat(previews.allowsRequests()).isFalse();

        assertThat(previews.confirm(REFERENCE.promise())).isEqualTo(REFERENCE.outcome());
        assertThat(previews.allowsRequests()).isTrue();
        assertThat(previews.confirm(REFERENCE.promise())).isNull();
    }
}
