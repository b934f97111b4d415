package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A turn fails if it changes a row's copy and does not put it back. */
class UnsavedChangesTest {
    private static final String MEMBERS = """
            record Bill(String id, boolean paid) { public boolean equals(Object o) { return o instanceof Bill b && b.id.equals(id); }
              public int hashCode() { return id.hashCode(); } }
            record Acct(long cents, List<Long> holds) { Acct { holds = new ArrayList<>(holds); } }
            Table<Long, List<Bill>> bills = table(); Table<Long, Acct> t = table(); Table<Long, Deque<Long>> queues = table();
            A() { bills.put(1L, List.of(new Bill("b", false))); t.put(1L, new Acct(100, List.of(1L)));
              queues.put(1L, new ArrayDeque<>(List.of(5L))); }""";

    private static String run(String statements) {
        return new Versions(source(MEMBERS, "case '' -> { %s }".formatted(statements), "t.get(1L).holds()")).run("");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "bills.get(1L).set(0, new Bill('b', true));",
                "t.get(1L).holds().add(30L); t.update(1L, a -> new Acct(70, a.holds()));",
                "t.get(1L).holds().add(30L); t.put(1L, new Acct(70, t.get(1L).holds()));",
                "t.update(1L, a -> a).holds().add(30L); t.update(1L, a -> a);",
                "Acct a = t.get(1L), b = t.get(1L); for (Acct c : List.of(a, b)) { c.holds().add(2L); t.put(1L, new Acct(0, c.holds())); }",
                "Acct a = t.update(1L, old -> old); t.get(1L).holds().add(30L); t.put(1L, new Acct(70, a.holds()));",
                "Acct a = t.get(1L), b = t.update(1L, old -> old); t.put(1L, new Acct(0, b.holds())); t.put(1L, a); b.holds().add(2L);",
                "queues.update(1L, q -> q).clear();",
                "queues.update(2L, new ArrayDeque<>(), q -> { q.add(7L); return q; }).clear();",
                "var q = queues.getOrDefault(2L, new ArrayDeque<>()); q.add(7L); queues.put(2L, q); q.clear();",
                "var q = queues.get(1L); queues.put(1L, q); q.clear();"
            })
    void aChangeThatWouldBeLostFailsTheTurn(String statements) {
        assertThat(run(statements)).startsWith("failed: UnsavedChange");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            bills.get(1L).set(0, new Bill('b', false));                                                  | [1]
            t.get(1L); Acct a = t.get(1L); a.holds().add(2L); t.put(1L, new Acct(70, a.holds()));        | [1, 2]
            t.get(1L); Acct old = t.get(1L); t.put(1L, new Acct(0, List.of())); old.holds().add(2L);     | []
            for (long n = 2; n < 5; n++) { var l = t.get(1L).holds(); l.add(n); t.put(1L, new Acct(0, l.subList(1, 2))); } | [4]
            Acct a = t.update(1L, old -> old); a.holds().clear(); t.put(1L, a);                          | []
            """)
    void aTurnThatLosesNoneRuns(String statements, String holds) {
        assertThat(run(statements)).isEqualTo(holds);
    }

    @Test
    @ExpectedToFail(value = "What is put may have been computed from that copy", withExceptions = AssertionError.class)
    void aChangeToTheOnlyCopyFailsTheTurnIfAnotherValueIsPut() {
        assertThat(run("t.get(1L).holds().add(30L); t.put(1L, new Acct(70, List.of(1L)));"))
                .startsWith("failed: UnsavedChange");
    }

    /** A script is pairs of a verb and one of three variables. The program runs it on a table, and then on a map. {@code -Dseeds=N} runs more. */
    @ParameterizedTest
    @ValueSource(strings = {"", "Acct { holds = new ArrayList<>(holds); }"})
    void whateverAMapWouldKeepReachesTheRowOrTheTurnFails(String constructor) {
        String members = "record Acct(List<Long> holds) {" + constructor + """
                } Table<Long, Acct> t = table();
                static Set<Long> reached(String script, Supplier<Acct> get, Consumer<Acct> put, Function<UnaryOperator<Acct>, Acct> update) {
                  put.accept(new Acct(new ArrayList<>())); Acct[] held = new Acct[3]; Set<Long> reached = new TreeSet<>();
                  for (int i = 0; i < script.length(); i += 2) {
                    char verb = script.charAt(i); int at = script.charAt(i + 1) - '0'; long n = i;
                    if (verb == 'g' || (held[at] == null && verb < 'u')) held[at] = get.get();
                    switch (verb) {
                      case 'a' -> held[at].holds().add(n);
                      case 'p' -> put.accept(held[at]);
                      case 'q' -> put.accept(new Acct(held[at].holds()));
                      case 'u' -> held[at] = update.apply(old -> { old.holds().add(n); return old; });
                      case 'v' -> held[at] = update.apply(old -> new Acct(old.holds()));
                      default -> {} }
                    if (verb >= 'p') reached.addAll(held[at].holds()); }
                  return reached; }
                Set<Long> lost(String script) {
                  Set<Long> saved = reached(script, () -> t.get(1L), a -> t.put(1L, a), f -> t.update(1L, f));
                  Map<Long, Acct> m = new HashMap<>();
                  reached(script, () -> m.get(1L), a -> m.put(1L, a), f -> m.compute(1L, (k, a) -> f.apply(a))); Set<Long> all = new TreeSet<>(m.get(1L).holds());
                  all.removeAll(saved); return all; }""";
        Versions app = new Versions(source(members, "", "lost(what)"));
        Random random = new Random(1);
        int ran = 0;
        for (int i = 0; i < 5000 * Long.getLong("seeds", 1); i++) {
            String script = script(random, !constructor.isEmpty());
            String lost = app.run(script);
            if (!lost.startsWith("failed: UnsavedChange")) {
                assertThat(lost).as("%s", script).isEqualTo("[]");
                ran++;
            } else {
                assertThat(script).contains("a");
            }
        }
        assertThat(ran).isGreaterThan(1000);
    }

    /** It leaves out the open case above, in which what is put shares nothing with the only current copy and was not made from it. */
    private static String script(Random random, boolean isCopied) {
        StringBuilder script = new StringBuilder();
        boolean[] isHeld = new boolean[3];
        int put = -1;
        List<Integer> got = new ArrayList<>();
        for (int acts = 1 + random.nextInt(6); acts > 0; acts--) {
            char verb = "gaapquv".charAt(random.nextInt(7));
            int at = random.nextInt(3);
            if (verb == 'g' || !isHeld[at]) {
                got.add(at);
            }
            isHeld[at] = true;
            boolean isOpen = isCopied && verb == 'q' && got.size() < 2 && at != (got.isEmpty() ? put : got.getFirst());
            script.append(isOpen ? 'p' : verb).append(at);
            if (verb >= 'p') {
                got.clear();
                put = at;
            }
        }
        return script.toString();
    }
}
