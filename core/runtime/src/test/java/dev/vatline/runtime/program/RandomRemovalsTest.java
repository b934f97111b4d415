package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random histories in which two records gain and lose components of the same names, and their rows move to new tables. After each
 * upgrade, every version that has the rows' table is rolled back to, unless that is refused. {@code -Dseeds=N} runs more.
 */
@Tag("long")
class RandomRemovalsTest {
    private static final int UPGRADES = 10;
    private static final List<String> RECORDS = List.of("Pay", "Refund");
    private static final List<String> COMPONENTS = List.of("Pay.card", "Pay.fee", "Refund.card", "Refund.fee");

    /** It keeps its rows in one pair of tables, and may still have the pair before that. */
    private record Version(int number, Set<String> components, int table, boolean hasOldTable) {
        List<String> of(String record) {
            return components.stream()
                    .filter(each -> each.startsWith(record))
                    .map(each -> each.substring(record.length() + 1))
                    .toList();
        }

        String source() {
            StringBuilder members = new StringBuilder();
            StringBuilder cases = new StringBuilder();
            for (String record : RECORDS) {
                String type = record + number;
                String rows = "of" + record + table;
                String old = "of" + record + (table - 1);
                String declared = of(record).stream()
                        .map(name -> ", Optional<String> " + name)
                        .collect(Collectors.joining());
                String made = "new %s('%d'%s)"
                        .formatted(
                                type,
                                number,
                                ", Optional.of('%d')"
                                        .formatted(number)
                                        .repeat(of(record).size()));
                members.append("record %s(String id%s) {} Table<Long, %s> %s = table()%s;"
                        .formatted(type, declared, type, rows, hasOldTable ? ", " + old + " = table()" : ""));
                cases.append("case 'make %s' -> %s.update(1L, _ -> %s);".formatted(record, rows, made));
                cases.append("case 'send %s' -> export(I.class, this).take(%s.get(1L));".formatted(record, rows));
                cases.append("case 'show %s' -> { return Promise.of(%s.get(1L)); }".formatted(record, rows));
                if (hasOldTable) {
                    cases.append("case 'move %s' -> { %s.put(1L, %s.get(1L)); %s.remove(1L); }"
                            .formatted(record, rows, old, old));
                }
            }
            return """
                    interface I extends Remote { Promise<Object> run(String what); void take(Object item); }
                    class A extends Durable<Void> implements I { %s public void take(Object item) {}
                      public Promise<Object> run(String what) { switch (what) { %s default -> {} } return Promise.of("ran"); }
                    }""".formatted(members, cases.toString().replace('\'', '"'));
        }

        Version next(Random random) {
            Set<String> changed = new TreeSet<>(components);
            String component = COMPONENTS.get(random.nextInt(COMPONENTS.size()));
            if (!changed.remove(component)) {
                changed.add(component);
            }
            boolean moves = random.nextInt(3) == 0;
            return new Version(
                    number + 1, changed, moves ? table + 1 : table, moves || (hasOldTable && random.nextBoolean()));
        }
    }

    private final List<Version> versions = new ArrayList<>(List.of(new Version(1, Set.of("Pay.card"), 0, false)));
    private final Versions app = new Versions(versions.getFirst().source());

    /** By record: the version that made its row. */
    private final Map<String, Version> makers = new TreeMap<>();

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 5));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aVersionShowsEachValueThatWasNeverRemovedOrIsParked(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        RECORDS.forEach(this::make);
        for (int i = 0; i < UPGRADES; i++) {
            Version last = versions.getLast();
            Version next = last.next(random);
            app.switchTo(last.number);
            List<String> problems = app.upgrade(Jars.compile(next.source()), true);
            boolean isReused =
                    next.components.stream().anyMatch(each -> !last.components.contains(each) && isSpent(each, next));
            assertThat(problems.isEmpty()).as("%s after %s", next, versions).isNotEqualTo(isReused);
            if (isReused) {
                assertThat(problems).allMatch(problem -> problem.endsWith("give it another name"));
                continue;
            }
            versions.add(next);
            for (String record : RECORDS) {
                if (next.table > last.table) {
                    assertThat(app.run("move " + record)).isEqualTo("ran");
                }
                if (random.nextInt(3) == 0) {
                    make(record);
                }
            }
            versions.stream().filter(each -> each.table == next.table).forEach(this::check);
        }
    }

    private void make(String record) {
        assertThat(app.run("make " + record)).isEqualTo("ran");
        makers.put(record, versions.getLast());
    }

    /** Whether a component was once in one of the tables that a version has. */
    private boolean isSpent(String component, Version next) {
        return versions.stream()
                .anyMatch(each ->
                        each.components.contains(component) && each.table >= next.table - (next.hasOldTable ? 1 : 0));
    }

    private void check(Version running) {
        Set<String> newest = versions.getLast().components;
        assertThat(app.removedAfter(running.number).isEmpty())
                .as("%s of %s", running, versions)
                .isEqualTo(newest.containsAll(running.components));
        if (!newest.containsAll(running.components)) {
            return;
        }
        assertThat(app.lackedBy(running.number).isEmpty()).isEqualTo(newest.equals(running.components));
        app.switchTo(running.number);
        makers.forEach((record, maker) -> {
            List<String> kept = maker.of(record).stream()
                    .filter(name -> versions.stream()
                            .allMatch(each -> each.number < maker.number
                                    || each.of(record).contains(name)))
                    .toList();
            boolean isParked = !running.of(record).containsAll(kept);
            assertThat(app.turn("send " + record).isParked()).isEqualTo(isParked);
            if (!isParked) {
                Map<String, String> shown = new TreeMap<>(Map.of("id", "" + maker.number));
                running.of(record).forEach(name -> shown.put(name, kept.contains(name) ? "" + maker.number : null));
                assertThat(app.ask("run", "show " + record))
                        .as("%s of %s", running, versions)
                        .isEqualTo(shown);
            }
        });
    }
}
