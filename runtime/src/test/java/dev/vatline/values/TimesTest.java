package dev.vatline.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Versions;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.vat.TurnScope;
import dev.vatline.wire.Value;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class TimesTest {
    private final Scope scope = ((TurnScope) Bench.onClassPath().scope()).atClusterVersion(Versions.V6);

    static Stream<Arguments> times() {
        return Stream.of(
                Arguments.of(LocalTime.MIDNIGHT, "00:00:00"),
                Arguments.of(LocalTime.of(9, 30, 1), "09:30:01"),
                Arguments.of(LocalTime.of(9, 30, 0, 1_000_000), "09:30:00.001"),
                Arguments.of(LocalDateTime.parse("-0031-05-06T09:30"), "-0031-05-06T09:30:00"),
                Arguments.of(OffsetTime.parse("09:30+02:00:30"), "09:30:00+02:00:30"),
                Arguments.of(OffsetDateTime.parse("2031-05-06T09:00Z"), "2031-05-06T09:00:00Z"),
                Arguments.of(OffsetDateTime.parse("2031-05-06T09:30:07+02:00"), "2031-05-06T09:30:07+02:00"),
                Arguments.of(
                        ZonedDateTime.parse("2031-05-06T09:30+02:00[Europe/Paris]"),
                        "2031-05-06T09:30:00+02:00[Europe/Paris]"),
                Arguments.of(ZoneOffset.ofHours(2), "+02:00"));
    }

    @ParameterizedTest
    @MethodSource("times")
    void aTimeIsShownWithItsSecondsAndReadBackTheSame(Object time, String text) {
        Value written = Values.encode(time, scope);

        assertThat(Values.decode(written, Scalar.ANY, scope)).isEqualTo(text);
        assertThat(Values.decode(written, time.getClass(), scope)).isEqualTo(time);
    }

    @ParameterizedTest
    @MethodSource("times")
    void aTimeHasTheFingerprintOfTheTextThatTheLastReleaseWrote(Object time) {
        Value now = Values.encode(List.of(1L, time, "after"), scope);
        Value before = Values.encode(List.of(1L, time.toString(), "after"), scope);

        assertThat(new ValueHash(now, false).hash()).isEqualTo(new ValueHash(before, false).hash());
        assertThat(new ValueHash(now, false).shape()).isEqualTo(new ValueHash(before, false).shape());
        assertThat(ValueHash.undated(now)).isEqualTo(before);
        assertThat(Values.areWrittenAlike(now, before)).isTrue();
    }

    @Test
    void aStringThatLooksLikeATimeKeepsItsOwnFingerprint() {
        for (String rest : List.of("", " ".repeat(300))) {
            Value text = Values.encode("09:30:00" + rest, scope);

            assertThat(ValueHash.undated(text)).isEqualTo(text);
            assertThat(new ValueHash(text, false).hash())
                    .isNotEqualTo(new ValueHash(Values.encode("09:30" + rest, scope), false).hash());
        }
    }
}
