package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.wire.Act;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A constructor does not run for old objects, so an upgrade says when one starts something new. */
@Tag("long")
class ConstructorWorkTest {
    private static final String TIMER = "after(Duration.ofDays(1)).net();";
    private static final String MIGRATION = "@Migration(from = %1$d) void from%1$d(None old) { %2$s }";

    private final Versions app = new Versions(source("", ""));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            after(Duration.ofDays(1)).net();                   | the step net
            net();                                             | the step net
            schedule(Duration.ofDays(1), S::net);              | the step net
            schedule(Duration.ofDays(1), steps -> steps.net()); | the step net
            peer.run("hello");                                 | the call run
            directory().end("old");                            | the call end
            """)
    void newWorkIsRefusedUntilTheDeployerSaysThatOldObjectsNeedNone(String body, String work) {
        byte[] next = Jars.compile(source(body, ""));
        assertThat(app.upgrade(next, true))
                .singleElement()
                .asString()
                .startsWith("the constructor of app.A now starts " + work)
                .matches(".* --vouch constructor:app.A@\\p{XDigit}{12}");
        assertThat(app.upgrade(next, false, vouchIn(app.upgrade(next, false)))).isEmpty();
        assertThat(app.upgrade(source(body, "int unrelated;"))).isEmpty();
    }

    @Test
    void aMigrationThatStartsItIsEnoughAndRunsOnce() {
        assertThat(app.upgrade(source(TIMER, MIGRATION.formatted(1, "")))).hasSize(1);
        assertThat(app.upgrade(source(TIMER, MIGRATION.formatted(1, TIMER)))).isEmpty();
        assertThat(Bench.acts(app.turn(""), Act.Await.class)).hasSize(1);
        assertThat(Bench.acts(app.turn(""), Act.Await.class)).isEmpty();
    }

    @Test
    void aMigrationThatHasAlreadyRunIsNotEnough() {
        assertThat(app.upgrade(source("", MIGRATION.formatted(1, "")))).isEmpty();
        assertThat(app.upgrade(source(TIMER, MIGRATION.formatted(1, TIMER)))).hasSize(1);
        assertThat(app.upgrade(source(TIMER, MIGRATION.formatted(1, "") + MIGRATION.formatted(2, TIMER))))
                .hasSize(1);
        assertThat(app.upgrade(source(TIMER, MIGRATION.formatted(1, TIMER) + MIGRATION.formatted(2, TIMER))))
                .isEmpty();
    }

    @Test
    void aTimerThatIsAddedToAStepWhichOnlyTheConstructorStartsIsNewWork() {
        Versions settingUp = new Versions(withSetUp("", ""));

        assertThat(settingUp.upgrade(withSetUp(TIMER, "")))
                .singleElement()
                .asString()
                .startsWith("the constructor of app.A now starts the step net");
        assertThat(settingUp.upgrade(withSetUp("if (peer != null) peer.run(\"hello\");", "")))
                .isEmpty();
        assertThat(settingUp.upgrade(withSetUp(TIMER, MIGRATION.formatted(1, TIMER))))
                .isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "the check follows no call through a remote interface",
            withExceptions = AssertionError.class)
    void aTimerThatIsAddedToAMethodWhichOnlyTheConstructorCallsIsNewWork() {
        String source = source("peer = new B(); peer.run(\"open\");", "")
                + "class B extends Durable<S> implements I, S { public void run(String what) { %s } public void net() {} }";
        Versions opening = new Versions(source.formatted(""));

        assertThat(opening.upgrade(source.formatted(TIMER))).isNotEmpty();
    }

    @Test
    void workThatIsOnlyMovedOrRenamedIsNotNew() {
        Versions netting = new Versions(source(TIMER, ""));
        String renamed = source("net();", "").replace("net", "clear").replace("S { void", "S { @SavedAs(\"net\") void");
        assertThat(netting.upgrade(renamed)).isEmpty();
    }

    /** Each row has a constructor's body in two versions. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            net();                                            | net(); after(Duration.ofHours(1)).net();
            net();                                            | net(); net();
            net();                                            | for (int i = 0; i < 2; i++) net();
            if (peer != null) net();                          | net();
            if (peer != null) net();                          | if (peer == null) net();
            int n = 1; for (int i = 0; i < n; i++) net();     | int n = 2; for (int i = 0; i < n; i++) net();
            List.of("EUR").forEach(peer::run);                | List.of("EUR", "USD").forEach(peer::run);
            repeat(1);                                        | repeat(2);
            count = 1; for (int i = 0; i < count; i++) net(); | count = 2; for (int i = 0; i < count; i++) net();
            new B();                                          | new B(); new B();
            """)
    void moreOfTheSameWorkIsNewToo(String before, String after) {
        String members = "int count; void repeat(int n) { if (n > 0) { net(); repeat(n - 1); } }"
                + " static class B extends Durable<S> implements S { B() { later().net(); } public void net() {} }";
        Versions netting = new Versions(source("peer = this;" + before, members));

        assertThat(netting.upgrade(source("peer = this;" + after, members)))
                .singleElement()
                .asString()
                .matches(".* --vouch constructor:app.A@\\p{XDigit}{12}");
        assertThat(netting.upgrade(source("peer = this;" + before, members + " long unrelated = 5;")))
                .isEmpty();
        assertThat(netting.upgrade(source(
                        "peer = this;" + after, members + " long unrelated = 5;" + MIGRATION.formatted(1, after))))
                .as("a copy of the constructor would start the old work twice")
                .anyMatch(problem -> problem.contains("--vouch constructor:app.A@"));
    }

    @Test
    void anotherItemInAConstantThatTheWorkIsStartedForIsNewWork() {
        String loop = "for (String each : ALL) net();";
        String all = "static final List<String> ALL = List.of(\"EUR\"%s);";
        assertThat(new Versions(source(loop, all.formatted(""))).upgrade(source(loop, all.formatted(", \"USD\""))))
                .hasSize(1);
    }

    @Test
    void anyChangeToAMethodThatALoopCallsNeedsAVouch() {
        String loop = "for (String each : List.of(\"fees\", \"suspense\")) open();";
        String members = "int count; B open() { count += %s; return new B(); }"
                + " static class B extends Durable<S> implements S { B() { later().net(); %s } public void net() {} }";
        String before = members.formatted(2, "");

        assertThat(new Versions(source(loop, before)).upgrade(source(loop, members.formatted(1, ""))))
                .hasSize(1);
        assertThat(new Versions(source(loop, before)).upgrade(source(loop, members.formatted("2; new B()", ""))))
                .hasSize(1);
        String steered = "while (count < 2) open();";
        assertThat(new Versions(source(steered, before)).upgrade(source(steered, members.formatted(1, ""))))
                .hasSize(1);
    }

    @Test
    void anotherItemThatAHelperObjectAddsIsNewWork() {
        assertAHelpersItemIsNew("Plan usual() { names.add(\"fees\"); %s return this; }");
    }

    @Test
    void anotherItemThatAHelpersVoidMethodAddsIsNewWork() {
        assertAHelpersItemIsNew("void usual() { names.add(\"fees\"); %s }");
    }

    private static void assertAHelpersItemIsNew(String method) {
        String loop = "var plan = new Plan(); plan.usual(); for (String each : plan.names) net();";
        String plan = "static class Plan { final List<String> names = new ArrayList<>(); " + method + " }";
        assertThat(new Versions(source(loop, plan.formatted("")))
                        .upgrade(source(loop, plan.formatted("names.add(\"tax\");"))))
                .hasSize(1);
    }

    @Test
    void aMigrationCanStartASecondTimerAndANewLoopNeedsAVouchToo() {
        String loop = "for (String each : List.of(\"EUR\", \"USD\")) net();";
        assertThat(new Versions(source(TIMER, "")).upgrade(source(TIMER + TIMER, MIGRATION.formatted(1, TIMER))))
                .isEmpty();
        assertThat(app.upgrade(source(loop, MIGRATION.formatted(1, TIMER)))).hasSize(1);
        byte[] next = Jars.compile(source(loop, MIGRATION.formatted(1, loop)));
        assertThat(app.upgrade(next, false, vouchIn(app.upgrade(next, false)))).isEmpty();
        assertThat(Bench.acts(app.turn(""), Act.Await.class)).hasSize(2);
    }

    @Test
    void workThatALibraryStartsIsNewWork() {
        String library =
                "public interface Lib extends Remote { void greet(); static void start(Lib it) { it.greet(); } } Lib other;";
        assertThat(app.upgrade(LibraryJars.withLibMovedOut(Jars.classes(source("Lib.start(other);", library))), false))
                .singleElement()
                .asString()
                .contains("now starts the call greet");
    }

    @Test
    void aMigrationMustBeSureToStartItAsOftenAndGoOnDoingSo() {
        String twice = TIMER + TIMER;
        assertThat(app.upgrade(source(twice, MIGRATION.formatted(1, TIMER)))).hasSize(1);
        assertThat(app.upgrade(source(twice, MIGRATION.formatted(1, TIMER + "if (peer != null)" + TIMER))))
                .hasSize(1);
        assertThat(app.upgrade(source(twice, MIGRATION.formatted(1, twice)))).isEmpty();
        assertThat(app.upgrade(source(twice, MIGRATION.formatted(1, TIMER)))).hasSize(1);
    }

    @Test
    void anotherDelayOrCheckIsNoNewWork() {
        assertThat(new Versions(source(TIMER, ""))
                        .upgrade(source("if (peer != null) throw new Refusal(\"no\");" + TIMER.replace("1", "2"), "")))
                .isEmpty();
    }

    @Test
    void whatALoopMakesAndKeepsCanGainAField() {
        String loop = "for (int n : List.of(1, 2)) all.put(n, open());";
        String members = """
                Table<Integer, I> all = table(); I open() { return new B(); }
                static class B extends Durable<S> implements I, S { %s
                  B() { later().net(); } public void net() {} public void run(String what) {} }""";

        assertThat(new Versions(source(loop, members.formatted("")))
                        .upgrade(source(loop, members.formatted("long fee = 5;"))))
                .isEmpty();
    }

    @Test
    void anotherStatementInTheWorksBranchNeedsAVouch() {
        String branch = "if (peer != null) { net(); Math.abs(3); }";

        assertThat(new Versions(source(branch, "")).upgrade(source(branch.replace("3", "4"), "")))
                .singleElement()
                .asString()
                .startsWith("the constructor of app.A starts the step net in a loop or a branch, and code that it");
    }

    /** Each row has the members that a loop over {@code all()} uses, in which {@code #} stands for what changes. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            static final List<Long> ALL = new ArrayList<>(); static { ALL.add(1L); # } List<Long> all() { return Collections.nCopies(ALL.size(), 1L); } | ALL.add(2L); |
            List<Long> one = List.of(1L), two = List.of(1L, 2L); List<Long> all() { one.size(); two.size(); return #; } | one | two
            enum E { X # } List<E> all() { return List.of(E.values()); }                           | , Y     |
            enum E { X # } Set<E> all() { return EnumSet.allOf(E.class); }                         | , Y     |
            enum E { X # } E[] all() { return E.class.getEnumConstants(); }                        | , Y     |
            record K(int n) { public int hashCode() { return 1; } public boolean equals(Object o) { return #; } } Set<K> all() { return new HashSet<>(List.of(new K(1), new K(2))); } | true | false
            record K() { public String toString() { return "#"; } } String[] all() { return ("" + new K()).split(" "); } | a | a b
            List<Long> all() { try { return List.of(Long.valueOf("x")); } catch (# e) { return List.of(1L); } catch (RuntimeException e) { return List.of(); } } | ArithmeticException | NumberFormatException
            record K(int n) { public int hashCode() { return 1; } public boolean equals(Object o) { return #; } } List<K> all() { return Stream.of(1, 2).map(K::new).distinct().toList(); } | true | false
            record K(int n) implements Comparable<K> { public int compareTo(K o) { return #; } } Set<K> all() { return new TreeSet<>(Stream.of(1, 2).map(K::new).toList()); } | 0 | n - o.n
            int n = #; List<Long> all() { return Collections.nCopies(n, 1L); }                      | 1       | 2
            List<Long> all() { Object x = 1L; return x instanceof # ? List.of(1L) : List.of(); }    | Long    | String
            List<Long> some = new ArrayList<>(); boolean unread = #; List<Long> all() { return some; } | false | some.add(1L)
            List<Long> all() { return Stream.of(1L, 2L).filter(n -> n > #).toList(); }              | 1       | 0
            """)
    void aChangeToAnyCodeThatALoopCanReachNeedsAVouch(String members, String before, String after) {
        String loop = "for (Object each : all()) net();";
        Versions netting = new Versions(source(loop, members.replace("#", before)));

        assertThat(netting.upgrade(source(loop, members.replace("#", after == null ? "" : after))))
                .anyMatch(problem -> problem.contains("--vouch constructor:app.A@"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "EnumSet.complementOf(EnumSet.of(from))",
                "EnumSet.range(from, to)",
                "from.getDeclaringClass().getEnumConstants()"
            })
    void aNewConstantNeedsAVouchIfALoopListsThoseOfAnArgument(String all) {
        String members = "enum E { X, # Z } A(E from, E to) { for (E each : %s) net(); }".formatted(all);

        assertThat(problemsOfAChange(members, "", "Y,")).anyMatch(problem -> problem.contains("--vouch constructor:"));
    }

    @Test
    void aNewConstantOfAnArgumentNeedsNoVouchIfNothingListsThem() {
        assertThat(problemsOfAChange("enum E { X # } A(List<E> some) { for (E each : some) net(); }", "", ", Y"))
                .isEmpty();
    }

    @Test
    void aChangedOrderOfArgumentsNeedsAVouch() {
        String members = """
                record K(int n) implements Comparable<K> { public int compareTo(K o) { return #; } }
                A(List<K> some) { for (K each : new TreeSet<>(some)) net(); }""";

        assertThat(problemsOfAChange(members, "0", "n - o.n"))
                .anyMatch(problem -> problem.contains("--vouch constructor:"));
    }

    @Test
    void aChangedSupertypeNeedsAVouch() {
        String members = """
                interface Due {} interface Other {} record K() implements # {}
                A(int n) { Object it = new K(); if (it instanceof Due) net(); }""";

        assertThat(problemsOfAChange(members, "Other", "Due"))
                .anyMatch(problem -> problem.contains("--vouch constructor:"));
    }

    /** Each row has a constructor and the classes that it uses, in which {@code #} stands for what changes. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            record K(int n) { public boolean equals(Object o) { return #; } } record Box(Map<String, K[]> all) {} A(Box box) { if (Arrays.equals(box.all().get("a"), box.all().get("b"))) net(); } | true | false
            record K(int n) { # } A(List<K> some) { for (K each : new HashSet<>(some)) net(); } | | public boolean equals(Object o) { return false; }
            record K() { public String toString() { return "#"; } } A(Object it) { for (String each : ("" + it).split(" ")) net(); } | a | a b
            record K() implements Iterable<Long> { public Iterator<Long> iterator() { return List.of(#).iterator(); } } static class C extends Durable<S> implements S { public void net() {} C(Iterable<Long> all) { for (Long each : all) later().net(); } } | 1L | 1L, 2L
            record K(int n) implements Comparable<K> { public int compareTo(K o) { return #; } } Table<Long, K> rows = table(); A(int n) { if (Collections.max(List.of(rows.get(1L), rows.get(2L))).n() > n) net(); } | 0 | n - o.n
            enum E { X(#); final int times; E(int times) { this.times = times; } } A(E e) { for (int i = 0; i < e.times; i++) net(); } | 1 | 2
            enum E { # } A(E one, E other) { if (one.compareTo(other) < 0) net(); }      | X, Y | Y, X
            enum E { # } A(E e) { for (int i = 0; i < e.ordinal(); i++) net(); }         | X, Z | X, Y, Z
            enum E { X # } static class C extends Durable<S> implements S { public void net() {} C(Class<E> type) { for (E each : EnumSet.allOf(type)) later().net(); } } |     | , Y
            record K(int n #) {} A(K one, K other) { if (List.of(one).contains(other)) net(); } | , int m |
            interface Due {} interface Other {} record K() implements # {} A(Object it) { if (it instanceof Due) net(); } | Other | Due
            interface Due {} interface Kind # {} record K() implements Kind {} static class C extends Durable<S> implements S { public void net() {} C(Kind it) { switch ((Object) it) { case Due _ -> later().net(); default -> {} } } } | | extends Due
            interface Due {} record K() # {} A(List<K> all) { all.stream().filter(Due.class::isInstance).forEach(_ -> net()); } | | implements Due
            static class Late extends # {} A(int n) { try { if (n > 0) throw new Late(); } catch (IllegalStateException e) { if (n > 1) net(); } catch (RuntimeException e) {} } | RuntimeException | IllegalStateException
            interface Plan { int times(); } record K() implements Plan { public int times() { return #; } } static class C extends Durable<S> implements S { public void net() {} C(List<Plan> all) { all.stream().map(Plan::times).filter(n -> n > 1).forEach(_ -> later().net()); } } | 1 | 2
            interface Plan { int times(); } static class B extends Durable<S> implements Plan, S { public void net() {} public int times() { return #; } } static class C extends Durable<S> implements S { public void net() {} C(Plan plan) { if (plan.times() > 1) later().net(); } } | 1 | 2
            """)
    void aChangeToAnObjectThatALoopCanGetNeedsAVouch(String members, String before, String after) {
        assertThat(problemsOfAChange(members, before, after))
                .anyMatch(problem -> problem.contains("--vouch constructor:"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            record K(# int n) {} A(List<K> all) { for (K each : new HashSet<>(all)) net(); } | | long fee,
            record K(int n, # int m) implements Comparable<K> { public int compareTo(K o) { return n - o.n; } } A(List<K> all) { for (K each : new TreeSet<>(all)) net(); } | | long fee,
            enum E { X # } Table<E, Long> sums = table(); A(List<E> all) { for (E each : all) { sums.put(each, 0L); net(); } } | | , Y
            record K(int n) { int twice() { return #; } } A(K k) { if (k.n() > 0) net(); } | 2 * n | n + n
            record K() { public String toString() { return "#"; } } A(List<String> all) { for (String each : all) net(); } | a | b
            record K() { public String toString() { return "#"; } } A(K k) { net(); }      | a | b
            interface Other {} record K(int n) # {} A(K k) { if (k.n() > 0) net(); }       | | implements Other
            sealed interface Kind {} record K() implements Kind {} # A(Kind it) { if (it instanceof K) net(); } | | record L() implements Kind {}
            static class B extends Durable<S> implements I, S { public void net() { # } public void run(String what) { # } } A(I other, int n) { if (n > 0) other.run("a"); if (n > 1) new B(); } | | Math.abs(1);
            """)
    void aChangeThatCannotSteerALoopNeedsNoVouch(String members, String before, String after) {
        assertThat(problemsOfAChange(members, before, after)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/*class*/ long fee; long charge(long cents) { return cents + fee; }",
                "/*class*/ record Note(String text) { public String toString() { return text; } } Table<Long, Note> notes = table();",
                "/*class*/ enum Colour { RED } static final class Late extends RuntimeException {}",
                "/*class*/ static class Audit extends Durable<S> implements S { public void net() {} }",
                "/*terms*/ boolean isFree() { return limit.signum() == 0; }",
                "/*terms*/ static Terms usual() { return new Terms(BigDecimal.TEN, Kind.CARD, List.of()); }",
                "/*kind*/ ; boolean isCard() { return this == CARD; }",
                "/*member*/ Math.abs(1);"
            })
    void anOrdinaryChangeBesideAnOrdinaryConstructorNeedsNoVouch(String change) {
        String before = source("", """
                enum Kind { CARD, WIRE /*kind*/ }
                record Terms(BigDecimal limit, Kind kind, List<String> currencies) { /*terms*/ }
                interface Bank extends Remote { void join(I hub, Terms terms); }
                static class Member extends Durable<S> implements Bank, S {
                  public void join(I hub, Terms terms) { /*member*/ }
                  public void net() {}
                }
                Table<String, Bank> banks = table();
                Terms terms;
                A(Map<String, Bank> all, Terms terms, Optional<I> parent) {
                  this.terms = Objects.requireNonNull(terms);
                  if (terms.limit().signum() < 0) throw new IllegalArgumentException("a negative limit in " + terms);
                  all.forEach((name, bank) -> { banks.put(name, bank); bank.join(this, terms); });
                  parent.ifPresent(it -> it.run("joined"));
                  if (terms.kind() == Kind.WIRE) net();
                }
                /*class*/""".replace("BigDecimal", "java.math.BigDecimal"));
        String place = change.substring(0, change.indexOf(' '));

        assertThat(new Versions(before)
                        .upgrade(before.replace(place, change.replace("BigDecimal", "java.math.BigDecimal"))))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            org.apache.commons.lang3.reflect.MethodUtils.invokeMethod(k, "isDue").equals(true) | 1
            org.apache.commons.lang3.StringUtils.isBlank(k.name())                             | 0
            """)
    void anyChangeToAnArgumentNeedsAVouchIfALibraryCanReflectOnIt(String test, int problems) {
        String source = source("", """
                public record K(String name) { public boolean isDue() { return #; } }
                A(K k) throws Exception { if (%s) net(); }""".formatted(test));
        Versions netting = new Versions(withResource(source.replace("#", "false"), ""));

        assertThat(netting.upgrade(withResource("\n" + source.replace("#", "false"), ""), false))
                .isEmpty();
        assertThat(netting.upgrade(withResource(source.replace("#", "true"), ""), false))
                .hasSize(problems);
    }

    @Test
    void aVouchHoldsOnlyForTheShapesThatItWasGivenFor() {
        String source = source("", "enum E { # } A(E e) { if (e.ordinal() > 0) net(); }");
        Versions netting = new Versions(source.replace("#", "X, Y, Z"));
        byte[] turned = Jars.compile(source.replace("#", "Z, Y, X"));
        String vouch = vouchIn(netting.upgrade(turned, false));

        assertThat(netting.upgrade(turned, false, vouch)).isEmpty();
        assertThat(netting.upgrade(Jars.compile(source.replace("#", "Y, X, Z")), false, vouch))
                .hasSize(1);
    }

    private static List<String> problemsOfAChange(String members, String before, String after) {
        return new Versions(source("", members.replace("#", Objects.toString(before, ""))))
                .upgrade(source("", members.replace("#", Objects.toString(after, ""))));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "long limit = 100;",
                "Table<Long, String> notes = table();",
                "List<String> seen = new ArrayList<>();",
                "void other() { List.of(1).forEach(n -> {}); }",
                "static final List<Long> UNUSED = List.of(1L);"
            })
    void whatALoopCannotReachMayChange(String member) {
        String loop = "List.of(1, 2).forEach(n -> net());";

        assertThat(new Versions(source(loop, "")).upgrade(source(loop, "").replace("I peer;", "I peer;" + member)))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"Lib.count(), 1", "org.apache.commons.lang3.StringUtils.length(null), 1", "2, 0"})
    void aChangedResourceNeedsAVouchIfTheConstructorCouldReadIt(String count, int problems) {
        String source = source(
                "for (int i = 0; i < %s; i++) net();".formatted(count),
                "public static class Lib { public static int count() { return Lib.class.getResource(\"/a\") == null ? 0 : 1; } }");
        Versions netting = new Versions(withResource(source, "EUR"));

        assertThat(netting.upgrade(withResource(source.replace("I peer;", "I peer; int n;"), "EUR"), false))
                .isEmpty();
        assertThat(netting.upgrade(withResource(source.replace("I peer;", "I peer; int n;"), "EUR USD"), false))
                .hasSize(problems);
    }

    @Test
    void aVouchHoldsOnlyForTheCodeThatItWasGivenFor() {
        String loop = "for (int i = 0; i < %d; i++) net();";
        byte[] two = Jars.compile(source(loop.formatted(2), ""));
        String vouch = vouchIn(app.upgrade(two, false));

        assertThat(app.upgrade(two, false, "constructor:app.A")).hasSize(1);
        assertThat(app.upgrade(two, false, vouch)).isEmpty();
        assertThat(app.upgrade(Jars.compile(source(loop.formatted(3), "")), false, vouch))
                .hasSize(1);
    }

    private static byte[] withResource(String source, String content) {
        Map<String, byte[]> files = new TreeMap<>(Jars.classes(source));
        files.put("currencies.txt", content.getBytes(StandardCharsets.UTF_8));
        LibraryJars.with(LibraryJars.LANG, files);
        return LibraryJars.withLibMovedOut(files);
    }

    private static String withSetUp(String body, String members) {
        return source("later().setUp();", members + " public void setUp() { " + body + " }")
                .replace("interface S {", "interface S { void setUp();");
    }

    private static String vouchIn(List<String> problems) {
        return problems.getFirst().replaceFirst(".* --vouch ", "");
    }

    private static String source(String constructor, String members) {
        return """
                interface I extends Remote { void run(String what); }
                interface S { void net(); }
                record None() {}
                class A extends Durable<S> implements I, S {
                  I peer;
                  A() { %s }
                  %s
                  public void run(String what) {}
                  public void net() { %s }
                }""".formatted(constructor, members, TIMER);
    }
}
