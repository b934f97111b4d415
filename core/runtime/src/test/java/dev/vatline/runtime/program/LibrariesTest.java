package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.LibraryJars.GUAVA;
import static dev.vatline.runtime.program.LibraryJars.JACKSON_2;
import static dev.vatline.runtime.program.LibraryJars.JACKSON_3;
import static dev.vatline.runtime.program.LibraryJars.LANG;
import static dev.vatline.runtime.program.LibraryJars.MONEY;
import static dev.vatline.runtime.program.LibraryJars.jar;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Names;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Topology;
import dev.vatline.runtime.VatRuntime;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.MarkerFactory;

/** Real libraries, in deployed programs. Each sample's body is on line 4 of its source. */
@Isolated
@Tag("long")
class LibrariesTest {

    private static final String CACHE =
            "static final Supplier<List<Object>> SEEN = com.google.common.base.Suppliers.memoize(ArrayList::new);";

    private static final String CONVERSIONS = """
            public record Amount(String currency, BigDecimal amount) {}
            public static class Moneys implements Conversion<Money, Amount> {
              public Amount save(Money money) { return new Amount(money.getCurrencyUnit().getCode(), money.getAmount().abs()); }
              public Money restore(Amount saved) { return Money.of(CurrencyUnit.of(saved.currency), saved.amount); }
            }
            public static class Ibans implements Conversion<Iban, String> {
              public String save(Iban iban) { return iban.toString(); }
              public Iban restore(String saved) { return Iban.valueOf(saved); }
            }
            """;

    @Test
    void guavaHasCollectionsCachesAndHashes() {
        assertThat(run(
                        GUAVA,
                        "com.google.common.collect.* com.google.common.cache.* com.google.common.hash.*",
                        """
                        LoadingCache<Integer, Integer> squares =
                            CacheBuilder.newBuilder().maximumSize(10).recordStats().build(CacheLoader.from(n -> n * n));
                        Multimap<Integer, String> byLength = Multimaps.index(NAMES, String::length);
                        result = byLength + " " + squares.getUnchecked(7) + " " + Range.closed(1, 5).contains(3) + " "
                            + Hashing.sha256().hashUnencodedChars("a").toString().length() + " "
                            + NAMES.stream().sorted(Ordering.natural().reversed()).collect(ImmutableSet.toImmutableSet());
                        """,
                        """
                        static final ImmutableList<String> NAMES = ImmutableList.of("ann", "bob", "cleo");
                        """))
                .isEqualTo("{3=[ann, bob], 4=[cleo]} 49 true 64 [cleo, bob, ann]");
    }

    @Test
    void commonsLangCanReflectOnTheProgram() {
        assertThat(run(
                        LANG,
                        "org.apache.commons.lang3.* org.apache.commons.lang3.builder.*",
                        """
                        result = StringUtils.leftPad("7", 3, '0') + SystemUtils.isJavaVersionAtLeast(JavaVersion.JAVA_17)
                            + ToStringBuilder.reflectionToString(new Point(), ToStringStyle.JSON_STYLE);
                        """,
                        "static class Point { private int x = 1; }"))
                .isEqualTo("007true{\"x\":1}");
    }

    @ParameterizedTest
    @CsvSource({"com.fasterxml.jackson", "tools.jackson"})
    void jacksonReadsAndWritesTheProgramsClasses(String root) {
        String imports = "%s.databind.* %1$s.core.type.* com.fasterxml.jackson.annotation.*".formatted(root);

        assertThat(run(root.startsWith("com") ? JACKSON_2 : JACKSON_3, imports, """
                        List<Order> orders = JSON.readValue("[{\\"ref\\":\\"a\\",\\"lines\\":[{\\"sum\\":1.50}]}]", ORDERS);
                        result = JSON.writeValueAsString(orders) + JSON.readTree("{\\"n\\":2}").get("n").asInt();
                        """, """
                        static final ObjectMapper JSON = new ObjectMapper();
                        static final TypeReference<List<Order>> ORDERS = new TypeReference<>() {};
                        record Order(@JsonProperty("ref") String id, List<Line> lines) {}
                        static class Line { public BigDecimal sum; }
                        """))
                .isEqualTo("[{\"ref\":\"a\",\"lines\":[{\"sum\":1.50}]}]2");
    }

    @Test
    void convertedTypesAreSavedInFieldsRowsAndKeys() {
        Bench bench = bench(
                MONEY,
                "org.joda.money.* org.iban4j.*",
                """
                total = total.plus(Money.parse(count < 3 ? "EUR 1.25" : "EUR -9"));
                paid.put(Iban.valueOf("DE89370400440532013000"), total);
                result = List.of(total, paid.read(paid.all(), 9).rows().getFirst().key().getBankCode());
                """,
                "Money total = Money.zero(CurrencyUnit.EUR); final Table<Iban, Money> paid = table();" + CONVERSIONS);
        long app = bench.create("app.App");
        bench.ask(app, "run");

        assertThat(bench.ask(app, "run")).hasToString("[{currency=EUR, amount=2.50}, 37040044]");
        assertThatThrownBy(() -> bench.ask(app, "run")).hasMessageContaining("Moneys would not restore this Money");
    }

    @Test
    void aLibrarysTypeNeedsAConversionToBeSaved() {
        assertThatThrownBy(() -> bench(MONEY, "org.joda.money.*", "", "Money total;"))
                .hasMessageContainingAll("org.joda.money.Money is not a value", "Conversion");
    }

    @Test
    void theJdkSignsAndVerifies() {
        assertThat(run(
                        List.of(),
                        "javax.crypto.* javax.crypto.spec.* java.security.* java.security.spec.*",
                        """
                        Mac mac = Mac.getInstance("HmacSHA256"); mac.init(KEY);
                        byte[] digest = mac.doFinal("what do ya want for nothing?".getBytes());
                        Signature signer = Signature.getInstance("Ed25519");
                        KeyFactory keys = KeyFactory.getInstance("Ed25519");
                        signer.initSign(keys.generatePrivate(new EdECPrivateKeySpec(NamedParameterSpec.ED25519, new byte[32])));
                        signer.update(digest); byte[] signature = signer.sign();
                        signer.initVerify(keys.generatePublic(new X509EncodedKeySpec(HexFormat.of().parseHex(
                            "302a300506032b65700321003b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29"))));
                        signer.update(digest);
                        result = HexFormat.of().formatHex(digest, 0, 4) + signer.verify(signature);
                        """,
                        "static final SecretKeySpec KEY = new SecretKeySpec(\"Jefe\".getBytes(), \"HmacSHA256\");"))
                .isEqualTo("5bdcc146true");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            XPathFactory.newInstance().newXPath().evaluate("/a", DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(new InputSource(in)))
            stream(XMLInputFactory.newFactory().createXMLStreamReader(in))
            sax(in)
            """)
    void xmlReadersReadTextButNoFile(String reading, @TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("outside.txt"), "outside");
        Bench bench = bench(
                List.of(),
                "java.io.* javax.xml.parsers.* javax.xml.stream.* javax.xml.xpath.* org.xml.sax.*",
                """
                Reader in = new StringReader(count == 1 ? "<a>paid</a>" : "<!DOCTYPE a [<!ENTITY e SYSTEM '%s'>]><a>&e;</a>");
                result = %s;
                """.formatted(file.toUri(), reading),
                """
                String stream(XMLStreamReader in) throws Exception {
                  while (in.next() != XMLStreamConstants.START_ELEMENT) {} return in.getElementText(); }
                String sax(Reader in) throws Exception { StringBuilder text = new StringBuilder();
                  SAXParserFactory.newInstance().newSAXParser().parse(new InputSource(in), new org.xml.sax.helpers.DefaultHandler() {
                    public void characters(char[] chars, int from, int length) { text.append(chars, from, length); } });
                  return text.toString(); }
                """);
        long app = bench.create("app.App");

        assertThat(bench.ask(app, "run")).isEqualTo("paid");
        assertThatThrownBy(() -> bench.ask(app, "run")).hasMessageContaining("accessExternalDTD");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SystemUtils.getJavaIoTmpDir();                                      | (SystemUtils.java:  | new java.io.File is not allowed
            ThreadUtils.sleepQuietly(Duration.ZERO);                            | (ThreadUtils.java:  | java.lang.Thread.sleep is not allowed
            MethodUtils.invokeStaticMethod(System.class, "getenv");             | java.lang.System    | getenv is not allowed
            ConstructorUtils.invokeConstructor(ClassUtils.getClass("java.lang.Thread")); | new java.lang.Thread | is not allowed
            FieldUtils.readField(directory(), "scope", true);                   | HostDirectory.scope | is not allowed
            """)
    void aLibrarysForbiddenCallFailsWhenItRuns(String body, String place, String reason) {
        assertThatThrownBy(() -> run(LANG, "org.apache.commons.lang3.* org.apache.commons.lang3.reflect.*", body, ""))
                .hasMessageContainingAll("NotAllowed", place, reason, "(App.java:4)");
    }

    @Test
    void aLibrarysContainerThatCanChangeIsRefusedInAStaticField() {
        assertThatThrownBy(() -> run(GUAVA, "com.google.common.collect.*", "", """
                        static final Multimap<String, String> SEEN = ArrayListMultimap.create();
                        """))
                .hasMessageContaining("the static field SEEN holds a com.google.common.collect.ArrayListMultimap");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Cache<String, Long> SHARED = CacheBuilder.newBuilder().build() | SHARED.get("a", () -> now().toEpochMilli());
            Stopwatch SHARED = Stopwatch.createUnstarted()                 | SHARED.start();
            MutableInt SHARED = new MutableInt()                           | result = SHARED.incrementAndGet();
            MutableObject<Object> SHARED = new MutableObject<>()           | var same = SHARED; same.setValue(count > 1 ? this : 1);
            """)
    void aLibrarysObjectThatWouldCarryStateBetweenTurnsIsRefused(String field, String body) {
        assertThatThrownBy(() -> run(
                        field.startsWith("Mutable") ? LANG : GUAVA,
                        field.startsWith("Mutable")
                                ? "org.apache.commons.lang3.mutable.*"
                                : "com.google.common.cache.* com.google.common.base.Stopwatch",
                        body,
                        "static final " + field + ";"))
                .hasMessageContainingAll("the static field SHARED holds", "vats cannot share mutable state");
    }

    @Test
    void aStaticCacheThatAnEarlierReleaseDeployedParksItsVatsUntilItIsCorrected() {
        byte[] jar = jar(
                GUAVA,
                "com.google.common.cache.*",
                "RATES.put(1, 7); result = RATES.getIfPresent(1);",
                "static final Cache<Integer, Integer> RATES = CacheBuilder.newBuilder().build();");
        byte[] corrected = jar(GUAVA, "com.google.common.cache.*", "result = 7;", "");
        Bench kernel = new Bench(
                "app",
                new VatRuntime(Topology.fixed(List.of("east")), Bench.class.getClassLoader()).programs(Settings.DEFAULT)
                        ::run);
        Consumer<byte[]> install = version ->
                kernel.ask(Names.host(0), "install", "app", Jar.digest(version), null, List.of(), List.of(version));
        install.accept(corrected);
        long vat = kernel.create("app.App");
        install.accept(jar);
        Turn waiting = kernel.call(vat, "run");
        assertThat(waiting.isParked()).isTrue();
        assertThat(waiting.outcome().toString()).contains("the static field RATES holds");
        install.accept(corrected);
        assertThat(kernel.ask(vat, "run")).isEqualTo(7L);

        Bench host = Bench.onClassPath();
        List<Act.Await> steps =
                Bench.acts(host.call(Names.host(0), "release", "app", jar, FrontDesk.Intent.DEPLOY), Act.Await.class);
        host.settle(steps.getLast().promises()[0], Outcome.Data.NOTHING);
        assertThat(host.resume(steps.get(steps.size() - 2)).outcome().toString())
                .contains("the static field RATES holds");
    }

    @Test
    void aLibrarysConstantCanBeAddedToAndALocalObjectChanged() {
        assertThat(run(
                        LANG,
                        "org.apache.commons.lang3.math.* org.apache.commons.lang3.mutable.*",
                        "MutableInt mine = new MutableInt(); mine.add(ONE); result = HALF.add(HALF) + \" \" + mine;",
                        "static final Fraction HALF = Fraction.ONE_HALF; static final Fraction ONE = Fraction.ONE;"))
                .isEqualTo("1/1 1");
    }

    @ParameterizedTest
    @CsvSource({"com.fasterxml.jackson", "tools.jackson"})
    void aLibraryCannotChangeAConstant(String root) {
        Bench bench = bench(root.startsWith("com") ? JACKSON_2 : JACKSON_3, root + ".databind.*", """
                Limits limits = count == 1 ? new Limits(5) : ALL.get("usual");
                JSON.readerForUpdating(limits).readValue("{\\"daily\\": 9}");
                result = limits.daily;
                """, """
                static final ObjectMapper JSON = new ObjectMapper();
                static final class Limits {
                  @com.fasterxml.jackson.annotation.JsonProperty final long daily;
                  Limits(long daily) { this.daily = daily; } }
                static final Map<String, Limits> ALL = Map.of("usual", new Limits(1));
                public Promise<String> other() { return Promise.of("" + ALL.get("usual").daily); }
                """);
        long app = bench.create("app.App");
        assertThat(bench.ask(app, "run")).isEqualTo(9L);
        assertThatThrownBy(() -> bench.ask(app, "run")).hasMessageContaining("changing this Limits is not allowed");
        assertThat(bench.ask(app, "other")).isEqualTo("1");
    }

    /** Threads that shared classes could each start one of two initializers that need each other, and wait for good. */
    @Test
    void programsAndThreadsShareNoClassesOfALibrary() throws Exception {
        LoadedProgram jar = load(GUAVA, "", "result = SEEN.get().size(); SEEN.get().add(1);", CACHE);
        Bench bench = LibraryJars.bench(jar, "app");
        long app = bench.create("app.App");
        bench.ask(app, "run");
        assertThat(bench.ask(app, "run")).isEqualTo(1L);

        Bench rival = LibraryJars.bench(jar, "rival");
        assertThat(rival.ask(rival.create("app.App"), "run")).isEqualTo(0L);
        FutureTask<Object> elsewhere = new FutureTask<>(() -> bench.ask(app, "run"));
        Thread.ofPlatform().start(elsewhere);
        assertThat(elsewhere.get()).isEqualTo(0L);
    }

    /** This JVM has 256 MiB, and exits if it runs out. */
    @Test
    void aCacheWithNoBoundIsDroppedBeforeItFillsTheHeap() {
        Bench bench = bench(
                GUAVA, "", "for (int i = 0; i < 100; i++) SEEN.get().add(new byte[10_000]); result = count;", CACHE);
        long app = bench.create("app.App");
        for (long turn = 1; turn <= 400; turn++) {
            assertThat(bench.ask(app, "run")).isEqualTo(turn);
        }
    }

    @Test
    void classesThatAnAbortHasReplacedAreUnloaded() throws InterruptedException {
        LoadedProgram jar = load(
                JACKSON_2,
                "com.fasterxml.jackson.databind.*",
                "result = JSON.readValue(\"1e999999\", BigDecimal.class);",
                "static final ObjectMapper JSON = new ObjectMapper();");
        Bench bench = LibraryJars.bench(jar, "app");
        long app = bench.create("app.App");
        var replaced = new WeakReference<>(jar.codeOf("app").durableClass("app.App"));
        assertThatThrownBy(() -> bench.ask(app, "run")).hasMessageContaining("TurnAborted");
        bench.create("app.App");

        // The JIT compiler holds a class while it works on it.
        for (int tries = 0; tries < 300 && !replaced.refersTo(null); tries++) {
            System.gc();
            Thread.sleep(100);
        }
        assertThat(replaced.get()).isNull();
    }

    /** The table and the turn are each within the limit of 32 MiB, and together they are not. */
    @Test
    void initializersThatRunAgainAfterAnAbortAreNotChargedToATurn() {
        Bench bench = bench(GUAVA, "", "result = Table.TEXT.length() + new byte[20 << 20].length;", """
                static class Table { static final String TEXT = "" + new byte[20 << 20].length; }
                public Promise<String> other() {
                  return Promise.of(com.google.common.base.Strings.repeat("x", 1 << 30)); }
                """);
        long app = bench.create("app.App");
        Object before = bench.ask(app, "run");
        assertThatThrownBy(() -> bench.ask(app, "other")).hasMessageContaining("TurnAborted");
        assertThat(bench.ask(app, "run")).isEqualTo(before);
    }

    @Test
    void aMarkerIsNotKeptByTheNode() {
        run(List.of(), "", "org.slf4j.MarkerFactory.getMarker(\"order 7\");", "");
        assertThat(MarkerFactory.getIMarkerFactory().exists("order 7")).isFalse();
    }

    @Test
    void noScoutPutsARowThatSeemsAbsentIntoACache() {
        Bench bench = bench(
                GUAVA,
                "com.google.common.cache.*",
                "result = CACHE.get().get(1, () -> String.valueOf(rows.get(\"rate\")));",
                """
                static final Supplier<Cache<Integer, String>> CACHE =
                    com.google.common.base.Suppliers.memoize(() -> CacheBuilder.newBuilder().build());
                final Table<String, String> rows = table();
                public Promise<String> other() { rows.put("rate", "3%"); return Promise.of(""); }
                """);
        long app = bench.create("app.App");
        bench.isScout = true;
        bench.call(app, "run");
        bench.isScout = false;
        bench.ask(app, "other");
        assertThat(bench.ask(app, "run")).isEqualTo("3%");
    }

    /** A memoizing supplier stands for a cache inside a library, which its deployer has vouched for. */
    @Test
    void cachesAreDroppedWhenATurnIsAbortedInALibraryAndAKeptTableIsUseless() {
        Bench bench = bench(GUAVA, "com.google.common.cache.*", """
                Cache<Integer, Table<String, String>> cache = CACHE.get();
                result = cache.size(); cache.put(count, rows);
                if (count == 3) cache.get(9, () -> { while (true) {} });
                """, """
                static final Supplier<Cache<Integer, Table<String, String>>> CACHE =
                    com.google.common.base.Suppliers.memoize(() -> CacheBuilder.newBuilder().build());
                final Table<String, String> rows = table();
                public Promise<String> other() { return Promise.of(CACHE.get().getIfPresent(1).get("secret")); }
                """);
        long app = bench.create("app.App");
        bench.ask(app, "run");
        assertThatThrownBy(() -> bench.ask(bench.create("app.App"), "other")).hasMessageContaining("another turn");
        assertThat(bench.ask(app, "run")).isEqualTo(1L);

        assertThatThrownBy(() -> bench.ask(app, "run")).hasMessageContaining("TurnAborted");

        assertThat(bench.ask(bench.create("app.App"), "run")).isEqualTo(0L);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DocumentBuilderFactory.newInstance().setFeature(APACHE + "xinclude", true);
            DocumentBuilderFactory.newInstance().setAttribute(APACHE + "xinclude", true);
            DocumentBuilderFactory.newInstance().setFeature(APACHE + "continue-after-fatal-error", true);
            DocumentBuilderFactory.newInstance().setFeature(APACHE + "validation/schema", true);
            DocumentBuilderFactory.newInstance().setAttribute(XMLConstants.ACCESS_EXTERNAL_DTD, null);
            DocumentBuilderFactory.newInstance().setAttribute(XMLConstants.ACCESS_EXTERNAL_DTD, "all");
            SAXParserFactory.newInstance().setFeature(APACHE + "xinclude", true);
            SAXParserFactory.newInstance().newSAXParser().getXMLReader().setFeature(APACHE + "xinclude", true);
            XMLInputFactory.newFactory().setProperty(XMLConstants.ACCESS_EXTERNAL_DTD, null);
            XPathFactory.newInstance().setFeature("jdk.xml.enableExtensionFunctions", true);
            XPathFactory.newInstance().newXPath().compile("concat('\\"', system-property ('user.dir'))");
            XPathFactory.newInstance().newXPath().evaluate("system-property('user.dir')", (Object) null);
            """)
    void anXmlSettingThatCouldReachTheNodeIsRefused(String body) {
        assertThatThrownBy(() -> runXml(body)).hasMessageContainingAll("NotAllowed", "(App.java:4)");
    }

    @Test
    void theUsualXmlSettingsAreAllowed() {
        assertThat(runXml("""
                var documents = DocumentBuilderFactory.newInstance();
                documents.setFeature(XMLConstants.FEATURE_SECURE_PROCESSING, true);
                documents.setFeature(APACHE + "disallow-doctype-decl", true);
                documents.setFeature(APACHE + "xinclude", false);
                documents.setFeature("http://xml.org/sax/features/external-general-entities", false);
                documents.setAttribute(XMLConstants.ACCESS_EXTERNAL_SCHEMA, "");
                documents.setAttribute("jdk.xml.maxElementDepth", "9");
                XMLInputFactory.newFactory().setProperty(XMLInputFactory.IS_COALESCING, true);
                var text = new java.io.StringReader("<system-property>on</system-property>");
                result = XPathFactory.newInstance().newXPath().evaluate("concat(/system-property, ' system-property(')",
                    documents.newDocumentBuilder().parse(new org.xml.sax.InputSource(text)));
                """)).isEqualTo("on system-property(");
    }

    @Test
    void aLibraryReadsNoSettingOfTheNodeAndChangesNoZone() {
        String imports = "org.apache.commons.lang3.* org.apache.commons.lang3.reflect.*";
        for (String call : List.of(
                "Integer.class, \"getInteger\", \"sun.arch.data.model\"",
                "ClassUtils.getClass(\"java.time.zone.ZoneRulesProvider\"), \"refresh\"")) {
            String body = "MethodUtils.invokeStaticMethod(%s);".formatted(call);
            assertThatThrownBy(() -> run(LANG, imports, body, "")).hasMessageContaining("is not allowed");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Cipher.getInstance(KIND).init(1, new SecretKeySpec("a".getBytes(), KIND), new PBEParameterSpec(new byte[16], 2_000_000_000));
            verify(400_000);
            com.google.common.collect.Sets.newConcurrentHashSet().addAll(IntStream.range(0, 200_000).mapToObj(n -> List.of(n, -31 * n)).toList());
            """)
    void oneSlowCallIntoCryptographyOrAConcurrentCollectionIsStopped(String body) {
        Bench bench =
                bench(GUAVA, "java.security.* java.security.spec.* javax.crypto.* javax.crypto.spec.*", body, """
                static final String KIND = "PBEWithHmacSHA256AndAES_256";
                static void verify(int bytes) throws Exception {
                  byte[] modulus = new byte[bytes]; Arrays.fill(modulus, (byte) 0x55);
                  byte[] number = der(2, modulus), base = der(2, Arrays.copyOf(modulus, bytes - 1));
                  byte[] order = der(2, BigInteger.probablePrime(256, new Random(1)).toByteArray());
                  byte[] kind = der(0x30, HexFormat.of().parseHex("06072a8648ce380401"), der(0x30, number, order, base));
                  Signature check = Signature.getInstance("SHA256withDSA");
                  check.initVerify(KeyFactory.getInstance("DSA").generatePublic(
                      new X509EncodedKeySpec(der(0x30, kind, der(3, new byte[1], base)))));
                  check.verify(HexFormat.of().parseHex("3006020105020107")); }
                static byte[] der(int tag, byte[]... parts) {
                  int size = Arrays.stream(parts).mapToInt(part -> part.length).sum();
                  var out = new java.io.ByteArrayOutputStream(); out.write(tag);
                  out.writeBytes(size < 128 ? new byte[] {(byte) size} : new byte[] {-125, (byte) (size >> 16), (byte) (size >> 8), (byte) size});
                  for (byte[] part : parts) out.writeBytes(part);
                  return out.toByteArray(); }
                """);
        assertThatThrownBy(() -> bench.ask(bench.create("app.App"), "run")).hasMessageContaining("TurnAborted");
    }

    private static Object runXml(String body) {
        return run(
                List.of(),
                "javax.xml.* javax.xml.parsers.* javax.xml.stream.* javax.xml.xpath.*",
                body,
                "static final String APACHE = \"http://apache.org/xml/features/\";");
    }

    private static Object run(List<Class<?>> libraries, String imports, String body, String members) {
        Bench bench = bench(libraries, imports, body, members);
        return bench.ask(bench.create("app.App"), "run");
    }

    private static Bench bench(List<Class<?>> libraries, String imports, String body, String members) {
        return LibraryJars.bench(load(libraries, imports, body, members), "app");
    }

    private static LoadedProgram load(List<Class<?>> libraries, String imports, String body, String members) {
        byte[] jar = jar(libraries, imports, body, members);
        return LoadedProgram.load(jar)
                .requireDeployable(
                        () -> jar,
                        new Vouches(List.of(
                                "cache:app.App.SEEN",
                                "cache:app.App.CACHE",
                                "cache:org.apache.commons.lang3.reflect")));
    }
}
