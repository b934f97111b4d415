package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an old object gets for a field that an upgrade adds, in whichever version it next has a turn. */
@Tag("long")
class FirstValuesTest {
    private static final String MIGRATION = " record None() {} @Migration(from = 1) void f(None old) {}";

    private static final String UNCLEAR =
            "app.A.n may be new to an object, and it is not assigned once, from constants";

    private static final String OVERWRITTEN = "app.A.n may have a saved value";

    private final Versions app = new Versions(source("int early;", "", "0"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            long n;                                            | long n = 1000;
            long n = 100;                                      | long n = 5000;
            long n;                                            | Optional<Long> n;
            String n;                                          | String n = "none";
            List<Long> n;                                      | List<Long> n = List.of(1L);
            enum T { A, B } T n = T.A;                         | enum T { A, B } T n = T.B;
            long n = f(); static long f() { return 1; }        | long n = f(); static long f() { return 2; }
            static final BigDecimal R = BigDecimal.ONE; BigDecimal n = R; | static final BigDecimal R = BigDecimal.TEN; BigDecimal n = R;
            final long b = Math.abs(2), c = Math.abs(3); long n = b; | final long b = Math.abs(2), c = Math.abs(3); long n = c;
            """)
    void aLaterVersionCannotGiveAnotherValueUnlessThatIsMeant(String second, String third) {
        assertThat(upgrade(second)).isEmpty();
        assertThat(upgrade(third)).startsWith("app.A.n was added by an upgrade, and its first value has changed");
        assertThat(upgrade(third + MIGRATION))
                .startsWith("app.A.n was added by an upgrade, and its first value has changed");

        byte[] meant = Jars.compile(source("int early; " + third + MIGRATION, "", "0"));
        assertThat(app.upgrade(meant, true)).isEmpty();
        assertThat(upgrade(third + MIGRATION + " int unrelated;")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int n;                   | long n = 0;
            long n;                  | BigDecimal n = BigDecimal.ZERO;
            int n = 7;               | BigDecimal n = new BigDecimal(7);
            long n = 7;              | Optional<Long> n = Optional.of(7L);
            Optional<Long> n;        | Optional<Long> n = Optional.empty();
            Set<Long> n;             | List<Long> n = new ArrayList<>();
            Map<Long, Long> n;       | Map<Long, Long> n = new HashMap<>();
            String n;                | String n = null;
            long n = Math.abs(2);    | @SavedAs("n") long m = Math.abs(2);
            final long a = Math.abs(2); long n = a; | @SavedAs("a") final long b = Math.abs(2); long n = b;
            enum T { A } T n = T.A;  | enum T { Z, A } T n = T.A;
            enum T { A } T n = T.A;  | enum T { @SavedAs("A") B } T n = T.B;
            """)
    void aLaterVersionCanSpellTheSameValueInAnotherWay(String second, String third) {
        assertThat(upgrade(second)).isEmpty();
        assertThat(upgrade(third)).isEmpty();
    }

    @Test
    void aLoopDoesNotStandForTheConstructorsLoopOverConstants() {
        String members = "Table<Long, Long> n = table(); A() { Map.of(1L, 5L).forEach(n::put); }";
        String migration = MIGRATION.replace("old) {}", "old) { Map.<Long, Long>of().forEach(n::put); }");

        assertThat(upgrade(members + migration)).startsWith("app.A.n{} is set only by the constructor");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            A() { for (long x : List.of(1L)) n.put(x, 5L); }                             | false
            A(long given) { for (long x : List.of(1L)) n.put(x, given); }                | false
            A(long given) { List.of(1L).forEach(x -> n.put(x, given)); }                 | false
            A() { n.put(1L, 5L); } private A(int given) {}                               | false
            A(boolean given) { if (given) n.put(1L, 5L); }                               | false
            A(Map<Long, Long> given) { given.forEach(n::put); Map.of(1L, 5L).forEach(n::put); } | false
            A(List<Long> given) { for (long x : given) n.put(x, 5L); }                   | true
            A(long[] given) { for (long x : given) if (x > 0) n.put(x, 5L); }            | true
            A(int given) { for (long i = 0; i < given; i++) n.put(i, 5L); }              | true
            A() {} A(List<Long> given) { given.stream().sorted().forEach(this::add); } void add(long x) { n.put(x, 5L); } | true
            A(List<Long> given) { for (long k : List.of(1L)) for (long x : given) n.put(x, k); } | true
            """)
    void aLoopStandsOnlyForLoopsOverParameters(String constructors, boolean isEnough) {
        String migration = MIGRATION.replace("old) {}", "old) { Map.<Long, Long>of().forEach(n::put); }");

        assertThat(upgrade("Table<Long, Long> n = table(); " + constructors + migration))
                .matches(isEnough ? "" : ".*--vouch empty:app.A.n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            A(long given) { Map.of(1L, given).forEach(n::put); }                         | false
            A(long given) { for (long x : List.of(given)) n.put(1L, x); }                | false
            A(long given) { for (long x : new long[] {given}) n.put(1L, x); }            | false
            A(List<Long> given) { for (int i = 0; i <= given.size(); i++) n.put(1L, 5L); } | false
            A(List<Long> given) { for (long i = -1; i < given.size(); i++) n.put(i, 5L); } | false
            A(List<Long> given) { for (var i = given.iterator(); ; i.next()) { n.put(1L, 5L); if (!i.hasNext()) break; } } | false
            A(String given) { for (String x : given.split(",")) n.put(1L, 5L); }         | false
            A(List<Long> given) { for (int i = 0; i < given.size() + 1; i++) n.put(1L, 5L); } | false
            A(Optional<Map<Long, Long>> given) { given.orElse(Map.of(1L, 5L)).forEach(n::put); } | false
            A(Map<Long, Long> given) { (given.isEmpty() ? Map.of(1L, 5L) : given).forEach(n::put); } | false
            A(Map<Long, Long> given) { var all = new TreeMap<>(given); all.put(1L, 5L); all.forEach(n::put); } | false
            A(Map<Long, Long> given) { given.put(1L, 5L); given.forEach(n::put); }       | false
            record C(Map<Long, Long> m) { Map<Long, Long> all() { return Map.of(1L, 5L); } } A(C given) { given.all().forEach(n::put); } | false
            record C(Map<Long, Long> m) {} A(C given) { given.m().forEach(n::put); }     | true
            A(Map<Long, Long> given) { for (var x : given.entrySet()) n.put(x.getKey(), x.getValue()); } | true
            A(List<Long> given) { for (int i = 0; i < given.size(); i++) n.put(given.get(i), 5L); } | true
            """)
    void noLoopStandsForALoopOverWhatIsMadeFromAParameter(String constructors, boolean isEnough) {
        aLoopStandsOnlyForLoopsOverParameters(constructors, isEnough);
    }

    @Test
    void aFieldThatEveryObjectHasCanStartAsAnything() {
        assertThat(app.upgrade(source("int early = 9;", "", "0"))).isEmpty();
        Versions migrated = new Versions(source("long n = 1;" + MIGRATION, "", "0"));
        assertThat(migrated.upgrade(source("long n = 2;" + MIGRATION, "", "0"))).isEmpty();
    }

    @Test
    void aFieldThatCameWithAMigrationKeepsItsFirstValueToo() {
        assertThat(upgrade("long n = 1;" + MIGRATION)).isEmpty();
        assertThat(upgrade("long n = 2;" + MIGRATION)).contains("its first value has changed");
    }

    @Test
    void aLateFieldCannotComeToBeSetByTheConstructor() {
        assertThat(upgrade("long n;")).isEmpty();
        assertThat(upgrade("long n; A() {} A(long given) { n = given; }"))
                .startsWith("app.A.n was added by an upgrade, and now only the constructor can set it");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            String n; A(String given) { n = given; n = n.trim(); }      | null
            long n; A(int given) { if (given > 0) n = 500; }            | 0
            Optional<Long> n; A(long given) { n = Optional.of(given); } | Optional.empty
            """)
    void whatAConstructorSetsFromAParameterStartsEmptyIfThatIsMeant(String members, String first) {
        assertThat(vouch(members + MIGRATION)).isEmpty();
        assertThat(app.run("")).isEqualTo(first);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            final long n; A(long given) { n = given; }                             | early++;
            final String n; A(String given) { n = given; }                         | ''
            long n; A(long given) { n = given; }                                   | early += (int) n;
            final List<Long> n; A(List<Long> given) { n = new ArrayList<>(given); } | early++;
            long n; A(long given) { n = given; }                 | ''
            long n; A(long given) { n = given; }                 | if (early > 0) n = 7;
            long n; A(long given) { n = given; }                 | if (early > 0) return; n = 7;
            long n; A(long given) { n = given; }                 | try { n = 7 / early; } catch (RuntimeException e) {}
            long n; A(long given) { n = given; }                 | for (int i = 0; i < early; i++) n = 7;
            long n; A(long given) { n = given; }                 | List.<Long>of().forEach(x -> n = x);
            long n; A(long given) { n = given; }                 | new A(1).n = 7;
            long n = now().getNano();                            | try { n = 7 / early; } catch (RuntimeException e) {}
            long n = 0; A() { n++; }                             | early++;
            final Map<Long, Long> n = new HashMap<>(); A() { n.put(1L, 1L); } | early += n.size();
            final Map<Long, Long> n = new HashMap<>(); A() { n.put(1L, 1L); } | Map.<Long, Long>of().forEach(n::put);
            final Map<Long, Long> n = new HashMap<>(); A() { n.put(1L, 1L); } | for (long i = 0; i < early; i++) n.put(i, i);
            final Map<Long, Long> n = new HashMap<>(); A() { Runnable r = new Runnable() { public void run() { n.put(1L, 1L); } }; r.run(); } | early++;
            """)
    void aMigrationThatLeavesItUnsetIsRefusedUnlessThatIsMeant(String members, String body) {
        String next = members + MIGRATION.replace("old) {}", "old) { " + body + " }");
        assertThat(upgrade(next))
                .startsWith("app.A.n is set only by the constructor")
                .contains("from form 1");

        assertThat(app.upgrade(Jars.compile(source("int early; " + next, "", "0")), true))
                .hasSize(1);
        assertThat(vouch(next)).isEmpty();
        assertThat(upgrade(next + " int unrelated;")).isEmpty();
        assertThat(upgrade(next + " int unrelated; @Migration(from = 2) void g(None old) { early++; }"))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            long n; A(long given) { n = given; }                                    | n = 7;                    | 7
            long n; A(long given) { set(given); } void set(long to) { n = to; }     | set(7);                   | 7
            long n; A(long given) { n = given; }                                    | if (early > 0) n = 1; else n = 7; | 7
            final List<Long> n; A(List<Long> given) { n = new ArrayList<>(given); } | n.add(7L);                | [7]
            final List<Long> n; A(List<Long> given) { n = new ArrayList<>(given); } | List.of(7L).forEach(n::add); | [7]
            """)
    void aMigrationThatSetsOrFillsTheFieldIsEnough(String members, String body, String first) {
        assertThat(upgrade(members + MIGRATION.replace("old) {}", "old) { " + body + " }"), "n"))
                .isEmpty();
        assertThat(app.run("")).isEqualTo(first);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "for (long x : List.of(1L)) n.put(x, 5L);",
                "Map.of(1L, 5L).forEach(n::put);",
                "List.of(1L).forEach(x -> n.update(x, _ -> 5L));"
            })
    void aLoopCanFillWhatTheConstructorFillsInALoop(String body) {
        String members = "Table<Long, Long> n = table(); A(Map<Long, Long> given) { given.forEach(n::put); }";

        assertThat(upgrade(members + MIGRATION.replace("old) {}", "old) { " + body + " }"), "n.get(1L)"))
                .isEmpty();
        assertThat(upgrade(members + MIGRATION)).as("and goes on doing").endsWith("--vouch empty:app.A.n");
        assertThat(app.run("")).isEqualTo("5");
    }

    @Test
    void theMigrationFromEachFormMustSetIt() {
        assertThat(upgrade(MIGRATION)).isEmpty();
        String members = "long n; A(long given) { n = given; } @Migration(from = 2) void g(None old) { n = 7; }";
        assertThat(upgrade(members + MIGRATION)).contains("from form 1");
        assertThat(upgrade(members + MIGRATION.replace("old) {}", "old) { g(old); }"), "n"))
                .isEmpty();
        assertThat(app.run("")).isEqualTo("7");
    }

    @Test
    void aFinalFieldThatEveryObjectHasNeedsNothingUnlessTheMigrationTakesIt() {
        String members = "final long n; long m; A() { this(5); } A(long given) { n = given; }";
        String taking = " record Old(long %s) {} @Migration(from = 1) void f(Old old) { m++; }";
        assertThat(new Versions(source(members, "", "n")).upgrade(source(members + taking.formatted("m"), "", "n")))
                .isEmpty();
        assertThat(new Versions(source(members, "", "n")).upgrade(source(members + taking.formatted("n"), "", "n")))
                .singleElement()
                .asString()
                .startsWith("app.A.n is set only by the constructor");
    }

    /** {@code early} stands for a balance, which has changed since the object was made. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "long n;\nA() { n = early; }",
                "\nlong n = early + 5000;\nA(int given) {\nearly = given;\n}",
                "long n;\nA(int given) {\nearly = given;\nn = early;\n}",
                "long n;\nA(int given) { n = early; early = given; }",
                "long n; final long m;\nA(int given) {\nearly = given;\nm = 1000;\nn = 5 * m;\n}",
                "long n; long grant() { early += 500; return 500; }\nA(int given) {\nearly = given;\nn = grant();\n}",
                "long n; long m = 1000; { n = 5 * m; }",
                "\nlong m = 1000;\nlong n = 5 * m;",
                "\nlong n;\nA() {\nn = 500;\nn++;\n}",
                "\nlong n = 500;\nA() {\nn++;\n}",
                "long n; A(int given) { early = given; n = 500; n += given; }",
                "long n = 100;\nA(boolean vip) { if (vip) n = 900; }",
                "long n = 100;\nA(boolean vip) { n = 900; }\nA() {}",
                "\nlong n = now().toEpochMilli();",
                "long n;\nA(int given) {\nearly = given;\nn = now().toEpochMilli();\n}",
                "long n = stamp(); static long stamp() { return Instant.now().toEpochMilli(); }",
                "long n = (Object) 5L instanceof Long five ? five : 0;"
            })
    void anyOtherFirstValueIsRefusedOrParkedUntilAMigrationBeginsByAssigningIt(String members) {
        String adding = members + MIGRATION.replace("old) {}", "old) { n += 7; }");
        for (String refused : List.of(members, adding)) {
            assertThat(app.upgrade(Jars.compile(source("int early; " + refused, "", "n")), true))
                    .singleElement()
                    .asString()
                    .startsWith(UNCLEAR);
            app.force(source("int early; " + refused, "", "n"));
            assertThat(app.run("")).startsWith("parked: WrongType: field A.n").contains("@Migration");
        }

        assertThat(upgrade(adding.replace("n += 7", "early = early + 1; n = early; n += 7"), "n"))
                .isEmpty();
        assertThat(app.run("")).isEqualTo("8");
    }

    @Test
    void aMigrationThatTakesTheFieldKeepsItInObjectsThatHaveIt() {
        app.force(source("int early; long n = early + 5;", "", "n"));
        long younger = app.create();
        app.switchTo(1);
        String taking = "long n = early + 5; record Old(Optional<Long> n) {}"
                + " @Migration(from = 1) void f(Old old) { n = old.n().orElse(9L); }";
        assertThat(app.upgrade(Jars.compile(source("int early; " + taking, "", "n")), true))
                .isEmpty();
        assertThat(List.of(app.run(""), app.run(younger, ""))).containsExactly("9", "5");
    }

    @Test
    void aMigrationThatAssignsAnAddedFieldMustTakeItFromTheObjectsThatHaveIt() {
        assertThat(upgrade("long n = 5;", "++n")).isEmpty();
        assertThat(app.run("")).isEqualTo("6");

        String assigning = "long n = early + 5;" + MIGRATION.replace("old) {}", "old) { n = 5; }");
        assertThat(app.upgrade(Jars.compile(source("int early; " + assigning, "", "n")), true))
                .anyMatch(problem -> problem.startsWith(OVERWRITTEN));
        assertThat(upgrade(assigning.replace("early + ", ""))).startsWith(OVERWRITTEN);

        String taking =
                assigning.replace("None()", "None(Optional<Long> n)").replace("n = 5", "n = old.n().orElse(5L)");
        assertThat(upgrade(taking, "n")).isEmpty();
        assertThat(app.run("")).isEqualTo("6");
    }

    @Test
    void anAssignmentThatIsCopiedToTheNextMigrationIsRefusedUnlessThatIsMeant() {
        String second = "long n = early + 5;" + MIGRATION.replace("old) {}", "old) { n = 5; }");
        assertThat(upgrade(second, "++n")).isEmpty();
        assertThat(app.run("")).isEqualTo("6");

        String third = second + " @Migration(from = 2) void g(None old) { n = 5; }";
        assertThat(upgrade(third)).startsWith("app.A#2.n may have a saved value");
        assertThat(app.upgrade(Jars.compile(source("int early; " + third, "", "n")), true))
                .isEmpty();
        assertThat(upgrade(third + " int unrelated;", "n")).isEmpty();
        assertThat(app.run("")).isEqualTo("5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"n = twice();", "log(); n = 2 * early + 14;"})
    void aMigrationCanUseMethodsThatDoNotReadTheField(String body) {
        String members = "long n = twice(); long twice() { return 2 * early + 14; } void log() {}";
        assertThat(upgrade(members + MIGRATION.replace("old) {}", "old) { " + body + " }"), "n"))
                .isEmpty();
        assertThat(app.run("")).isEqualTo("14");
    }

    @Test
    void aMigrationCanAssignAnAncestorsField() {
        String parent = "abstract class B extends Durable<Void> { long n = now().toEpochMilli(); }";
        String members = "int early;" + MIGRATION.replace("old) {}", "old) { n = 7; }");
        assertThat(app.upgrade(source(members, "", "n").replace("Durable<Void>", "B") + parent))
                .isEmpty();
        assertThat(app.run("")).isEqualTo("7");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "if (early > 0) n = 1;", "if (early > 0) return; n = 1;", "n = n + 1;", "g(); n = 1;"})
    void aMigrationThatMayNotAssignItFirstIsNotEnough(String body) {
        String members = "long n = 500; A() { n++; } void g() { early = (int) n; }";
        assertThat(upgrade(members + MIGRATION.replace("old) {}", "old) { " + body + " }")))
                .startsWith(UNCLEAR);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Optional<Long> n; A() { n = Optional.of(1L); if (early > 0) n = Optional.empty(); }",
                "Optional<Long> n = Optional.of(100L);\nA(boolean vip) { if (vip) n = Optional.empty(); }",
                "Optional<Integer> n;\nA(int given) {\nearly = given;\nn = Optional.of(early);\n}"
            })
    void anOptionalFollowsTheSameRule(String members) {
        assertThat(upgrade(members)).startsWith(UNCLEAR);
        app.force(source("int early; " + members, "", "n"));
        assertThat(app.run("")).startsWith("parked: WrongType: field A.n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            List<Long> n = new ArrayList<>(); A() { n.add(1L); } | []
            long n = 0; A() { n++; }                             | 0
            """)
    void aFieldThatStartsEmptyEitherWayStaysSoOnlyIfThatIsMeant(String members, String first) {
        assertThat(upgrade(members + MIGRATION, "n")).endsWith("--vouch empty:app.A.n");
        assertThat(vouch(members + MIGRATION)).isEmpty();
        assertThat(app.run("")).isEqualTo(first);
    }

    @Test
    void aFieldThatEveryObjectHasNeedsNoAssigning() {
        String members = "long n = 500; A() { n++; }";
        Versions always = new Versions(source(members, "", "n"));
        assertThat(always.upgrade(source(members + MIGRATION, "", "n"))).isEmpty();
        assertThat(always.upgrade(source(members + MIGRATION, "", "(n + 1)"))).isEmpty();
        assertThat(always.run("")).isEqualTo("502");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "long n;\nA(int given) {\nearly = given;\nn = 5000;\n}",
                "final long m; final long n;\nA(int given) {\nearly = given;\nm = 1000;\nn = 5 * m;\n}",
                "long n; Table<Long, Long> t;\nA(int given) {\nearly = given;\nt = table();\nn = 5000;\n}",
                "long n = 5000;",
                "long n;\nA() { n = 5000; }",
                "\nfinal long m = Math.abs(1000);\nlong n = List.of(m)\n.stream()\n.mapToLong(x -> 5 * x)\n.sum();",
                "\nfinal long m = Math.abs(1000);\nlong n =\nm < 0\n? 1\n: 5 * m;"
            })
    void oneAssignmentFromConstantsRunsWhereverItIsWritten(String members) {
        assertThat(app.upgrade(Jars.compile(source("int early; " + members, "", "n"), "-g:none"), false))
                .isEmpty();
        assertThat(app.run("")).isEqualTo("5000");
    }

    @Test
    void aNewRecordsNumberCanBeRead() {
        String rules = "record Rules(long limit, List<String> days) {} Rules rules = new Rules(100, List.of());";
        assertThat(upgrade(rules + " A() { early = (int) rules.limit(); }", "rules.limit()"))
                .isEmpty();
        assertThat(app.run("")).isEqualTo("100");
    }

    @Test
    void aRecordThatTheConstructorCouldFillIsRefused() {
        String book = "record Book(List<String> owners) {} Book book = new Book(new ArrayList<>());";
        assertThat(upgrade(book + " A(String owner) { book.owners().add(owner); }"))
                .startsWith("app.A.book may be new to an object");
        assertThat(upgrade(book + " record Fee(long n) {} Fee fee = new Fee(5); A() { early = (int) fee.n(); }"))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            early++;                                              |
            early += n.getOrDefault(1L, 0L);                      |
            if (early > 0) n.put(1L, 5L);                         |
            Optional.<Long>empty().ifPresent(x -> n.put(x, x));   |
            n.put(1L, 5L);                                        | 5
            fill(n);                                              | 5
            for (long x : List.<Long>of()) n.put(x, 5L);          |
            Map.<Long, Long>of().forEach(n::put);                 |
            """)
    void aTableThatTheConstructorFillsNeedsAMigrationThatDoes(String body, String first) {
        String members =
                "Table<Long, Long> n = table(); A() { fill(n); } static void fill(Table<Long, Long> t) { t.put(1L, 5L); }";
        String problems = upgrade(members + MIGRATION.replace("old) {}", "old) { " + body + " }"), "n.get(1L)");

        if (first == null) {
            assertThat(problems).contains("fill it there on every path").endsWith("--vouch empty:app.A.n");
        } else {
            assertThat(problems).isEmpty();
            assertThat(upgrade(members + MIGRATION)).as("and goes on doing").endsWith("--vouch empty:app.A.n");
            assertThat(app.run("")).isEqualTo(first);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Optional<Long> n; A() { reset(); } void reset() { n = Optional.of(5L); }",
                "Optional<Long> n = Optional.empty(); A(int given) { set(given, 5); } void set(int a, long b) { early = a; n = Optional.of(b); }",
                "Optional<Long> n; A() { D.apply(this); } static class D { static void apply(A a) { a.n = Optional.of(5L); } }"
            })
    void anOptionalThatNoParameterSetsNeedsAMigration(String members) {
        assertThat(List.of(upgrade(members), upgrade(members + MIGRATION)))
                .allMatch(it -> it.endsWith("--vouch empty:app.A.n"));
        assertThat(upgrade(members + MIGRATION.replace("old) {}", "old) { n = Optional.of(5L); }"), "n"))
                .isEmpty();
        assertThat(app.run("")).isEqualTo("Optional[5]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Optional<Long> n; A(Optional<Long> given) { n = given; }",
                "Optional<Long> n; A() { this(Optional.empty()); } A(Optional<Long> given) { n = given; }",
                "Optional<String> n; A() { this(null); } A(String given) { n = Optional.ofNullable(given); }",
                "Optional<BigDecimal> n = Optional.empty(); A() {} A(long given) { set(given); } void set(long to) { n = Optional.of(new BigDecimal(to)); }"
            })
    void anOptionalThatAParameterSetsStartsEmpty(String members) {
        assertThat(upgrade(members, "n")).isEmpty();
        assertThat(app.run("")).isEqualTo("Optional.empty");
    }

    @Test
    void anAncestorsFieldCannotBeSetUnnoticed() {
        String child = source("int early; A() { super.n = 5; }", "", "n").replace("Durable<Void>", "B");
        assertThat(app.upgrade(child + "abstract class B extends Durable<Void> { long n; }"))
                .singleElement()
                .asString()
                .contains("n is new, and the constructor sets");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            if (early > 0) n = 7;  | app.A.n app.A.t
            n = 7; t.put(1L, 5L);  | ''
            """)
    void whatAnEarlierReleaseLetAMigrationLeaveUnsetIsNamed(String body, String named) {
        String members = "long n; Table<Long, Long> t = table(); A(long given) { n = given; t.put(1L, 5L); }"
                + MIGRATION.replace("old) {}", "old) { " + body + " }");
        List<Optional<byte[]>> jars = Stream.of("", members, members + " int unrelated;")
                .map(each -> Optional.of(Jars.compile(source("int early; " + each, "", "0"))))
                .toList();

        assertThat(String.join(" ", PastUpgrades.of(jars, Schema.empty()).unsetFields()))
                .isEqualTo(named);
    }

    private List<String> vouch(String members) {
        return app.upgrade(Jars.compile(source("int early; " + members, "", "n")), false, "empty:app.A.n");
    }

    private String upgrade(String members) {
        return upgrade(members, "0");
    }

    private String upgrade(String members, String shown) {
        return String.join("\n", app.upgrade(source("int early; " + members, "", shown)));
    }
}
