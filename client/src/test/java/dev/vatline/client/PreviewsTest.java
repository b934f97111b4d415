package dev.vatline.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.wire.Outcome;
import dev.vatline.wire.session.Event;
import dev.vatline.wire.session.ToClient;
import org.junit.jupiter.api.Test;

class PreviewsTest {
    private static final Event.Told FIRST = new Event.Told(10, Outcome.Data.NOTHING, 0, false);
    private static final Event.Told SECOND = new Event.Told(11, Outcome.Data.NOTHING, 0, false);

    private final Previews previews = new Previews();

    @Test
    void aPreviewOvertakesNoEventThatIsWithheld() {
        previews.add(new ToClient.Preview(5, FIRST));
        previews.add(new ToClient.Preview(6, SECOND));
        assertThat(previews.next(3, _ -> false, _ -> false)).isNull();

        assertThat(previews.next(4, _ -> false, _ -> false)).isEqualTo(FIRST);
        assertThat(previews.next(4, _ -> false, _ -> false)).isEqualTo(SECOND);
        assertThat(previews.next(4, _ -> false, _ -> false)).isNull();
    }

    @Test
    void aPreviewThatMayPassIsShownOnceThoughEventsAreWithheld() {
        previews.add(new ToClient.Preview(5, FIRST));
        previews.add(new ToClient.Preview(8, SECOND));

        assertThat(previews.next(1, _ -> false, promise -> promise == FIRST.promise()))
                .isEqualTo(FIRST);
        assertThat(previews.next(1, _ -> false, promise -> promise == FIRST.promise()))
                .isNull();
        assertThat(previews.next(1, _ -> true, _ -> true)).isNull();
        assertThat(previews.next(7, _ -> false, _ -> false)).isEqualTo(SECOND);
    }

    @Test
    void aPreviewIsDroppedOnceItsEventHasComeOrItsConnectionHasGone() {
        previews.add(new ToClient.Preview(5, FIRST));
        previews.add(new ToClient.Preview(7, SECOND));
        assertThat(previews.next(5, _ -> false, _ -> false)).isNull();

        previews.connectionOpened();
        assertThat(previews.next(6, _ -> false, _ -> false)).isNull();
    }

    @Test
    void aPreviewOvertakesNoneThatAwaitsItsEvent() {
        previews.add(new ToClient.Preview(5, FIRST));
        previews.add(new ToClient.Preview(6, SECOND));
        assertThat(previews.next(4, promise -> promise == FIRST.promise(), _ -> false))
                .isNull();

        assertThat(previews.next(5, promise -> promise == FIRST.promise(), _ -> false))
                .isEqualTo(SECOND);
    }
}
