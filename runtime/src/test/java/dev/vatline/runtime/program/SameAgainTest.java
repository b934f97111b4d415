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
            Hash h; byte[] last;                  | h = new Hash(new byte[1]); last = h.bytes();                | would come back as two
            """)
    void whatWouldNotIsRefusedAndTheObjectGoesOn(String fields, String statements, String why) {
        Versions app = new Versions(source(TYPES + fields, "case 'save' -> { %s }".formatted(statements), "0"));

        assertThat(app.run("save")).startsWith("failed: UnsupportedType").contains(why);
        assertThat(app.run("")).isEqualTo("0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            Set<Remote> s = new HashSet<>();      | s.add(this);                                  | s.add(this)                           | false
            Set<Key> s = new HashSet<>();         | s.add(new Key('p', Optional.empty()));        | s.add(new Key('p', Optional.empty())) | false
            Set<Names> s = new HashSet<>();       | s.add(new Names(Set.of('a')));                | s.add(new Names(Set.of('a')))         | false
            Set<Hash> s = new HashSet<>();        | s.add(new Hash(new byte[1])); s.add(new Hash(new byte[1])); | s.size()                | 2
            Set<Promise<Long>> s = new HashSet<>(); | s.add(Promise.of(1L)); s.add(Promise.failed(new Refusal('no'))); | s.size()         | 2
            Batch a, b;                           | a = b = new Batch(List.of());                 | a.cents().add(1L) + ' ' + b.cents()   | true [1]
            """)
    void theRestDoes(String fields, String statements, String expression, String expected) {
        String cases = "case 'save' -> { %s return Promise.of('saved'); }".formatted(statements);
        Versions app = new Versions(source(TYPES + fields, cases, expression));

        assertThat(app.run("save")).isEqualTo("saved");
        assertThat(app.run("")).isEqualTo(expected);
    }
}
