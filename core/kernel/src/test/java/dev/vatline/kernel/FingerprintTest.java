package dev.vatline.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.wire.session.Fingerprint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FingerprintTest {
    /** A client of 0.4.0 sends zero for {@code own}, unless it passes objects or promises of its own. */
    @ParameterizedTest
    @CsvSource({
        "0, 1, 0, SAME",
        "0, 1, 7, SAME",
        "7, 1, 0, SAME",
        "0, 2, 0, UNSURE",
        "0, 2, 7, UNSURE",
        "7, 2, 0, UNSURE"
    })
    void withoutShapesOnlyARetryIsRecognised(long firstOwn, long laterHash, long laterOwn, Fingerprint.Match match) {
        assertThat(new Fingerprint(1, firstOwn, true).compare(new Fingerprint(laterHash, laterOwn, true), false))
                .isEqualTo(match);
    }

    @Test
    void anEarlierClientsSumForAlikeItemsDoesNotHideARetry() {
        var earlier = new Fingerprint(1, 7, true);

        assertThat(earlier.compare(Fingerprint.ofValues(1, -1, true), false)).isEqualTo(Fingerprint.Match.SAME);
        assertThat(earlier.compare(Fingerprint.ofValues(2, -1, true), false)).isEqualTo(Fingerprint.Match.UNSURE);
    }
}
