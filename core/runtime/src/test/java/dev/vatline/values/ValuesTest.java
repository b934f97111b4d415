package dev.vatline.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Deferred;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.SavedAs;
import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.runtime.Bench;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ValuesTest {
    interface Account extends Remote {
        Promise<Long> deposit(long cents);
    }

    enum Colour {
        RED,
        @SavedAs("GREEN")
        EMERALD
    }

    sealed interface Result<T> {}

    record Found<T>(T item) implements Result<T> {}

    enum Missing implements Result<Instant> {
        GONE
    }

    record Tree(String label, List<Tree> children) {}

    record Simple(
            boolean flag,
            byte tiny,
            short small,
            int medium,
            long large,
            float single,
            double wide,
            char letter,
            String text,
            BigInteger whole,
            List<BigDecimal> decimals,
            UUID id,
            Colour colour,
            DayOfWeek day,
            Optional<String> some,
            Optional<String> none,
            Long nothing) {}

    record Times(
            Instant instant,
            Duration duration,
            Period period,
            LocalDate date,
            LocalTime time,
            LocalDateTime local,
            OffsetDateTime offset,
            OffsetTime offsetTime,
            ZonedDateTime zoned,
            Year year,
            YearMonth month,
            MonthDay day,
            ZoneId zone) {}

    record Nested(
            Set<Colour> set,
            Map<String, List<Integer>> byName,
            Map<Tree, Long> byRecord,
            NavigableMap<Long, String> sorted,
            List<Result<Instant>> results,
            Tree tree) {}

    record Capabilities(
            List<Account> accounts,
            Map<Account, Promise<Long>> pending,
            Deferred<Long> deferred,
            Promise<Long> ready,
            Promise<Void> done,
            Promise<Long> absent) {}

    record Arrayed(byte[] bytes, long[] numbers, Deque<String> queue, Failure failure) {}

    record Before(int count, String dropped, String title) {}

    record After(long count, @SavedAs("title") Optional<String> name, int added, List<String> tags) {}

    record Positive(int number) {
        Positive {
            if (number <= 0) {
                throw new IllegalArgumentException("must be positive");
            }
        }
    }

    record WithThread(List<Thread> threads) {}

    private final Bench bench = Bench.onClassPath();
    private final Scope scope = bench.scope();

    @Test
    void aLongTextIsCutBetweenCharacters() {
        assertThat(Outcomes.shorten("a\uD842\uDFB7\uD842\uDFB7", 4)).isEqualTo("a\uD842\uDFB7...");
    }

    @Test
    void simpleValuesComeBackEqual() {
        assertRoundTrip(new Simple(
                true,
                Byte.MIN_VALUE,
                Short.MAX_VALUE,
                Integer.MIN_VALUE,
                Long.MIN_VALUE,
                0.1f,
                Double.NaN,
                'é',
                "a\0𝄞",
                BigInteger.TWO.pow(200).negate(),
                Stream.of(
                                "0",
                                "0.10",
                                "-12.340",
                                "1E+30",
                                "-123456789012345678901234567890.123",
                                "18446744073709551615.1",
                                "-1E-9000")
                        .map(BigDecimal::new)
                        .toList(),
                new UUID(-1, 2),
                Colour.EMERALD,
                DayOfWeek.FRIDAY,
                Optional.of("x"),
                Optional.empty(),
                null));
    }

    @Test
    void numbersOfEverySizeComeBackEqual() {
        Random random = new Random(1);
        for (int bits = 1; bits <= 4096; bits += bits < 200 ? 1 : 487) {
            for (BigInteger whole : List.of(new BigInteger(bits, random), BigInteger.TWO.pow(bits - 1))) {
                assertRoundTrip(whole);
                assertRoundTrip(whole.negate());
                assertRoundTrip(new BigDecimal(whole, 2));
                assertRoundTrip(new BigDecimal(whole.negate(), -3));
            }
        }
    }

    @Test
    void timesComeBackEqual() {
        ZonedDateTime zoned = ZonedDateTime.parse("2026-10-25T01:30:00.000000001Z[Europe/Lisbon]");
        assertRoundTrip(new Times(
                Instant.MAX,
                Duration.ofNanos(-1),
                Period.of(1, -2, 3),
                LocalDate.MIN,
                LocalTime.MIDNIGHT,
                zoned.toLocalDateTime(),
                zoned.toOffsetDateTime(),
                zoned.toOffsetDateTime().toOffsetTime(),
                zoned,
                Year.of(-5),
                YearMonth.of(12_345, 6),
                MonthDay.of(2, 29),
                zoned.getZone()));
    }

    @Test
    void collectionsAndSealedAndRecursiveTypesComeBackEqual() {
        Tree leaf = new Tree("leaf", List.of());
        assertRoundTrip(new Nested(
                Set.of(Colour.RED),
                Map.of("", List.of(1), "@type", List.of()),
                Map.of(leaf, 7L),
                new TreeMap<>(Map.of(2L, "b", -1L, "a")),
                List.of(new Found<>(Instant.EPOCH), Missing.GONE),
                new Tree("root", List.of(leaf, leaf))));
    }

    @Test
    void arraysQueuesAndFailuresComeBack() {
        Failure failure = new Failure(Failure.Certainty.UNKNOWN, "Cut", "too much", "here");
        Arrayed copy = copy(
                new Arrayed(new byte[] {0, -1}, new long[] {3, -4}, new ArrayDeque<>(List.of("b", "a")), failure),
                Arrayed.class);
        assertThat(copy.bytes()).containsExactly(0, -1);
        assertThat(copy.numbers()).containsExactly(3, -4);
        assertThat(copy.queue()).containsExactly("b", "a");
        assertThat(copy.failure()).hasMessage(failure.getMessage());
    }

    @Test
    void referencesWorkAnywhereAndAreListedOnce() {
        List<Account> accounts = IntStream.range(0, 40)
                .mapToObj(_ -> References.proxy(fresh(Names.Kind.OBJECT), Account.class))
                .toList();
        Promise<Long> promise = References.promise(fresh(Names.Kind.PROMISE), Long.class);
        Deferred<Long> deferred = new Deferred<>(promise, References.resolver(fresh(Names.Kind.RESOLVER)));
        var value = new Capabilities(
                accounts, Map.of(accounts.getLast(), promise), deferred, Promise.of(5L), Promise.done(), null);
        assertRoundTrip(value);
        assertThat(Values.encode(value, scope).references()).hasSize(42).doesNotHaveDuplicates();
    }

    @Test
    void aPromiseIsNeverEqualToItsValue() {
        Account object = References.proxy(fresh(Names.Kind.OBJECT), Account.class);
        NameHandle promise = fresh(Names.Kind.PROMISE);
        Account pending = References.proxy(promise, Account.class);
        assertThat(Promise.of(pending).isSettled()).isFalse();
        bench.settle(
                promise.name(),
                new Outcome.Reference(References.handleOf(object).name()));
        assertThat(pending).isNotEqualTo(object).isEqualTo(copy(pending, Account.class));
        assertThat(Promise.of(pending).get()).isEqualTo(object).hasSameHashCodeAs(object);
    }

    @Test
    void recordsEvolve() {
        assertThat(copy(new Before(3, null, "t"), After.class)).isEqualTo(new After(3, Optional.of("t"), 0, List.of()));
        assertRefused(
                new Before(3, "x", "t"), After.class, "lacks the component \"added\", and has the unknown \"dropped\"");
        assertThat(copy("GREEN", Colour.class)).isEqualTo(Colour.EMERALD);
    }

    @Test
    void nothingIsCoerced() {
        assertRefused("5", Long.class, "expected a whole number, but got a string");
        assertRefused(1.5, long.class, "but got a fraction");
        assertRefused(3e22, long.class, "does not fit");
        assertRefused(0.1, BigDecimal.class, "expected an exact decimal");
        assertRefused(1L << 40, int.class, "does not fit");
        assertRefused(BigInteger.TWO.pow(63), long.class, "does not fit");
        assertRefused(null, int.class, "but got null");
        assertRefused(0, Account.class, "expected a reference to Account");
        assertRefused(
                References.resolver(fresh(Names.Kind.RESOLVER)), Account.class, "expected a reference to Account");
        assertRefused(bench.reference(bench.fresh(Names.Kind.OBJECT)), Long.class, "but got a reference");
        assertRefused("BLUE", Colour.class, "no constant");
        assertRefused("soon", Instant.class, "expected Instant");
        assertRefused(Map.of("number", 0), Positive.class, "must be positive");
        assertRefused(
                Map.of("children", List.of(Map.of("label", 1))),
                Tree.class,
                "Tree.children: Tree.label: expected a string");
    }

    @Test
    void whatIsNotAValueIsNamed() {
        assertThatThrownBy(() -> Shapes.of(WithThread.class))
                .hasMessageContaining("WithThread.threads: java.lang.Thread is not a value");
        assertThatThrownBy(() -> Values.encode(List.of(new StringBuilder()), scope))
                .hasMessageContaining("StringBuilder is not a value");
        assertThatThrownBy(() -> Values.encode(new TreeSet<String>(Comparator.reverseOrder()), scope))
                .hasMessageContaining("comparator");
    }

    @Test
    void sizeIsLimited() {
        assertThat(copy(new byte[Limits.VALUE_BYTES - 5], byte[].class)).hasSize(Limits.VALUE_BYTES - 5);
        assertThatThrownBy(() -> Values.encode(new byte[Limits.VALUE_BYTES], scope))
                .hasMessageContaining("larger than 16 MiB");
        assertThatThrownBy(() -> Values.encode(Collections.nCopies(Integer.MAX_VALUE, "x".repeat(999)), scope))
                .hasMessageContaining("larger than 16 MiB");
        assertThatThrownBy(() -> Values.encode(new BigDecimal("1e999999999"), scope))
                .hasMessageContaining("scale");
    }

    @Test
    void itemsAreLimited() {
        assertThat(copy(new long[Cbor.MAX_ITEMS - 1], long[].class)).hasSize(Cbor.MAX_ITEMS - 1);
        assertThatThrownBy(() -> Values.encode(new long[Cbor.MAX_ITEMS], scope))
                .hasMessageContaining("more than 1000000 items");
        byte[] emptyLists = new byte[Limits.VALUE_BYTES];
        Arrays.fill(emptyLists, (byte) 0x80);
        emptyLists[0] = (byte) 0x9F;
        assertThatThrownBy(() -> Values.decode(new Value(emptyLists, new long[0]), Object.class, scope))
                .hasMessageContaining("more than 1000000 items");
    }

    @Test
    void whateverDepthCanBeWrittenCanBeRead() {
        Object nested = BigDecimal.ONE;
        for (int depth = 1; depth < Cbor.MAX_DEPTH; depth++) {
            nested = List.of(nested);
        }
        assertThat(copy(nested, Object.class)).isEqualTo(nested);
        List<Object> deeper = List.of(nested);
        assertThatThrownBy(() -> Values.encode(deeper, scope)).hasMessageContaining("nested more than 100");
        byte[] lists = new byte[100_000];
        Arrays.fill(lists, (byte) 0x81);
        assertThatThrownBy(() -> Values.decode(new Value(lists, new long[0]), Object.class, scope))
                .hasMessageContaining("nested more than 100");
    }

    @Test
    void damagedBytesAreOnlyEverAValueException() {
        Account account = References.proxy(fresh(Names.Kind.OBJECT), Account.class);
        Value sound = Values.encode(
                Map.of(
                        "accounts",
                        List.of(account),
                        "ready",
                        7,
                        "x",
                        List.of(new BigDecimal("1.5"), BigInteger.TWO.pow(80), new byte[3], "text", 0.5)),
                scope);
        Random random = new Random(2);
        int refused = 0;
        for (int i = 0; i < 100_000; i++) {
            byte[] bytes = sound.bytes().clone();
            for (int flips = 1 + random.nextInt(3); flips > 0; flips--) {
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            }
            try {
                Values.decode(
                        new Value(bytes, sound.references()), i % 2 == 0 ? Capabilities.class : Object.class, scope);
            } catch (ValueException expected) {
                refused++;
            }
        }
        assertThat(refused).isGreaterThan(50_000);
    }

    private NameHandle fresh(Names.Kind kind) {
        return scope.handle(bench.fresh(kind));
    }

    private <T> T copy(Object value, Class<T> type) {
        return type.cast(Values.decode(Values.encode(value, scope), type, scope));
    }

    private void assertRoundTrip(Object value) {
        assertThat((Object) copy(value, value.getClass())).isEqualTo(value);
    }

    private void assertRefused(Object value, Class<?> type, String message) {
        assertThatThrownBy(() -> copy(value, type))
                .isInstanceOf(ValueException.class)
                .hasMessageContaining(message);
    }
}
