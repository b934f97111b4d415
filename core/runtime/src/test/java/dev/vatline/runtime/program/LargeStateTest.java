package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reading a date makes several times the garbage that writing it does. What one turn has saved, the next must still read. */
@Isolated("a large value is read only while half of the heap is free")
class LargeStateTest {
    private static final String DAYS = "Collections.nCopies(80_000, LocalDate.EPOCH)";

    @Test
    void aFieldCanBeReadAndMigrated() {
        Versions app = new Versions(
                source("List<LocalDate> days = List.of();", "case 'fill' -> days = " + DAYS + ";", "days.size()"));
        assertThat(List.of(app.run("fill"), app.run(""))).containsOnly("80000");
        assertThat(app.upgrade(source(
                        "long count; record Before(List<LocalDate> days) {} @Migration(from = 1) void f(Before old) { count = old.days().size(); }",
                        "",
                        "count")))
                .isEmpty();
        assertThat(app.run("")).isEqualTo("80000");
    }

    @Test
    void aFieldOfAProgramWithALibraryCanBeReadAndMigrated() {
        Map<String, byte[]> files = Jars.classes(
                source("List<LocalDate> days = List.of();", "case 'fill' -> days = " + DAYS + ";", "days.size()"));
        files.put("META-INF/lib/tools.jar", Jars.compile("class Tool {}"));
        Versions app = new Versions(Jars.zip(files));
        assertThat(List.of(app.run("fill"), app.run(""))).containsOnly("80000");
    }

    @Test
    void aRowCanBeReadButNotWithoutEnd() {
        Versions app =
                new Versions(source("Table<Long, List<LocalDate>> t = table(); long n;", """
                case 'fill' -> t.put(1L, %s);
                case 'get' -> n = t.get(1L).size();
                case 'hoard' -> { List<Object> all = new ArrayList<>(); while (n > 0) all.add(t.get(1L)); }""".formatted(DAYS), "n"));
        assertThat(List.of(app.run("fill"), app.run("get"))).containsExactly("0", "80000");
        assertThat(app.run("hoard")).startsWith("failed: TurnAborted");
    }

    /** These calls leave it to the runtime to say how much they have handled. */
    @ParameterizedTest
    @ValueSource(strings = {"t.get(1L)", "t.getOrDefault(1L, null)", "t.put(2L, row)", "t.update(1L, same -> same)"})
    void aTurnStopsAtTheFirstRowThatTakesItPastItsMemory(String use) {
        Versions app = new Versions(source(
                "Table<Long, byte[]> t = table();", """
                case 'fill' -> t.put(1L, new byte[60_000]);
                case 'use' -> {
                    byte[] row = new byte[60_000];
                    var _ = new byte[%d];
                    for (int i = 0; i < 100; i++) %s;
                }""".formatted(Meter.MAX_ALLOCATED_BYTES - (4 << 20), use), "0"));

        assertThat(app.run("fill")).isEqualTo("0");
        assertThat(app.run("use")).startsWith("failed: TurnAborted");
    }
}
