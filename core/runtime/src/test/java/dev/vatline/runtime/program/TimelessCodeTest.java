package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An added field's initializer runs for an old object only if it cannot learn when that object wakes. */
class TimelessCodeTest {
    private final Versions app = new Versions(source("", "", "0"));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "record Stamp(Instant at) { Stamp() { this(Instant.now()); } } Stamp n = new Stamp();",
                "LocalDate n = java.time.chrono.IsoChronology.INSTANCE.dateNow();",
                "static final Instant LOADED = Instant.now(); Instant n = LOADED;",
                "static final long X, Y; static { long t = System.nanoTime(); X = 1; Y = t; } long n = Y;",
                "record S() implements Supplier<Long> { public Long get() { return System.nanoTime(); } }"
                        + " long n = Optional.<Long>empty().orElseGet(new S());",
                "record S() { public String toString() { return Instant.now().toString(); } }"
                        + " String n = String.valueOf(new S());"
            })
    void aClockInTheProgramIsRefusedOrParked(String members) {
        assertRefusedOrParked(Jars.compile(source(members, "", "n")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            class Lib { public static long next() { return LocalDate.now().getYear(); } } | long n = Lib.next();
            class Lib { public static long next() { return new Date().getTime(); } }      | long n = Lib.next();
            interface Lib { long next(); static Lib of() { return new Impl(); } class Impl implements Lib { public long next() { return System.nanoTime(); } } } | long n = Lib.of().next();
            interface Lib { long LOADED = System.nanoTime(); }                            | long n = Lib.LOADED;
            interface Lib extends LongSupplier { default long getAsLong() { return System.nanoTime(); } } | record S() implements Lib {} long n = OptionalLong.empty().orElseGet(new S());
            class Lib { public static long next() { return new Date().getTime(); } }      | static class Mine extends Lib {} long n = Mine.next();
            """)
    void aClockInALibraryIsRefusedOrParked(String type, String members) {
        Map<String, byte[]> files = new TreeMap<>(Jars.classes(source("public static " + type + members, "", "n")));
        assertRefusedOrParked(LibraryJars.withLibMovedOut(files));
    }

    @Test
    void aClockInAReviewedLibraryIsRefusedOrParked() {
        assertRefusedOrParked(jar(LibraryJars.GUAVA, "long n = com.google.common.base.Ticker.systemTicker().read();"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"new Date().getTime()", "Calendar.getInstance().getTimeInMillis()"})
    void whatOnlyTrustedCodeMayCallIsRefusedOrParked(String value) {
        assertRefusedOrParked(Jar.toStore(Jars.compile(source("long n = " + value + ";", "", "n")), true));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            List<Long> n = com.google.common.collect.ImmutableList.of(7L);                                   | [7]
            static final Instant LOADED = Instant.now(); static final BigDecimal R = BigDecimal.TEN; BigDecimal n = R; | 10
            record Due(long at) { boolean isPast() { return at < System.nanoTime(); } } Due n = new Due(7);  | Due[at=7]
            enum T { X, Y } T n = T.values()[1];                                                             | Y
            boolean n = uniqueId() != 0 && UUID.randomUUID().version() == 4;                                 | true
            """)
    void whatCannotReachAClockRuns(String members, String first) {
        assertThat(app.upgrade(jar(LibraryJars.GUAVA, members), false)).isEmpty();
        assertThat(app.run("")).isEqualTo(first);
    }

    @Test
    void aSumOfMoneyRuns() {
        String members = "String n = org.joda.money.Money.zero(org.joda.money.CurrencyUnit.EUR).toString();";
        assertThat(app.upgrade(jar(LibraryJars.MONEY, members), false)).isEmpty();
        assertThat(app.run("")).isEqualTo("EUR 0.00");
    }

    private static byte[] jar(List<Class<?>> libraries, String members) {
        return LibraryJars.with(libraries, new TreeMap<>(Jars.classes(source(members, "", "n"))));
    }

    private void assertRefusedOrParked(byte[] jar) {
        assertThat(app.upgrade(jar, true))
                .singleElement()
                .asString()
                .startsWith("app.A.n may be new to an object, and it is not assigned once, from constants");
        app.force(jar);
        assertThat(app.run("")).startsWith("parked: WrongType: field A.n");
    }
}
