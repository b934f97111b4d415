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
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class TimesTest {
    private static final LocalTime OPENING = LocalTime.of(9, 30);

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

        assertThat(Values.decode(written, Scalar.ANY, NamesOnly.SCOPE)).isEqualTo(text);
        assertThat(PlainValues.of(written)).isEqualTo(text);
        assertThat(Values.decode(written, time.getClass(), scope)).isEqualTo(time);
    }

    @ParameterizedTest
    @MethodSource("times")
    void aProgramReadsTheTextThatTheLastReleaseGaveIt(Object time) {
        Value written = Values.encode(time, scope);

        assertThat(Values.decode(written, Object.class, scope)).isEqualTo(time.toString());
        assertThat(Values.decode(written, String.class, scope)).isEqualTo(time.toString());
    }

    @ParameterizedTest
    @MethodSource("times")
    void aTimeHasTheBytesThatTheLastReleaseWroteAndHashes(Object time) {
        Value now = Values.encode(List.of(1L, time, "after"), scope);
        Value before = Values.encode(List.of(1L, time.toString(), "after"), scope);

        assertThat(now.bytes()).startsWith(before.bytes());
        assertThat(new ValueHash(now, false).hash()).isEqualTo(new ValueHash(before, false).hash());
        assertThat(new ValueHash(now, false).shape()).isEqualTo(new ValueHash(before, false).shape());
        assertThat(ValueHash.undated(now)).isEqualTo(before);
        assertThat(Values.areWrittenAlike(now, before)).isTrue();
    }

    @Test
    void aStringThatLooksLikeATimeIsShownAsItIsAmongTimes() {
        Value mixed = Values.encode(
                List.of("09:30", OPENING, "09:30", "word", OPENING, Map.of("09:30", OPENING), "09:30-17:00"), scope);

        assertThat(PlainValues.of(mixed))
                .isEqualTo(List.of(
                        "09:30", "09:30:00", "09:30", "word", "09:30:00", Map.of("09:30", "09:30:00"), "09:30-17:00"));
    }

    @Test
    void manyTimesAmongOtherTextsTakeOneNote() {
        List<?> times = Collections.nCopies(1000, List.of(OPENING, "word", LocalTime.of(9, 30, 1)));
        Value written = Values.encode(times, scope);

        assertThat(written.sizeBytes() - ValueHash.undated(written).sizeBytes()).isEqualTo(9);
    }

    @Test
    void aComponentThatIsKeptUnreadKeepsItsTimesAndItsStrings() {
        List<Object> hours = List.of("09:30", OPENING, "09:30", OPENING);
        Unknown kept = ValueReader.read(Values.encode(List.of(OPENING, hours), scope), scope, in -> {
            var _ = in.nextValue(Scalar.TIME);
            var _ = in.nextItem();
            return in.unknown("hours");
        });

        Value again = ValueWriter.write(scope, out -> {
            out.startFields(1);
            out.field("opens", OPENING);
            out.field(kept);
            out.field("sign", "09:30");
            out.endFields();
        });

        assertThat(PlainValues.of(again))
                .isEqualTo(Map.of(
                        "opens",
                        "09:30:00",
                        "hours",
                        List.of("09:30", "09:30:00", "09:30", "09:30:00"),
                        "sign",
                        "09:30"));
    }
}
