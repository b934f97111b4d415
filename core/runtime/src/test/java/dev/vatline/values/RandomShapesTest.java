package dev.vatline.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.runtime.program.LoadedProgram;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Random types, each with a random value, compiled as one program. {@code -Dseeds=N} runs more. */
class RandomShapesTest {
    /** A type, and what makes a value of it, as source. */
    private record Source(String type, Supplier<String> value) {}

    private static final int TYPES = 150;
    private static final int FIELDS = 40;

    /** A type that is Comparable, and some of its values. */
    private static final List<List<String>> ORDERED = List.of(
            List.of("Long", "Long.MIN_VALUE", "0L", "24L", "Long.MAX_VALUE"),
            List.of("Byte", "(Byte) Byte.MIN_VALUE", "(Byte) (byte) 7"),
            List.of("String", "\"\"", "\"@type\"", "\"caf\\u00e9\\0\"", "\"\\ud834\\udd1e\\ufffd\""),
            List.of("Character", "'z'", "'\\uffff'"),
            List.of("Double", "-0.0", "Double.NaN", "Double.MIN_VALUE", "0.1"),
            List.of("Float", "0.1f", "Float.NEGATIVE_INFINITY"),
            List.of("BigDecimal", "new BigDecimal(\"1.50\")", "new BigDecimal(\"-1E+400\")"),
            List.of("BigInteger", "BigInteger.ONE", "BigInteger.TEN.pow(50).negate()"),
            List.of("DayOfWeek", "DayOfWeek.SUNDAY", "DayOfWeek.MONDAY", "DayOfWeek.FRIDAY"),
            List.of(
                    "Duration",
                    "Duration.ofSeconds(Long.MAX_VALUE, 999_999_999)",
                    "Duration.ofSeconds(Long.MIN_VALUE)",
                    "Duration.ofNanos(-1)"),
            List.of("Instant", "Instant.MIN", "Instant.MAX", "Instant.EPOCH"),
            List.of("LocalDateTime", "LocalDateTime.MIN", "LocalDateTime.MAX"),
            List.of("OffsetDateTime", "OffsetDateTime.MAX", "OffsetDateTime.parse(\"2026-01-01T00:00+01:02:03\")"),
            List.of(
                    "ZonedDateTime",
                    "ZonedDateTime.parse(\"2026-10-25T01:30+01:00[Europe/Lisbon]\").withLaterOffsetAtOverlap()",
                    "Instant.EPOCH.atZone(ZoneId.of(\"UTC+3\"))"),
            List.of("YearMonth", "YearMonth.of(-999_999_999, 1)", "YearMonth.of(5, 12)"),
            List.of("UUID", "new UUID(-1, 0)", "new UUID(5, Long.MIN_VALUE)"));

    private final Scope scope = Bench.onClassPath().scope();
    private final StringBuilder declarations = new StringBuilder();
    private Random random;
    private int names;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatIsSavedComesBackTheSameAndSoDoesItsPlainFormWithKeysInAnyOrder(long seed)
            throws ReflectiveOperationException {
        random = new Random(seed);
        for (Method maker : makers()) {
            Object value = maker.invoke(null);
            Shape shape = Shapes.of(maker.getGenericReturnType());
            Value saved = Values.encode(value, scope);
            RoundTrip.require(value, shape, scope);
            assertThat(describe(Values.decode(saved, shape, scope)))
                    .as("%s", maker.getGenericReturnType())
                    .isEqualTo(describe(value));

            Value sentBack = Values.encode(shuffled(Values.decode(saved, Scalar.ANY, scope)), scope);
            assertThat(unordered(Values.decode(sentBack, shape, scope))).isEqualTo(unordered(value));
        }
    }

    /** Each checksum is of what the release of format 3 wrote for that seed. */
    @ParameterizedTest
    @CsvSource({"1, 1415588705", "2, 1111804031"})
    void statesRowsMessagesAndStepsKeepTheirReleasedBytes(long seed, long checksum) {
        random = new Random(seed);
        Bench bench = Jars.bench(LoadedProgram.load(Jars.compile(programWithFields())));
        long object = bench.create("app.App");
        CRC32C written = new CRC32C();
        for (int i = 0; i < FIELDS; i++) {
            Turn turn = bench.call(object, "use" + i);
            assertThat(turn.acts()).as("%s", turn.outcome()).hasSize(4);
            Act.Put row = Bench.acts(turn, Act.Put.class).getFirst();
            Act.Await step = Bench.acts(turn, Act.Await.class).getFirst();
            Value message = Bench.acts(turn, Act.Send.class).getFirst().message();
            written.update(row.key());
            Stream.of(row.row(), step.message(), message, ((Outcome.Data) turn.outcome()).value())
                    .forEach(value -> written.update(value.bytes()));
            for (Turn each : List.of(turn, bench.deliver(object, message), bench.resume(step))) {
                written.update(
                        Bench.acts(each, Act.Save.class).getFirst().state().bytes());
            }
        }
        assertThat(written.getValue()).isEqualTo(checksum);
    }

    /** Each type is in a final field of a parent class, a field, a table, a call, a step and a result. */
    private String programWithFields() {
        List<Source> sources = Stream.generate(() -> source(3)).limit(FIELDS).toList();
        UnaryOperator<String> each = text -> IntStream.range(0, FIELDS)
                .mapToObj(i -> text.formatted(
                        i, sources.get(i).type(), sources.get(i).value().get()))
                .collect(Collectors.joining());
        return """
            record Box<T>(T item) {}
            record Key(String name, int number, Month month) {}
            %s
            interface Api extends Remote { %s }
            interface Steps { %s }
            abstract class Parent extends Durable<Steps> {
                %s
                static <T, C extends Collection<T>> C with(C items, T item) { items.add(item); return items; }
                static <K, V, M extends Map<K, V>> M with(M map, K key, V value) { map.put(key, value); return map; }
            }
            public class App extends Parent implements Api, Steps {
                private long turns; private int i; private short s; private byte b; private char c = 'a';
                private double d; private float f; private boolean z;
                void count() { turns = turns * -31 + 7; i = (int) turns; s = (short) i; b = (byte) i; c++; d = turns / 3.0; f = i; z = !z; }
                %s
            }""".formatted(
                        declarations,
                        each.apply("Promise<%2$s> use%1$d(); void take%1$d(%2$s value, Api from);"),
                        each.apply("void step%1$d(%2$s value);"),
                        each.apply("private final %2$s first%1$d = %3$s; %2$s first%1$d() { return first%1$d; }"),
                        each.apply("""
            private %2$s field%1$d;
            private final Table<Key, %2$s> table%1$d = table();
            public void take%1$d(%2$s value, Api from) { count(); field%1$d = value; }
            public void step%1$d(%2$s value) { count(); field%1$d = table%1$d.get(new Key("k", -%1$d, Month.MAY)); }
            public Promise<%2$s> use%1$d() {
                count();
                field%1$d = first%1$d();
                table%1$d.put(new Key("k", -%1$d, Month.MAY), %3$s);
                export(Api.class, this).take%1$d(field%1$d, this);
                later().step%1$d(field%1$d);
                return Promise.of(field%1$d);
            }
            """));
    }

    private List<Method> makers() throws ClassNotFoundException {
        String makers = IntStream.range(0, TYPES)
                .mapToObj(_ -> source(4))
                .map(source -> "public static %s make%d() { return %s; }\n"
                        .formatted(source.type(), names++, source.value().get()))
                .collect(Collectors.joining());
        Map<String, byte[]> files = Jars.classes("""
                public class App { record Box<T>(T item) {} %s %s
                  static <T, C extends Collection<T>> C with(C items, T item) { items.add(item); return items; }
                  static <K, V, M extends Map<K, V>> M with(M map, K key, V value) { map.put(key, value); return map; }
                }""".formatted(declarations, makers));
        ClassLoader loader = new ClassLoader() {
            @Override
            protected Class<?> findClass(String name) {
                byte[] file = files.get(name.replace('.', '/') + ".class");
                return defineClass(name, file, 0, file.length);
            }
        };
        return Arrays.stream(loader.loadClass("app.App").getDeclaredMethods())
                .filter(method -> method.getName().startsWith("make"))
                .sorted(Comparator.comparing(Method::getName))
                .toList();
    }

    private Source source(int depth) {
        if (depth == 0) {
            return random.nextInt(9) == 0 ? new Source("Currency", () -> "Currency.getInstance(\"EUR\")") : ordered();
        }
        Source inner = source(random.nextInt(depth));
        Source key = ordered();
        String name = "T" + names++;
        return switch (random.nextInt(9)) {
            case 0 -> filled(pick("List", "Collection"), pick("ArrayList", "LinkedList"), inner);
            case 1 -> filled(pick("Set", "Collection"), "LinkedHashSet", inner);
            case 2 -> filled(pick("Set", "Collection", "NavigableSet"), "TreeSet", key);
            case 3 -> filled(pick("Map", "SequencedMap"), "LinkedHashMap", source(depth - 1), inner);
            case 4 -> filled(pick("Map", "SortedMap"), "TreeMap", key, inner);
            case 5 ->
                new Source(
                        "Map<Month, " + inner.type() + ">",
                        () -> "with(new EnumMap<Month, %s>(Month.class), Month.MAY, %s)"
                                .formatted(inner.type(), inner.value().get()));
            case 6 ->
                new Source(
                        "Box<" + inner.type() + ">",
                        () -> "new Box<%s>(%s)"
                                .formatted(inner.type(), inner.value().get()));
            case 7 -> {
                declarations.append(
                        "record %s(%s a, Optional<%s> b, Set<Month> c) {}\n".formatted(name, key.type(), inner.type()));
                yield new Source(
                        name,
                        () -> "new %s(%s, Optional.<%s>ofNullable(%s), EnumSet.noneOf(Month.class))"
                                .formatted(
                                        name,
                                        key.value().get(),
                                        inner.type(),
                                        pick("null", inner.value().get())));
            }
            default -> {
                declarations.append(
                        "sealed interface %1$s {} record A%1$s(%2$s a, %1$s next) implements %1$s {} enum B%1$s implements %1$s { END }\n"
                                .formatted(name, inner.type()));
                yield new Source(
                        name,
                        () -> "(%1$s) new A%1$s(%2$s, B%1$s.END)"
                                .formatted(name, inner.value().get()));
            }
        };
    }

    private Source ordered() {
        List<String> kind = ORDERED.get(random.nextInt(ORDERED.size()));
        return new Source(kind.getFirst(), () -> kind.get(1 + random.nextInt(kind.size() - 1)));
    }

    private Source filled(String declared, String actual, Source... parts) {
        String arguments = Arrays.stream(parts).map(Source::type).collect(Collectors.joining(", ", "<", ">"));
        return new Source(declared + arguments, () -> {
            String value = "new " + actual + arguments + "()";
            for (int size = random.nextInt(4); size > 0; size--) {
                value = Arrays.stream(parts)
                        .map(part -> part.value().get())
                        .collect(Collectors.joining(", ", "with(" + value + ", ", ")"));
            }
            return value;
        });
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    /** All that a program could see of a value: its items in order, and how each collection will order new ones. */
    private static Object describe(Object value) {
        return switch (value) {
            case Collection<?> items ->
                List.of(
                        kindOf(items),
                        items.stream().map(RandomShapesTest::describe).toList());
            case Map<?, ?> map ->
                List.of(kindOf(map), describe(List.copyOf(map.keySet())), describe(List.copyOf(map.values())));
            case Optional<?> optional -> optional.map(RandomShapesTest::describe);
            case Record record ->
                Arrays.stream(RecordType.of(record.getClass()).components(record))
                        .map(RandomShapesTest::describe)
                        .toList();
            default -> value;
        };
    }

    private static Class<?> kindOf(Object collection) {
        return collection instanceof List ? List.class : collection.getClass();
    }

    private Object shuffled(Object plain) {
        if (plain instanceof Map<?, ?> map) {
            List<Object> keys = new ArrayList<>(map.keySet());
            Collections.shuffle(keys, random);
            Map<Object, Object> fields = new LinkedHashMap<>();
            keys.forEach(key -> fields.put(key, shuffled(map.get(key))));
            return fields;
        }
        return plain instanceof List<?> items
                ? items.stream().map(this::shuffled).toList()
                : plain;
    }

    /** Plain data does not say whether a {@code Collection} was a set. */
    private static List<String> unordered(Object value) {
        return Arrays.stream(String.valueOf(value).split("[\\[\\]{}, =]+"))
                .sorted()
                .toList();
    }
}
