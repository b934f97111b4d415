package dev.vatline.node.outbound;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryAfterTest {
    /** A reply's head is kept in lower case. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            5                             | PT5S
            86400                         | PT24H
            tue, 06 may 2031 09:30:07 gmt | PT7S
            tue, 06 may 2031 09:29:00 gmt | PT0S
            soon                          | PT0S
            -1                            | PT0S
            """)
    void aPauseIsSecondsOrADate(String value, Duration pause) {
        assertThat(RetryAfter.pause(value, Instant.parse("2031-05-06T09:30:00Z")))
                .isEqualTo(pause);
    }
}
