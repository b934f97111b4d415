package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rollback is refused only if the two versions would disagree about a saved record. */
class RefusedRollbacksTest {
    private static final String STEPS = """
            record D(long a%s) {} interface S { void step(%s); } interface I extends Remote { Promise<D> call(D d); }
            class A extends Durable<S> implements I, S { public void step(%2$s) {} public Promise<D> call(D d) { return null; } }""";

    /** Each row has a history, whose first version is rolled back to. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            record D(long a) {} Table<Long, D> t = table(); > record D(long a, long b) {} Table<Long, D> t = table(); | app.A.t{}.value.b |
            record D(long a) {} List<D> d; > record D(long a, long b) {} List<D> d;        | app.A.d[].b |
            record D(long a, long b) {} D d; > record D(long a) {} D d;                    |             | app.A.d.b
            Long d; > record D(long a) { @Migration(from = 1) static D of(Long n) { return new D(n); } } D d; | app.A.d#2 |
            record D(long a) {} D d; > record D(long a) {} D d; long n; Table<Long, D> t = table(); |    |
            record D(long a) {} D d; > record D(long a) {} record E(long b) {} D d; E e;   |             |
            enum E { X } E e; > enum E { X, Y } E e;                                       |             |
            long n; > record Old(long n) {} @Migration(from = 1) void f(Old old) {}        |             |
            record D(long a, long b) {} Table<Long, D> t = table(); > int n;               |             |
            record D(long a) {} D d; > record D(long a, long b) {} D d; > record D(long a) {} D d; |     |
            record D(long a) {} D d; > record D(long a, long b) {} D d; > int n;           | app.A.d.b   |
            record D(long a, long b) {} D d; > record D(long a) {} D d; > int n;           |             | app.A.d.b
            """)
    void aRefusalNamesExactlyTheComponentsAndFormsThatDiffer(String history, String lacked, String removed) {
        Versions app = upgraded(history);

        assertThat(app.lackedBy(1)).isEqualTo(lacked == null ? List.of() : List.of(lacked));
        assertThat(app.removedAfter(1)).isEqualTo(removed == null ? List.of() : List.of(removed));
    }

    @ParameterizedTest
    @CsvSource({"D d, true", "Promise<D> d, true", "long n, false"})
    void aRecordInAStepIsSavedAndOneInACallIsNot(String parameter, boolean isRefused) {
        Versions app = new Versions(STEPS.formatted("", parameter));
        assertThat(app.upgrade(STEPS.formatted(", long b", parameter))).isEmpty();

        assertThat(app.lackedBy(1).isEmpty()).isNotEqualTo(isRefused);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            record D(long a, long b) {} D d;
            record D(long c) { record Old(long a, long b) {} @Migration(from = 1) static D of(Old old) { return new D(old.b()); } } D d;
            """)
    void aRemovedComponentsNameIsNeverUsedAgain(String members) {
        Versions app = upgraded("record D(long a, long b) {} D d; > record D(long a) {} D d;");

        assertThat(app.upgrade(Jars.compile(source(members, "", "0")), true))
                .containsExactly("app.A.d.b was removed, and saved records may still have an outdated value under its"
                        + " name: give it another name");
    }

    @Test
    void aRemovedNameIsNotUsedAgainThoughItsObjectHasSinceGainedAForm() {
        String migration = " record None() {} @Migration(from = 1) void f(None old) {}";
        Versions app = upgraded(
                "record D(long a, long b) {} D d; > record D(long a) {} D d; > record D(long a) {} D d;" + migration);

        assertThat(app.upgrade(source("record D(long a, long b) {} D d;" + migration, "", "0")))
                .singleElement()
                .asString()
                .startsWith("app.A.d.b was removed");
    }

    @Test
    void aMigrationCanTakeOnlyPartOfARemovedField() {
        Versions app = new Versions(source("record D(long a, long b) {} D d = new D(1, 2);", "", "0"));
        assertThat(app.upgrade(source("", "", "0"))).isEmpty();
        String taking = "long n; record D(long a) {} record Old(Optional<D> d) {}"
                + " @Migration(from = 1) void f(Old old) { n = old.d().orElseThrow().a(); }";
        assertThat(app.upgrade(Jars.compile(source(taking, "", "n")), true)).isEmpty();

        assertThat(app.lackedBy(3)).isEmpty();
        assertThat(app.run("")).isEqualTo("1");
    }

    @Test
    void aFieldThatComesBackMayHaveTheComponentsThatWentWithIt() {
        Versions app = upgraded("record D(long a, long b) {} D d; > int n;");

        assertThat(app.upgrade(source("int n; record D(long a, long b) {} D d;", "", "0")))
                .isEmpty();
    }

    private static Versions upgraded(String history) {
        List<String> versions = List.of(history.split(" > "));
        Versions app = new Versions(source(versions.getFirst(), "", "0"));
        for (String members : versions.subList(1, versions.size())) {
            assertThat(app.upgrade(Jars.compile(source(members, "", "0")), true))
                    .isEmpty();
        }
        return app;
    }
}
