package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.LibraryJars.GSON;
import static dev.vatline.runtime.program.LibraryJars.GUAVA;
import static dev.vatline.runtime.program.LibraryJars.JACKSON_2;
import static dev.vatline.runtime.program.LibraryJars.JACKSON_3;
import static dev.vatline.runtime.program.LibraryJars.KOTLIN;
import static dev.vatline.runtime.program.LibraryJars.LANG;
import static dev.vatline.runtime.program.LibraryJars.MONEY;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Names;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A jar is not deployed if a library could carry state from one turn to another. */
@Isolated
class LibraryStateTest {
    private record Library(List<Class<?>> jars, String imports) {}

    private static final Map<String, Library> LIBRARIES = Map.of(
            "guava",
                    new Library(
                            GUAVA,
                            "com.google.common.base.* com.google.common.collect.* com.google.common.hash.* java.util.function.Supplier"),
            "gson", new Library(GSON, "com.google.gson.* com.google.gson.reflect.*"),
            "jackson2",
                    new Library(
                            JACKSON_2,
                            "com.fasterxml.jackson.databind.* com.fasterxml.jackson.databind.module.* com.fasterxml.jackson.core.*"),
            "jackson3", new Library(JACKSON_3, "tools.jackson.databind.* tools.jackson.databind.json.*"),
            "kotlin", new Library(KOTLIN, "kotlin.* kotlin.collections.* kotlin.enums.* kotlin.text.*"),
            "lang",
                    new Library(
                            LANG,
                            "org.apache.commons.lang3.builder.* org.apache.commons.lang3.mutable.* org.apache.commons.lang3.tuple.*"),
            "money", new Library(MONEY, "org.joda.money.* org.iban4j.*"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            guava    | Supplier<List<Object>> S = Suppliers.memoize(ArrayList::new)  | S.get().add(1);            | app.App.S
            guava    | List<List<Object>> S = ImmutableList.of(new ArrayList<>())    | S.get(0).add(1);           | app.App.S
            guava    | Iterator<Integer> S = Iterators.cycle(1, 2)                   | result = S.next();         | app.App.S
            lang     | MutableInt S = new MutableInt()                               | List.of(S).forEach(MutableInt::increment); | app.App.S
            lang     | Pair<String, int[]> S = Pair.of("a", new int[1])              | S.getRight()[0]++;         | app.App.S
            kotlin   | Lazy<Instant> S = LazyKt.lazy(() -> now())                    | result = S.getValue();     | app.App.S
            gson     | Gson S = new GsonBuilder().setFieldNamingStrategy(FieldNamingPolicy.IDENTITY).registerTypeAdapter(Long.class, new JsonSerializer<Long>() { int n; public JsonElement serialize(Long v, java.lang.reflect.Type t, JsonSerializationContext c) { return new JsonPrimitive(n++); } }).create() | result = S.toJson(1L); | app.App.S
            jackson2 | ObjectMapper S = new ObjectMapper() | result = S.enable(SerializationFeature.INDENT_OUTPUT).writeValueAsString(1); | com.fasterxml.jackson.databind.ObjectMapper.enable
            lang     | int S = 1 | ToStringBuilder.setDefaultStyle(ToStringStyle.JSON_STYLE); | org.apache.commons.lang3.builder.ToStringBuilder.setDefaultStyle
            lang     | int S = 1 | ToStringStyle.getRegistry().put("a", 1); | org.apache.commons.lang3.builder.ToStringStyle.getRegistry
            jackson2 | int S = 1 | com.fasterxml.jackson.core.io.CharTypes.get7BitOutputEscapes()[47] = -1; | com.fasterxml.jackson.core.io.CharTypes.get7BitOutputEscapes
            money    | int S = 1 | CurrencyUnit.registerCurrency("BTC", -1, 8, true);         | org.joda.money.CurrencyUnit.registerCurrency
            """)
    void whatAFailedTurnWouldLeaveInALibraryIsRefusedUnlessVouchedFor(
            String library, String field, String body, String name) {
        byte[] jar = jar(library, field, body);
        LoadedProgram program = LoadedProgram.load(jar);

        assertThatThrownBy(() -> program.requireDeployable(() -> jar, new Vouches(List.of("cache:app.Ap"))))
                .hasMessageEndingWith("--vouch cache:" + name);
        assertThat(program.requireDeployable(() -> jar, new Vouches(List.of("cache:" + name))))
                .isSameAs(program);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            guava    | List<Object> S = List.of(Splitter.on(",").trimResults(), Joiner.on(",").skipNulls(), Hashing.sha256(), Range.atLeast(1), Ordering.natural().reverse(), ImmutableTable.of(1, 2, 3), ImmutableMultimap.of(1, 2), ImmutableBiMap.of(1, 2), ImmutableRangeSet.of(Range.closed(1, 2)), ImmutableSortedSet.of(1)) | result = S.size(); | 10
            guava    | RangeMap<Integer, String> S = ImmutableRangeMap.of(Range.atMost(9), "low") | result = S.get(3); | low
            guava    | Joiner S = Joiner.on("-") | var text = new StringBuilder(); S.appendTo(text, 1, 2); result = "" + text; | 1-2
            gson     | Gson S = new GsonBuilder().serializeNulls().create(); static final TypeToken<List<Long>> T = new TypeToken<>() {} | result = S.toJson(S.fromJson("[1]", T)); | [1]
            jackson2 | ObjectMapper S = make(); static ObjectMapper make() { var made = new ObjectMapper(); made.registerModule(new SimpleModule().addSerializer(Long.class, new JsonSerializer<Long>() { public void serialize(Long v, JsonGenerator out, SerializerProvider all) throws java.io.IOException { out.writeNumber(-v); } })); return made; } | result = S.writeValueAsString(1L); | -1
            jackson3 | ObjectWriter S = JsonMapper.builder().build().writer() | result = S.writeValueAsString(1); | 1
            kotlin   | Map<String, Integer> S = MapsKt.mapOf(new Pair<>("a", 4), new Pair<>("b", 9)) | result = MapsKt.getValue(S, "b"); | 9
            kotlin   | List<Object> S = List.of(EnumEntriesKt.enumEntries(Month.values()), new Regex("a"), new Pair<>(1, 2), CollectionsKt.emptyList(), new kotlin.ranges.IntRange(1, 2)) | result = S.size(); | 5
            money    | CurrencyUnit S = CurrencyUnit.registerCurrency("BTC", -1, 8, true) | result = "" + Money.parse("BTC 1"); | BTC 1.00000000
            money    | Iban S = Iban.valueOf("DE89370400440532013000") | result = S.getBankCode(); | 37040044
            """)
    void theUsualConstantsNeedNoOption(String library, String field, String body, String result) {
        assertThat(run(jar(library, field, body))).hasToString(result);
    }

    /** Each row has the members of a library's class that no list mentions. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            static int n; public static int next() { return ++n; }                                              | Lib.n
            static final int[] N = {0}; public static int next() { return ++N[0]; }                             | Lib.N
            static final ThreadLocal<int[]> N = ThreadLocal.withInitial(() -> new int[1]); public static int next() { return ++N.get()[0]; } | Lib.N
            static final Lib ONE = new Lib(); int n; public static int next() { return ++ONE.n; }               | Lib.ONE
            enum Ids { ALL; int n; } public static int next() { return ++Ids.ALL.n; }                           | Lib.Ids.ALL
            static int n; static final IntSupplier NEXT = Lib::add; static int add() { return ++n; } public static int next() { return NEXT.getAsInt(); } | Lib.n
            static int n; static class Plug { static final Object ID = ++n; } public static int next() { return n; } | Lib.n
            """)
    void anotherLibrarysStateIsRefusedByName(String members, String name) {
        byte[] jar = withLibrary(members);
        assertThatThrownBy(() -> run(jar)).hasMessageContaining("--vouch cache:app.App." + name);
        assertThat(run(jar, "cache:app.App.Lib")).isNotNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            static final int[] N = {7}; public static int next() { return N[0]; }
            static int n = 7; public static void set(int to) { n = to; } public static int next() { return n; }
            static final Map<String, Integer> N = new HashMap<>(); static { add("a", 7); } static void add(String k, int v) { N.put(k, v); } public static int next() { return N.get("a"); }
            static final Lib ONE = new Lib(7); private int n; public Lib(int given) { n = given; } public static int next() { return ONE.n; }
            """)
    void aLibraryThatProvablyHasOnlyConstantsNeedsNoOption(String members) {
        assertThat(run(withLibrary(members))).isEqualTo(7L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Lib.class.getDeclaredField(\"n\").setInt(null, n + 1)",
                "Lib.class.getDeclaredMethod(\"add\").invoke(null)",
                "((int[]) Lib.class.getDeclaredField(\"N\").get(null))[0]++",
                "java.lang.invoke.MethodHandles.lookup().findStaticSetter(Lib.class, \"n\", int.class).invoke(n + 1)"
            })
    void aLibraryThatReflectsNeedsTheDeployersWord(String change) {
        byte[] jar = withLibrary("static int n; static final int[] N = {0}; static void add() { n++; }"
                + " public static int next() { try { " + change + "; } catch (Throwable _) {} return n + N[0]; }");
        assertThatThrownBy(() -> run(jar)).hasMessageContaining("--vouch cache:java.lang.");
        assertThat(run(jar, "cache:java.lang")).isEqualTo(1L);
    }

    @Test
    void theRegistryRefusesSuchAJar() {
        Bench host = Bench.onClassPath();
        byte[] jar = withLibrary("static int n; public static int next() { return ++n; }");
        List<Act.Await> steps =
                Bench.acts(host.call(Names.host(0), "release", "app", jar, FrontDesk.Intent.DEPLOY), Act.Await.class);
        host.settle(steps.getLast().promises()[0], Outcome.Data.NOTHING);
        assertThat(host.resume(steps.get(steps.size() - 2)).outcome().toString())
                .contains("ProgramRefused", "the static field n holds a value that app.App$Lib (App.java:6) sets");
    }

    /** Kotlin's compiler loads the table of a {@code when} after its index, and swaps the two. */
    @Test
    void anArrayIsFollowedThroughASwap() {
        assertThat(run(withSwaps("result = N[0];", Opcode.IALOAD))).isEqualTo(7L);
        assertThatThrownBy(() -> run(withSwaps("Arrays.fill(N, 1);", Opcode.INVOKESTATIC)))
                .hasMessageContaining("the static field N holds an array");
    }

    /** Puts two swaps before the first instruction of a kind. */
    private static byte[] withSwaps(String body, Opcode before) {
        Map<String, byte[]> files = LibraryJars.classes("", body, "static final int[] N = {7};");
        boolean[] isDone = {false};
        ClassTransform swapping = ClassTransform.transformingMethodBodies((out, element) -> {
            if (!isDone[0] && element instanceof Instruction instruction && instruction.opcode() == before) {
                out.swap().swap();
                isDone[0] = true;
            }
            out.with(element);
        });
        files.compute(
                "app/App.class",
                (_, bytes) -> ClassFile.of().transformClass(ClassFile.of().parse(bytes), swapping));
        return Jars.zip(files);
    }

    @Test
    void stateThatALaterReleaseOfAListedLibraryAddsIsRefused() {
        ClassDesc ids = ClassDesc.of("com.google.common.base.Ids");
        byte[] added = ClassFile.of()
                .build(
                        ids,
                        type -> type.withField(
                                "last", ConstantDescs.CD_int, ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC));
        Map<String, byte[]> files =
                LibraryJars.classes("", "result = ++Lib.last;", "public static class Lib { static int last; }");
        ClassTransform redirecting = ClassTransform.transformingMethodBodies((out, element) -> {
            if (element instanceof FieldInstruction access && access.name().equalsString("last")) {
                out.fieldAccess(access.opcode(), ids, "last", ConstantDescs.CD_int);
            } else {
                out.with(element);
            }
        });
        files.compute(
                "app/App.class",
                (_, bytes) -> ClassFile.of().transformClass(ClassFile.of().parse(bytes), redirecting));
        files.put("META-INF/lib/guava.jar", Jars.zip(Map.of("com/google/common/base/Ids.class", added)));
        byte[] jar = LibraryJars.withLibMovedOut(files);

        assertThatThrownBy(() -> run(jar)).hasMessageContaining("--vouch cache:com.google.common.base.Ids.last");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "static long n; static long add() { return n++; } public static void use(int by) { add(); }",
                "static int n; public static int use(int by) { return n += by; }",
                "static int n; public static void use(int to) { n = to; }",
                "static int n; public static int use(int to) { return n = 3 * n + to; }",
                "static final int[] n = {0}; public static int use(int by) { return n[0] += by; }",
                "static final List<Integer> n = new ArrayList<>(); public static void use(int one) { n.add(one); }"
            })
    void aNewFieldOfAListedLibraryThatHoldsStateIsRefusedButStopsNoDeployedProgram(String members) {
        byte[] jar = withListedLibrary(members);

        assertThatThrownBy(() -> run(jar)).hasMessageContaining("--vouch cache:kotlin.Next.n");
        LoadedProgram program = LoadedProgram.load(jar);
        assertThat(program.requireStillFit(() -> jar)).isSameAs(program);
        assertThat(program.unreviewedFields(() -> jar)).containsExactly("kotlin.Next.n");
        assertThat(run(jar, "cache:kotlin.Next")).isEqualTo(1L);
    }

    @Test
    @ExpectedToFail(value = "A listed library's enums are taken for constants", withExceptions = AssertionError.class)
    void aNewEnumOfAListedLibraryThatHoldsStateIsRefused() {
        byte[] jar = withListed("enum", "ONE; int n; public static void use(int by) { ONE.n += by; }");

        assertThatThrownBy(() -> run(jar)).hasMessageContaining("--vouch cache:kotlin.Next.ONE");
    }

    @Test
    void aNewFieldOfAListedLibraryThatIsOnlyReadNeedsNoOption() {
        assertThat(run(withListedLibrary(
                        "static final int[] N = {7}; public static int use(int at) { return N[at - 1]; }")))
                .isEqualTo(1L);
    }

    /** After a library's upgrade, review the fields that this names, and add them to {@code reviewed-fields.txt}. */
    @ParameterizedTest
    @ValueSource(strings = {"guava", "gson", "jackson2", "jackson3", "kotlin", "lang", "money"})
    void everyStaticFieldOfAReviewedReleaseIsListed(String library) {
        Libraries libraries = new Jar(jar(library, "int S = 1", "")).libraries();

        assertThat(libraries.models(ReviewedLibraries::has))
                .isNotEmpty()
                .allSatisfy(type -> assertThat(ReviewedFields.unlistedIn(type))
                        .as(type.thisClass().asInternalName())
                        .isEmpty());
    }

    private static byte[] withListedLibrary(String members) {
        return withListed("class", members);
    }

    /** Moves a library's class into a listed package, under a name of the same length. */
    private static byte[] withListed(String kind, String members) {
        Map<String, byte[]> files = LibraryJars.classes(
                "", "Lib.use(1); result = 1;", "public static " + kind + " Lib { " + members + " }");
        files.replaceAll((_, bytes) -> new String(bytes, ISO_8859_1)
                .replace("app/App$Lib", "kotlin/Next")
                .getBytes(ISO_8859_1));
        files.put("META-INF/lib/kotlin.jar", Jars.zip(Map.of("kotlin/Next.class", files.remove("app/App$Lib.class"))));
        return Jars.zip(files);
    }

    private static byte[] withLibrary(String members) {
        return LibraryJars.withLibMovedOut(
                LibraryJars.classes("", "result = Lib.next();", "public static class Lib { " + members + " }"));
    }

    private static byte[] jar(String name, String field, String body) {
        Library library = LIBRARIES.get(name);
        return LibraryJars.jar(library.jars, library.imports, body, "static final " + field + ";");
    }

    private static Object run(byte[] jar, String... vouched) {
        Bench bench = LibraryJars.bench(
                LoadedProgram.load(jar).requireDeployable(() -> jar, new Vouches(List.of(vouched))), "app");
        return bench.ask(bench.create("app.App"), "run");
    }
}
