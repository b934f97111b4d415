package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Objects that unknown versions saved on a class path, under the program that has adopted them. */
class AdoptedObjectsTest {
    /** Each row has the members of the class path's version and of the adopting one, and what that shows of {@code b}. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            Table<Long, Long> a = table(); { a.put(1L, 5L); } | long b = 1;                                    | b         | parked
            Map<Long, Long> b = Map.of(1L, 5L);               | Table<Long, Long> b = table();                 | b.get(1L) | parked
            Map<Long, Long> a = Map.of(1L, 5L);               | Table<Long, Long> b = table();                 | b.get(1L) | parked
            long a = 5;                                       | long b;                                        | b         | parked
            long a = 5;                                       | long a, b;                                     | b         | parked
            long a = 5;                                       | @SavedAs("typo") long b = 1;                   | b         | parked
            long a = 5;                                       | @SavedAs("b") long b = 1;                      | b         | parked
            long a = 5; | long b; record Old() {} @Migration(from = 1) void f(Old old) {}                      | b         | parked
            long a; | long a, b; A(long n) { b = n; } record Old() {} @Migration(from = 1) void f(Old old) {}  | b         | parked
            Table<Long, Long> z = table(); { z.put(1L, 5L); } | Table<Long, Long> b = table(), zz = table();   | b.get(1L) | parked
            Table<Long, Long> bb = table(); { bb.put(1L, 5L); } | Table<Long, Long> b = table(), c = table();  | b.get(1L) | parked
            Table<Long, Long> a = table(); { a.put(1L, 5L); } | @SavedAs("a") Table<Long, Long> b = table();   | b.get(1L) | 5
            Table<Long, Long> a = table(); { a.put(1L, 5L); } | @SavedAs("b") Table<Long, Long> b = table();   | b.get(1L) | null
            Table<Long, Long> a = table(); { a.put(1L, 5L); } | Table<Long, Long> a = table(), b = table();    | b.get(1L) | null
            Table<Long, Long> a = table();                    | Table<Long, Long> b = table();                 | b.get(1L) | null
            long a = 5;                                       | @SavedAs("a") long b = 1;                      | b         | 5
            long a = 5; | long b; record Old(long a) {} @Migration(from = 1) void f(Old old) { b = old.a(); }  | b         | 5
            long a; Table<Long, Long> b = table(); { b.put(1L, 5L); } | Table<Long, Long> b = table();         | b.get(1L) | 5
            Map<Long, Long> a = Map.of(1L, 5L); | Table<Long, Long> b = table(); record Old(Map<Long, Long> a) {} @Migration(from = 1) void f(Old old) { old.a().forEach(b::put); } | b.get(1L) | 5
            """)
    void anObjectIsParkedUnlessEachOfItsValuesIsCertain(String first, String second, String shown, String expected) {
        Versions app = new Versions(source(first, "", "0"));
        app.adopt(source(second, "", shown));
        assertThat(List.of(app.run(""), app.run(""))).allMatch(result -> result.startsWith(expected));
    }

    @Test
    void anObjectThatSleptThroughAFieldsAdditionWaitsForAMigration() {
        Versions app = new Versions(source("", "", "0"));
        long sleeper = app.create();
        app.force(source("long n = 100;", "", "++n"));
        assertThat(app.run("")).isEqualTo("101");

        app.adopt(source("long n = 5000;", "", "n"));
        assertThat(app.run(sleeper, "")).startsWith("parked: ").contains("begin a @Migration from form 1");

        String overwriting = "record Old() {} @Migration(from = 1) void f(Old old) { n = 100; }";
        assertThat(app.upgrade(source("long n = 5000; " + overwriting, "", "n")))
                .singleElement()
                .asString()
                .startsWith("app.A.n may have a saved value");

        String migration =
                "record Old(Optional<Long> n) {} @Migration(from = 1) void f(Old old) { n = old.n().orElse(100L); }";
        assertThat(app.upgrade(source("long n = 5000; " + migration, "", "n"))).isEmpty();
        assertThat(List.of(app.run(sleeper, ""), app.run(""))).containsExactly("100", "101");
    }

    @Test
    void checkedUpgradesParkNoObjectThatHasSleptSinceBeforeTheAdoption() {
        String first = source("long a = 5; Table<Long, Long> empty = table();", "", "a");
        Versions app = new Versions(first);
        app.adopt(first);
        assertThat(app.upgrade(source("Table<Long, Long> empty = table();", "", "0")))
                .isEmpty();
        String third = source("long b = 7; Table<Long, Long> empty = table(), added = table();", "", "b");
        assertThat(app.upgrade(Jars.compile(third), true)).isEmpty();
        assertThat(app.run("")).isEqualTo("7");
    }

    @Test
    void anObjectThatWasMadeSinceTheAdoptionIsNotDoubted() {
        String first = source("long a = 5;", "", "a");
        Versions app = new Versions(first);
        app.adopt(first);
        assertThat(app.upgrade(source("", "", "0"))).isEmpty();
        long newer = app.create();
        app.switchTo(2);
        assertThat(app.run(newer, "")).isEqualTo("5");
    }
}
