package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a turn saves behaves in the next as it would have in that one, or the turn fails. */
class SameAgainTest {
    private static final String TYPES = """
            record Key(String id, Optional<String> scheme) {} record Names(Collection<String> all) {}
            record Batch(List<Long> cents) { Batch { cents = new ArrayList<>(cents); } }
            record Hash(byte[] bytes) { Hash { bytes = bytes.clone(); } }
            record Box<T>(T[] items) {} record Two<T, U>(T one, U other) {}
            record Note(Optional<String> text) { Note { if (text != null) text.get(); } }
            record Bill(long id, long cents) { public boolean equals(Object o) { return o instanceof Bill b && b.id == id; } }
            record Taxed(Bill bill) { Taxed { bill = new Bill(bill.id(), bill.cents() + 1); } }
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            Set<Key> s = new HashSet<>();         | s.add(new Key('p', null));                                  | unequal
            Table<Long, Set<Key>> t = table();    | t.put(1L, Set.of(new Key('p', null)));                      | unequal
            Map<Names, Long> m = new HashMap<>(); | m.put(new Names(new HashMap<>(Map.of(1, 'a')).values()), 1L); | unequal
            Set<Promise<I>> s = new HashSet<>();  | s.add(Promise.of(this));                                    | unequal
            Set<Object> s = new HashSet<>();      | var l = new ArrayList<>(List.of(1L)); s.add(l); s.add(List.of()); l.clear(); | have become equal
            sealed interface P extends Remote {} static final class B extends Durable<Void> implements P {} P p; | p = new B(); | sealed
            Batch b; List<Long> l;                | b = new Batch(List.of()); l = b.cents();                    | would come back as two
            List<Long> l; Map<Long, Batch> m;     | m = Map.of(1L, new Batch(List.of())); l = m.get(1L).cents(); | would come back as two
            SortedMap<Long, Long> m;              | m = new TreeMap<>(Map.of(1L, 1L, 3L, 3L)).tailMap(2L);      | new TreeMap<>(range)
            Set<Long> s;                          | s = new LinkedHashSet<>(Set.of(1L)).reversed();             | new LinkedHashSet<>(reversed)
            Map<Long, Long> m;                    | m = Collections.synchronizedMap(new LinkedHashMap<Long, Long>().reversed()); | without its direction
            Table<Long, Set<Long>> t = table();   | t.put(1L, new TreeSet<>(Set.of(1L, 3L)).headSet(2L));       | a row of table t: a range
            Table<Long, List<List<Long>>> t = table(); | var l = new ArrayList<Long>(); t.put(1L, List.of(l, l.reversed())); | is a view of another
            Table<Long, Two<Map<Long, Long>, Set<Long>>> t = table(); | var m = new HashMap<Long, Long>(); t.put(1L, new Two<>(m, m.keySet())); | is a view of another
            Table<Long, Two<Batch, List<Long>>> t = table(); | var b = new Batch(List.of(5L)); t.put(1L, new Two<>(b, b.cents())); | would come back as two
            Note n;                               | n = new Note(null);                                         | Note refused its components
            Taxed t;                              | t = new Taxed(new Bill(1, 1));                              | would change bill
            Hash h; byte[] last;                  | h = new Hash(new byte[1]); last = h.bytes();                | would come back as two
            """)
    void whatWouldBehaveOtherwiseIsRefusedAndTheObjectGoesOn(String fields, String statements, String why) {
        Versions app = new Versions(source(TYPES + fields, "case 'save' -> { %s }".formatted(statements), "0"));

        assertThat(app.run("save"))
                .startsWith(why.contains("refused") ? "failed: WrongType" : "failed: UnsupportedType")
                .contains(why);
        assertThat(app.run("")).isEqualTo("0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            Set<Remote> s = new HashSet<>();      | s.add(this);                                  | s.add(this)                           | false
            Set<Key> s = new HashSet<>();         | s.add(new Key('p', Optional.empty()));        | s.add(new Key('p', Optional.empty())) | false
            Set<Names> s = new HashSet<>();       | s.add(new Names(Set.of('a')));                | s.add(new Names(Set.of('a')))         | false
            Set<Hash> s = new HashSet<>();        | s.add(new Hash(new byte[1])); s.add(new Hash(new byte[1])); | s.size()                | 2
            Set<Promise<Long>> s = new HashSet<>(); | s.add(Promise.of(1L)); s.add(Promise.failed(new Refusal('no'))); | s.size()         | 2
            Queue<Long> q;                        | q = new LinkedList<>();                       | q.offer(null)                         | true
            Set<Deque<Long>> s = new HashSet<>(); | s.add(new LinkedList<>());                    | s.add(new LinkedList<>())             | false
            Queue<Long> q; List<Long> l;          | var both = new LinkedList<Long>(); q = both; l = both; | q.add(1L) + ' ' + l          | true [1]
            Box<String> b;                        | b = new Box<>(new String[] {'a'});            | String.join('', b.items())            | a
            Box<String> b;                        | b = new Box(new Object[] {'a'});              | ((Box<?>) b).items()[0]               | a
            Batch a, b;                           | a = b = new Batch(List.of());                 | a.cents().add(1L) + ' ' + b.cents()   | true [1]
            """)
    void everyOtherValueBehavesInTheNextTurnAsInThisOne(
            String fields, String statements, String expression, String expected) {
        String cases = "case 'save' -> { %s return Promise.of('saved'); }".formatted(statements);
        Versions app = new Versions(source(TYPES + fields, cases, expression));

        assertThat(app.run("save")).isEqualTo("saved");
        assertThat(app.run("")).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SortedMap<Long, Long> m;                         | m = new TreeMap<>(new TreeMap<>(Map.of(1L, 1L, 3L, 3L)).tailMap(2L)); | m.put(1L, 1L) + ' ' + m | null {1=1, 3=3}
            Table<Long, Set<Long>> t = table();              | t.put(1L, new TreeSet<>(new TreeSet<>(Set.of(1L, 3L)).headSet(2L)));    | t.get(1L) | [1]
            SortedMap<Long, Long> m;                         | m = Collections.emptySortedMap();                                       | m         | {}
            Table<Long, SortedSet<Long>> t = table();        | t.put(1L, Collections.emptySortedSet());                                | t.get(1L) | []
            Table<Long, Set<Long>> t = table();              | t.put(1L, new TreeMap<>(Map.of(1L, 1L, 3L, 3L)).keySet());              | t.get(1L) | [1, 3]
            Table<Long, List<Long>> t = table();             | t.put(1L, new ArrayList<>(List.of(1L, 2L, 3L)).subList(0, 2).reversed()); | t.get(1L) | [2, 1]
            Table<Long, Feed.Slot<Two<Map<Long, Long>, Set<Long>>>> t = table(); | var m = new HashMap<>(Map.of(1L, 5L)); Feed.append(t, new Two<>(m, m.keySet())); | t.read(t.all(), 9).rows().toString().contains('other=[1]') | true
            """)
    void aCopyOrAViewWithNoRulesIsSaved(String fields, String statements, String expression, String expected) {
        everyOtherValueBehavesInTheNextTurnAsInThisOne(fields, statements, expression, expected);
    }
}
