package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What an old object gets for a field that an upgrade adds, in whichever version it next has a turn. */
class FirstValuesTest {
    private static final String MIGRATION = " record None() {} @Migration(from = 1) void f(None old) {}";

    private final Versions app = new Versions(source("int early;", "", "0"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            long n;                                            | long n = 1000;
            long n = 100;                                      | long n = 5000;
            long n;                                            | Optional<Long> n;
            String n;                                          | String n = "none";
            List<Long> n;                                      | List<Long> n = List.of(1L);
            enum T { A, B } T n = T.A;                         | enum T { A, B } T n = T.B;
            long n = f(); long f() { return 1; }               | long n = f(); long f() { return 2; }
            static final BigDecimal R = BigDecimal.ONE; BigDecimal n = R; | static final BigDecimal R = BigDecimal.TEN; BigDecimal n = R;
            int other = 3; long n = early;                     | int other = 3; long n = other;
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
            long n = 2L * early;     | @SavedAs("n") long m = 2L * early;
            long a; long n = a;      | @SavedAs("a") long b; long n = b;
            enum T { A } T n = T.A;  | enum T { Z, A } T n = T.A;
            enum T { A } T n = T.A;  | enum T { @SavedAs("A") B } T n = T.B;
            """)
    void itCanSpellTheSameValueInAnotherWay(String second, String third) {
        assertThat(upgrade(second)).isEmpty();
        assertThat(upgrade(third)).isEmpty();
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
            Optional<Long> n = Optional.of(100L); A(boolean vip) { if (vip) n = Optional.empty(); } | false | Optional[100]
            long n = 100; A(boolean vip) { if (vip) n = 900; }                                      | true  | 100
            long n = 100; A(boolean vip) { n = 900; } A() {}                                        | true  | 100
            String n; A(String given) { n = given; n = n.trim(); }                                  | true  | null
            """)
    void anInitializerRunsThoughAConstructorCouldGoOnToChangeItsField(String members, boolean migrates, String first) {
        assertThat(upgrade(members.replace(" A(", "\nA(") + (migrates ? MIGRATION : ""), "n"))
                .isEmpty();
        assertThat(app.run("")).isEqualTo(first);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "long n; A(int given) { early = given; n = 500; n += given; }",
                "long n;\nA(int given) {\nn = 500;\nn += given;\n}",
                "long above = 1;\nlong n;\nA() {\nn = 500;\nn++;\n}",
                "long n;\nA() {\nn = 500;\nn++;\n}\nA(int given) {\nn = 500;\n}",
                "long n;\npublic A() {\nn = 500;\nn++;\n}",
                "String text; long n; A(String given) { text = given; n = text.length(); n++; }"
            })
    void whatOnlyAConstructorsBodySetsIsZeroForAMigration(String members) {
        assertThat(upgrade(members + MIGRATION, "n")).isEmpty();
        assertThat(app.run("")).isEqualTo("0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            final long n; A(long given) { n = given; }                             | early++;
            final String n; A(String given) { n = given; }                         | ''
            long n; A(long given) { n = given; }                                   | early = (int) n;
            final List<Long> n; A(List<Long> given) { n = new ArrayList<>(given); } | early++;
            """)
    void aMigrationThatLeavesItUnsetIsRefusedUnlessThatIsMeant(String members, String body) {
        String next = members + MIGRATION.replace("old) {}", "old) { " + body + " }");
        assertThat(upgrade(next))
                .startsWith("app.A.n is set only by the constructor")
                .contains("from form 1");

        assertThat(app.upgrade(Jars.compile(source("int early; " + next, "", "0")), true))
                .isEmpty();
        assertThat(upgrade(next + " int unrelated;")).isEmpty();
        assertThat(upgrade(next + " int unrelated; @Migration(from = 2) void g(None old) { early++; }"))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            long n; A(long given) { n = given; }                                    | n = 7;                    | 7
            long n; A(long given) { set(given); } void set(long to) { n = to; }     | set(7);                   | 7
            long n; A(long given) { n = given; }                                    | List.of(7L).forEach(x -> n = x); | 7
            final List<Long> n; A(List<Long> given) { n = new ArrayList<>(given); } | n.add(7L);                | [7]
            final List<Long> n; A(List<Long> given) { n = new ArrayList<>(given); } | ''                        | []
            """)
    void oneThatSetsOrFillsItIsEnough(String members, String body, String first) {
        assertThat(upgrade(members + MIGRATION.replace("old) {}", "old) { " + body + " }"), "n"))
                .isEmpty();
        assertThat(app.run("")).isEqualTo(first);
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
        String taking = " record Old(long %s) {} @Migration(from = 1) void f(Old old) { m = 1; }";
        assertThat(new Versions(source(members, "", "n")).upgrade(source(members + taking.formatted("m"), "", "n")))
                .isEmpty();
        assertThat(new Versions(source(members, "", "n")).upgrade(source(members + taking.formatted("n"), "", "n")))
                .singleElement()
                .asString()
                .startsWith("app.A.n is set only by the constructor");
    }

    /** Each compiles as its neighbour does, which must give another value. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "\nlong n;\nA() {\nn = 500;\nn++;\n}",
                "\nlong n = 500;\n{\nn++;\n}",
                "long n; A(int given) { n = 500; n += given; }",
                "long n = 500; A(int given) { n += given; }"
            })
    void whatCouldBeEitherIsRefusedOrParkedUntilTheMigrationAssignsIt(String members) {
        String adding = members + MIGRATION.replace("old) {}", "old) { n += 7; }");
        assertThat(upgrade(adding, "n")).startsWith("app.A.n may be new to an object, and its first assignment");
        app.force(source("int early; " + adding, "", "n"));
        assertThat(app.run("")).startsWith("parked: WrongType: field A.n").contains("begin a @Migration by");

        assertThat(upgrade(adding.replace("n += 7", "early = early + 1; n = early; n += 7"), "n"))
                .isEmpty();
        assertThat(app.run("")).isEqualTo("8");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "if (early > 0) n = 1;", "if (early > 0) return; n = 1;", "n = n + 1;", "g(); n = 1;"})
    void aMigrationThatMayNotAssignItFirstIsNotEnough(String body) {
        String members = "long n = 500; A() { n++; } void g() { early = (int) n; }";
        assertThat(upgrade(members + MIGRATION.replace("old) {}", "old) { " + body + " }")))
                .contains("its first assignment may be");
    }

    @Test
    void anOptionalThatCouldBeEitherIsRefusedWithNoMigrationToo() {
        assertThat(upgrade("Optional<Long> n; A() { n = Optional.of(1L); if (early > 0) n = Optional.empty(); }"))
                .contains("its first assignment may be");
    }

    @Test
    void withNoLineNumbersItCouldAlwaysBeEither() {
        String members = "int early;\nlong n = 500;\nA(int given) {\nn += given;\n}" + MIGRATION;
        assertThat(app.upgrade(Jars.compile(source(members, "", "n"), "-g:none"), true))
                .singleElement()
                .asString()
                .contains("its first assignment may be");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            List<Long> n = new ArrayList<>(); A() { n.add(1L); } | []
            long n = 0; A() { n++; }                             | 0
            """)
    void thatDoesNotMatterIfBothGiveTheSameValue(String members, String first) {
        assertThat(upgrade(members + MIGRATION, "n")).isEmpty();
        assertThat(app.run("")).isEqualTo(first);
    }

    @Test
    void norIfEveryObjectHasTheField() {
        String members = "long n = 500; A() { n++; }";
        Versions always = new Versions(source(members, "", "n"));
        assertThat(always.upgrade(source(members + MIGRATION, "", "n"))).isEmpty();
        assertThat(always.upgrade(source(members + MIGRATION, "", "(n + 1)"))).isEmpty();
        assertThat(always.run("")).isEqualTo("502");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "long n = 100;\nA() {\nn++;\n}",
                "long above = 1;\nA() {\nn++;\n}\nlong n = 100;",
                "long n = 100;\nA(int given) {\nn += given;\n}",
                "A(int given) {\nn += given;\n}\nlong n = 100;",
                "{ int local = 1; early = local; }\nlong n = 100;\nA() {\nn++;\n}"
            })
    void anInitializerOnItsOwnLineIsNotTakenForThat(String members) {
        assertThat(upgrade("\n" + members + MIGRATION, "n")).isEmpty();
        assertThat(app.run("")).isEqualTo("100");
    }

    /** {@code early} stands for a balance, which has changed since the object was made. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "final long n; final long m;\nA(int given) {\nearly = given;\nm = 1000;\nn = 5 * m;\n}",
                "long n;\nA(int given) {\nearly = given;\nn = early;\n}",
                "long n; long grant() { early += 500; return 500; }\nA(int given) {\nearly = given;\nn = grant();\n}",
                "long n;\nA(int given) { n = early; early = given; }",
                "long n;\nA() {\nn = early;\n}",
                "long n; long m = 1000; { n = 5 * m; }",
                "Optional<Integer> n;\nA(int given) { n = Optional.of(early); early = given; }"
            })
    void aConstructorsStatementThatUsesOtherFieldsNeverRunsOnAnOldObject(String members) {
        assertThat(upgrade(members, "n")).startsWith("app.A.n is new, and the constructor sets or fills it");
        assertThat(upgrade(members + MIGRATION, "n")).contains("its first assignment may be");
        app.force(source("int early; " + members, "", "n"));
        assertThat(app.run("")).startsWith("parked: WrongType: field A.n");

        String assigning = MIGRATION
                .replace("old) {}", "old) { n = %s; }")
                .formatted(members.startsWith("Optional") ? "Optional.of(7)" : "7");
        assertThat(upgrade(members.replace("final ", "") + assigning, "n + ' ' + early"))
                .isEmpty();
        assertThat(app.run("")).matches("(7|Optional\\[7]) 0");
    }

    /** The first release's manual advised this, and every release leaves an Optional empty if it is set from a parameter. */
    @Test
    void anOptionalThatSurelyOnlyTheConstructorSetsIsEmptyIfAReleaseAcceptedIt() {
        String members = "Optional<Integer> n;\nA(int given) {\nearly = given;\nn = Optional.of(early);\n}";
        assertThat(upgrade(members, "n")).startsWith("app.A.n is new, and the constructor sets or fills it");
        assertThat(upgrade(members + MIGRATION, "n")).contains("its first assignment may be");
        app.force(source("int early; " + members, "", "n"));
        assertThat(app.run("")).isEqualTo("Optional.empty");
    }

    @Test
    @ExpectedToFail("this compiles as an initializer on the class's first line does, which must run")
    void norDoesItInAConstructorThatLooksLikeTheCompilers() {
        assertThat(upgrade("long n;\nA() { n = early; }")).isNotEmpty();
    }

    @Test
    void oneThatOnlyAsksTheTimeIsRefusedButGoesOnIfAReleaseAcceptedIt() {
        String members = "Instant n;\nA(int given) {\nearly = given;\nn = now();\n}";
        assertThat(upgrade(members, "n")).startsWith("app.A.n is new, and the constructor sets or fills it");
        assertThat(upgrade(members + MIGRATION, "n")).contains("its first assignment may be");
        app.force(source("int early; " + members, "", "n"));
        assertThat(app.run("")).startsWith("1970-");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "long n;\nA(int given) {\nearly = given;\nn = 5000;\n}",
                "final long m; final long n;\nA(int given) {\nearly = given;\nm = 1000;\nn = 5 * m;\n}",
                "long n; Table<Long, Long> t;\nA(int given) {\nearly = given;\nt = table();\nn = 5000;\n}",
                "\nlong n = early + 5000;\nA(int given) {\nearly = given;\n}",
                "\nA(int given) {\nearly = given;\n}\nlong n = early + 5000;",
                "\nlong m = 1000;\nlong n = 5 * m;",
                "\nlong m = 1000;\nlong n = List.of(m)\n.stream()\n.mapToLong(x -> 5 * x)\n.sum();",
                "\nlong m = 1000;\nlong n =\nearly > 0\n? 1\n: 5 * m;"
            })
    void whatIsAnInitializerOrAsGoodAsOneStillRuns(String members) {
        assertThat(upgrade(members, "n")).isEmpty();
        assertThat(app.run("")).isEqualTo("5000");
    }

    @Test
    void aNewRecordsNumberCanBeRead() {
        String rules = "record Rules(long limit, List<String> days) {} Rules rules = new Rules(100, List.of());";
        assertThat(upgrade(rules + " long n = rules.limit(); A() { early = (int) rules.limit(); }", "n"))
                .isEmpty();
        assertThat(app.run("")).isEqualTo("100");
    }

    @Test
    void aRecordThatTheConstructorCouldFillIsRefused() {
        String book = "record Book(List<String> owners) {} Book book = new Book(new ArrayList<>());";
        assertThat(upgrade(book + " A(String owner) { book.owners().add(owner); }"))
                .startsWith("app.A.book is new, and the constructor sets or fills it");
        assertThat(upgrade(book + " record Fee(long n) {} Fee fee = new Fee(5); A() { early = (int) fee.n(); }"))
                .isEmpty();
    }

    private String upgrade(String members) {
        return upgrade(members, "0");
    }

    private String upgrade(String members, String shown) {
        return String.join("\n", app.upgrade(source("int early; " + members, "", shown)));
    }
}
