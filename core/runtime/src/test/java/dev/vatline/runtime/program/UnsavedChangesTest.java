package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A turn fails if it changes a row's copy and does not put it back. */
@Tag("long")
class UnsavedChangesTest {
    private static final String MEMBERS = """
            record Bill(String id, boolean paid) { public boolean equals(Object o) { return o instanceof Bill b && b.id.equals(id); }
              public int hashCode() { return id.hashCode(); } }
            record Acct(long cents, List<Long> holds) { Acct { holds = new ArrayList<>(holds); } }
            record Due(List<Long> holds, Deque<Long> due) {} Table<Long, Due> dues = table(); Table<Long, List<Long>> lists = table();
            Table<Long, List<Bill>> bills = table(); Table<Long, Acct> t = table(); Table<Long, Deque<Long>> queues = table();
            A() { bills.put(1L, List.of(new Bill("b", false))); t.put(1L, new Acct(100, List.of(1L)));
              dues.put(1L, new Due(List.of(1L), new ArrayDeque<>(List.of(5L, 6L))));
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
                "var d = dues.update(1L, old -> old); dues.get(1L).holds().add(30L); dues.put(1L, new Due(d.holds(), d.due()));",
                "var q = queues.get(1L); queues.put(1L, q); queues.update(1L, same -> same); q.add(9L);",
                "Deque<Long> a = queues.get(1L), b = queues.get(1L); queues.put(1L, new ArrayDeque<>(b)); a.add(9L); queues.put(1L, new ArrayDeque<>(b));",
                "Deque<Long> from = queues.get(1L), to = queues.get(1L); to.add(from.poll()); queues.remove(1L); queues.put(1L, to);",
                "Deque<Long> from = queues.get(1L), to = queues.get(1L); to.add(from.poll()); queues.remove(1L); queues.put(1L, new ArrayDeque<>(to));",
                "Acct a = t.get(1L), b = t.update(1L, old -> old); t.put(1L, new Acct(0, b.holds())); t.put(1L, a); b.holds().add(2L);",
                "queues.update(1L, q -> q).clear();",
                "var q = queues.get(1L); queues.update(1L, same -> same); queues.update(1L, same -> same); q.clear();",
                "var d = dues.get(1L); dues.update(1L, a -> new Due(a.holds(), new ArrayDeque<>())); d.holds().clear();",
                "for (var q : List.of(queues.get(1L), queues.get(1L))) { q.add(2L); queues.put(1L, new ArrayDeque<>(q)); }",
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
            t.get(1L); Acct a = t.get(1L); a.holds().add(2L); t.put(1L, a);                              | [1, 2]
            t.get(1L); t.update(1L, a -> { a.holds().add(2L); return new Acct(70, a.holds()); });        | [1, 2]
            t.update(1L, a -> a); Acct b = t.get(1L); b.holds().add(2L); t.put(1L, new Acct(70, b.holds())); | [1, 2]
            lists.put(1L, List.of(1L)); lists.get(1L); var l = lists.get(1L); l.add(2L); lists.put(1L, l.subList(1, 2)); | [1]
            Due a = dues.get(1L), b = dues.get(1L); a.holds().add(2L); b.due().poll(); dues.put(1L, new Due(a.holds(), b.due())); | [1]
            queues.get(1L); var q = queues.get(1L); q.poll(); queues.remove(1L); if (!queues.containsKey(1L)) queues.put(1L, new ArrayDeque<>()); | [1]
            t.get(1L); Acct old = t.get(1L); t.put(1L, new Acct(0, List.of())); old.holds().add(2L);     | []
            for (long n = 2; n < 5; n++) { var l = t.get(1L).holds(); l.add(n); t.put(1L, new Acct(0, l.subList(1, 2))); } | [4]
            Acct a = t.update(1L, old -> old); a.holds().clear(); t.put(1L, a);                          | []
            """)
    void aTurnThatLosesNoneRuns(String statements, String holds) {
        assertThat(run(statements)).isEqualTo(holds);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "var q = queues.get(1L); queues.update(1L, old -> new ArrayDeque<>()); q.poll();",
                "var q = queues.get(1L); queues.update(1L, ArrayDeque::new); q.add(9L);",
                "var d = dues.get(1L); dues.update(1L, a -> new Due(a.holds(), new ArrayDeque<>())); d.due().clear();",
                "var d = dues.update(1L, a -> a); dues.update(1L, a -> new Due(a.holds(), new ArrayDeque<>())); d.due().poll();",
                "queues.update(1L, q -> q); queues.put(1L, new ArrayDeque<>(List.of(queues.get(1L).poll())));"
            })
    void aCollectionThatTheRowNoLongerHasMayBeUsedUp(String statements) {
        assertThat(run(statements)).isEqualTo("[1]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"lists.put(1L, List.of())", "lists.update(1L, old -> List.of())", "lists.put(1L, none)"})
    void oneEmptyListMayBePutAgainAndAgain(String reset) {
        String flush = "lists.update(1L, new ArrayList<>(), l -> { l.add(2L); l.add(1L); return l; });"
                + " var batch = lists.get(1L); " + reset + "; Collections.sort(batch);";

        assertThat(run("var none = new ArrayList<Long>(); for (int i = 0; i < 3; i++) { " + flush + " }"))
                .isEqualTo("[1]");
    }

    @Test
    void aCopyThatWasDrainedIsStillWatched() {
        assertThat(run("var d = dues.get(1L); d.due().clear();"
                        + " dues.update(1L, a -> new Due(a.holds(), new ArrayDeque<>())); d.holds().add(30L);"))
                .startsWith("failed: UnsavedChange");
    }

    @ParameterizedTest
    @ValueSource(strings = {"if (n < 0) throw new IllegalArgumentException();", "due = new ArrayList<>(due);"})
    void aBatchThatWasTakenFromARecordMayBeSorted(String constructor) {
        String members = """
                record R(long n, List<Long> due, List<Long> owners) { R { %s } }
                Table<Long, R> t = table(); A() { t.put(1L, new R(1, List.of(2L), List.of(7L))); }""".formatted(constructor);
        String flush = """
                case '' -> { var batch = t.update(1L, r -> { r.due().add(1L); return r; }).due();
                  t.update(1L, r -> new R(r.n(), new ArrayList<>(), r.owners())); Collections.sort(batch); }""";

        assertThat(new Versions(source(members, flush, "t.get(1L).due()")).run(""))
                .isEqualTo("[]");
    }

    @Test
    void aLargeBatchOfUpdatesOfOneRowFitsInATurn() {
        long count = 10_000 * Meter.MAX_ALLOCATED_BYTES / (64 << 20);
        String net = "case '' -> { for (int i = 0; i < " + count + "; i++) { String bank = 'b' + i % 20;"
                + " days.update(1L, new HashMap<>(), net -> { net.merge(bank, 1000L, Long::sum); return net; }); } }";
        Versions app =
                new Versions(source("Table<Long, Map<String, Long>> days = table();", net, "days.get(1L).size()"));

        assertThat(app.run("")).isEqualTo("20");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "queues.get(1L).add(30L); queues.update(1L, q -> new ArrayDeque<>(List.of(q.peek(), 6L)));",
                "queues.get(1L).poll(); queues.update(1L, q -> new ArrayDeque<>(List.of(q.peek(), 6L)));",
                "queues.get(1L).add(30L); queues.update(1L, q -> new ArrayDeque<>(List.of(q.peek() + 1)));",
                "t.get(1L); Acct a = t.get(1L); a.holds().add(2L); t.put(1L, new Acct(70, a.holds()));",
                "var q = queues.get(1L); queues.update(1L, old -> { old.clear(); return old; }); q.poll();",
                "var q = queues.get(1L); queues.update(1L, old -> old); q.poll(); queues.put(1L, new ArrayDeque<>(List.of(9L)));",
                "var rest = new ArrayDeque<>(List.of(queues.get(1L).poll())); queues.update(1L, old -> rest);"
            })
    void aChangedCopyThatIsNotPutFailsATurnThatHasTwo(String statements) {
        assertThat(run(statements)).startsWith("failed: UnsavedChange").contains("two copies", "use update");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            9   | t.get(1L).add(1L); t.update(1L, List::copyOf);
            900 | t.get(1L).add(30L); t.update(1L, old -> List.of(old.get(0), 6L));
            9   | var l = t.get(1L); l.add(1L); t.update(1L, _ -> List.copyOf(l.subList(0, 2)));
            900 | var l = t.get(1L); l.add(1L); t.update(1L, _ -> List.copyOf(l.subList(0, 2)));
            9   | var l = t.get(1L); l.add(1L); t.update(1L, _ -> List.copyOf(l.subList(0, 3)));
            900 | var l = t.get(1L); l.add(1L); t.update(1L, _ -> List.copyOf(l.subList(0, 3)));
            """)
    void theSizeOfARowsNumbersDoesNotDecideWhetherATurnFails(long first, String statements) {
        assertThat(runOnNumbers(first, statements)).startsWith("failed: UnsavedChange");
    }

    @ParameterizedTest
    @ValueSource(longs = {9, 900})
    void updateMayReturnAPartOfTheCopyThatItChanged(long first) {
        assertThat(runOnNumbers(
                        first, "t.get(1L); t.update(1L, l -> { l.add(1L); return List.copyOf(l.subList(2, 4)); });"))
                .isEqualTo(List.of(first - 2, 1L).toString());
    }

    private static String runOnNumbers(long first, String statements) {
        String members = "Table<Long, List<Long>> t = table(); A() { t.put(1L, List.of(%dL, %dL, %dL)); }"
                .formatted(first, first - 1, first - 2);
        return new Versions(source(members, "case '' -> { %s }".formatted(statements), "t.get(1L)")).run("");
    }

    private static String runOnTexts(String statements) {
        String members = """
                record Log(List<String> lines, List<String> tags) { Log { lines = new ArrayList<>(lines); tags = new ArrayList<>(tags); } }
                Table<Long, Log> logs = table(); Table<Long, List<String>> t = table(); Table<Long, Map<String, Long>> nets = table();
                A() { logs.put(1L, new Log(List.of("a", "b"), List.of())); t.put(1L, List.of("a", "b")); nets.put(1L, Map.of("a", 500L)); }
                static List<String> plus(List<String> all, String one) { return Stream.concat(all.stream(), Stream.of(one)).toList(); }
                static Map<String, Long> plus(Map<String, Long> all, String key) { var m = new HashMap<>(all); m.merge(key, 900L, Long::sum); return m; }""";
        return new Versions(
                        source(members, "case '' -> { %s }".formatted(statements), "t.get(1L) + logs.get(1L).lines()"))
                .run("");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "t.get(1L).add('fee'); t.put(1L, plus(t.get(1L), 'c'));",
                "t.update(1L, l -> l).add('fee'); t.update(1L, l -> plus(l, 'c'));",
                "nets.get(1L).merge('a', 30L, Long::sum); nets.update(1L, net -> plus(net, 'b'));",
                "List<String> a = t.get(1L), b = t.get(1L); a.add('debit'); b.add('credit'); t.put(1L, plus(a, 'c')); t.put(1L, plus(b, 'c'));",
                "Log a = logs.get(1L), b = logs.get(1L); a.tags().add('fee'); logs.put(1L, new Log(a.lines(), b.tags()));",
                "Log a = logs.get(1L), b = logs.get(1L); a.lines().add('fee'); logs.put(1L, new Log(b.lines(), a.lines().subList(0, 1)));",
                "logs.get(1L); var l = logs.get(1L).lines(); l.add('c'); logs.put(1L, new Log(l.subList(1, 3), List.of()));",
                "t.get(1L); var l = t.get(1L); l.add('c'); t.put(1L, List.of(l.get(0)));",
                "var l = t.get(1L); l.add('c'); t.update(1L, old -> List.of(l.get(0)));",
                "var due = t.get(1L); due.remove('b'); t.update(1L, old -> List.of(old.get(1)));",
                "Collections.reverse(t.get(1L)); t.update(1L, old -> plus(old, 'c'));",
                "nets.get(1L).merge('a', 900L, Long::sum); nets.update(1L, net -> plus(plus(net, 'a'), 'b'));",
                "var own = new ArrayList<>(List.of('x')); t.put(1L, own); own.add('y'); t.update(1L, old -> plus(old, 'c'));"
            })
    void aChangeToASecondCopyFailsTheTurnWhateverItsItemsAre(String statements) {
        assertThat(runOnTexts(statements)).startsWith("failed: UnsavedChange");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "R { Objects.requireNonNull(due); }",
                "R { if (due.size() > 1 && due.get(0) > due.get(1)) due = new ArrayList<>(new TreeSet<>(due)); }"
            })
    void aPaymentToOneselfFailsThoughTheConstructorKeptItsArguments(String constructor) {
        String members = "record R(List<Long> due, List<Long> owners) {" + constructor
                + "} Table<Long, R> t = table(); A() { t.put(1L, new R(List.of(9L), List.of(7L))); }";
        String pay = """
                case '' -> { R a = t.update(1L, r -> r), b = t.get(1L);
                  for (R r : List.of(b, a)) { r.due().add(r == a ? 1L : 2L); t.put(1L, new R(r.due(), b.owners())); } }""";

        assertThat(new Versions(source(members, pay, "t.get(1L).due()")).run(""))
                .startsWith("failed: UnsavedChange");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "R { debits = new ArrayList<>(debits); credits = new ArrayList<>(credits); }"})
    void aPaymentToOneselfFailsThoughItChangesAnotherListOfEachCopy(String constructor) {
        String members = "record R(List<Long> debits, List<Long> credits) {" + constructor + """
                } Table<Long, R> t = table(); A() { for (long k = 1; k < 3; k++) t.put(k, new R(List.of(), List.of())); }
                R debited(R r) { r.debits().add(5L); return new R(r.debits(), r.credits()); }
                R credited(R r) { r.credits().add(5L); return new R(r.debits(), r.credits()); }""";
        Versions app = new Versions(source(members, """
                case 'gets' -> { R from = t.get(1L), to = t.get(1L); t.put(1L, debited(from)); t.put(1L, credited(to)); }
                case 'around' -> { R from = t.get(1L); t.update(1L, this::credited); t.put(1L, debited(from)); }
                case 'nested' -> t.update(1L, from -> { t.update(1L, this::credited); return debited(from); });
                case 'twice' -> t.update(1L, from -> { for (int i = 0; i < 2; i++) t.update(1L, this::credited); return debited(from); });
                case 'another' -> t.update(1L, from -> { t.update(2L, this::credited); return debited(from); });
                case 'inTurn' -> { t.update(1L, this::debited); t.update(1L, this::credited); }
                """, "t.get(1L)"));

        assertThat(List.of("gets", "around", "nested", "twice"))
                .allSatisfy(way -> assertThat(app.run(way)).startsWith("failed: UnsavedChange"));
        assertThat(app.run("another")).isEqualTo("R[debits=[5], credits=[]]");
        assertThat(app.run("inTurn")).isEqualTo("R[debits=[5, 5], credits=[5]]");
    }

    @Test
    void aChangedSecondCopyMayBeSavedInAnotherRow() {
        assertThat(runOnTexts("var l = t.get(1L); l.add('fee'); t.update(1L, old -> plus(old, 'c')); t.put(2L, l);"))
                .isEqualTo("[a, b, c][a, b]");
    }

    @Test
    void aQueueMayBeDrainedAndDroppedFromTheCopyThatIsPut() {
        String members = """
                Table<Long, Map<Long, Deque<Long>>> t = table(); A() { t.put(1L, Map.of(7L, new ArrayDeque<>(List.of(5L)))); }""";
        String drain = "case '' -> { t.get(1L); var m = t.get(1L); m.get(7L).poll(); m.remove(7L); t.put(1L, m); }";

        assertThat(new Versions(source(members, drain, "t.get(1L)")).run("")).isEqualTo("{}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            t.get(1L).holds().add(30L); t.put(1L, new Acct(70, List.of(1L)));
            Acct before = t.get(1L); t.update(1L, a -> { a.holds().add(30L); return a; }); t.put(1L, before);
            Acct givenBack = t.update(1L, a -> a); t.get(1L).holds().add(30L); t.put(1L, new Acct(70, givenBack.holds()));
            """)
    void aLaterPutWins(String statements) {
        assertThat(run(statements)).isEqualTo("[1]");
    }
}
