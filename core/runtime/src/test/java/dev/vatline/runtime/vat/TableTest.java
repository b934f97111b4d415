package dev.vatline.runtime.vat;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Cursor;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.base.Names;
import dev.vatline.runtime.Bench;
import dev.vatline.values.Values;
import dev.vatline.wire.Act;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TableTest {
    record Key(String owner, long day) {}

    /** A null value removes the key. */
    record Change(Key key, Long value) {}

    record Scan(List<Change> rows, Cursor rest, boolean hasMore) {}

    interface Book extends Remote {
        Promise<Scan> changeAndRead(List<Change> changes, Key from, Key to, boolean descending, int limit);

        Promise<Scan> goOn(Cursor cursor, int limit);

        Promise<Scan> ofOwner(String owner);

        void follow(Book other);

        Promise<List<Book>> followed();
    }

    static final class Pages extends Durable<Void> implements Book {
        private final Table<Key, Long> rows = table();
        private final Table<Book, Boolean> rowsOfBooks = table();

        Pages(List<Change> first) {
            apply(first);
        }

        @Override
        public Promise<Scan> changeAndRead(List<Change> changes, Key from, Key to, boolean descending, int limit) {
            apply(changes);
            return goOn(descending ? rows.range(from, to).reversed() : rows.range(from, to), limit);
        }

        @Override
        public Promise<Scan> goOn(Cursor cursor, int limit) {
            Table.Page<Key, Long> page = rows.read(cursor, limit);
            return Promise.of(new Scan(
                    page.rows().stream()
                            .map(row -> new Change(row.key(), row.value()))
                            .toList(),
                    page.rest(),
                    page.hasMore()));
        }

        @Override
        public Promise<Scan> ofOwner(String owner) {
            return goOn(rows.startingWith(owner), 1000);
        }

        @Override
        public void follow(Book other) {
            rowsOfBooks.put(other, true);
        }

        @Override
        public Promise<List<Book>> followed() {
            return Promise.of(rowsOfBooks.read(rowsOfBooks.all(), 10).rows().stream()
                    .map(Table.Row::key)
                    .toList());
        }

        private void apply(List<Change> changes) {
            for (Change change : changes) {
                if (change.value() == null) {
                    rows.remove(change.key());
                } else {
                    rows.put(change.key(), change.value());
                }
                if (!Objects.equals(rows.get(change.key()), change.value())) {
                    throw new AssertionError("a turn must see its own changes");
                }
            }
        }
    }

    private static final List<String> OWNERS = List.of("", "\0", "a", "a\0", "a\0b", "a\1", "ab", "é");
    private static final long[] DAYS = {Long.MIN_VALUE, -256, -1, 0, 1, 255, Long.MAX_VALUE};

    private final Bench bench = Bench.onClassPath();
    private final Random random = new Random(3);
    private final NavigableMap<Key, Long> model =
            new TreeMap<>(Comparator.comparing(Key::owner).thenComparingLong(Key::day));
    private final long book = bench.create(Pages.class.getName(), randomChanges());

    @Test
    void rangesAndCursorsAgreeWithASortedMap() {
        bench.call(book, "follow", bench.reference(book));
        for (int round = 0; round < 2000; round++) {
            List<Change> changes = randomChanges();
            Key from = random.nextBoolean() ? null : randomKey();
            Key to = random.nextBoolean() ? null : randomKey();
            boolean descending = random.nextBoolean();
            int limit = 1 + random.nextInt(6);
            List<Change> expected =
                    expected(key -> (from == null || model.comparator().compare(from, key) <= 0)
                            && (to == null || model.comparator().compare(key, to) < 0));
            Scan page = scan("changeAndRead", changes, from, to, descending, limit);
            List<Change> read = new ArrayList<>(page.rows());
            while (page.hasMore()) {
                assertThat(page.rows()).hasSize(limit);
                page = scan("goOn", page.rest(), limit);
                assertThat(page.rows()).isNotEmpty();
                read.addAll(page.rows());
            }
            assertThat(read).isEqualTo(descending ? expected.reversed() : expected);
            String owner = randomKey().owner();
            assertThat(scan("ofOwner", owner).rows())
                    .isEqualTo(expected(key -> key.owner().equals(owner)));
        }
    }

    @Test
    void aPageOfLargeRowsEndsEarly() {
        String owner = "x".repeat(4000);
        bench.call(
                book,
                "changeAndRead",
                LongStream.range(0, 3000)
                        .mapToObj(day -> new Change(new Key(owner, day), day))
                        .toList(),
                null,
                null,
                false,
                1);
        Scan page = scan("changeAndRead", List.of(), new Key(owner, 0), null, false, 10_000);
        assertThat(page.rows().size()).isBetween(1000, 1100);
        assertThat(scan("goOn", page.rest(), 1).rows().getFirst().value())
                .isEqualTo(page.rows().size());
    }

    @Test
    void aRowKeepsTheReferencesInItsKey() {
        long other = bench.fresh(Names.Kind.OBJECT);
        Act.Put put = Bench.acts(bench.call(book, "follow", bench.reference(other)), Act.Put.class)
                .getFirst();
        assertThat(put.row().references()).containsExactly(other);
        assertThat(bench.ask(book, "followed")).isEqualTo(List.of(bench.reference(other)));
    }

    @Test
    void aCursorCannotReachIntoAnotherTable() {
        assertThatThrownBy(() -> bench.ask(book, "goOn", new Cursor(new byte[0], new byte[] {-1}, false), 5))
                .hasMessageContaining("not made by a table");
    }

    @Test
    void keysAndPagesAreLimited() {
        assertThatThrownBy(() -> bench.ask(
                        book,
                        "changeAndRead",
                        List.of(new Change(new Key("x".repeat(5000), 0), 1L)),
                        null,
                        null,
                        false,
                        1))
                .hasMessageContaining("ValueTooLarge: a key of table rows");
        assertThatThrownBy(() -> bench.ask(book, "changeAndRead", List.of(), null, null, false, 10_001))
                .hasMessageContaining("from 1 to 10000 rows");
    }

    private List<Change> expected(Predicate<Key> wanted) {
        return model.keySet().stream()
                .filter(wanted)
                .map(key -> new Change(key, model.get(key)))
                .toList();
    }

    private Scan scan(String method, Object... arguments) {
        return (Scan) Values.decode(
                Values.encode(bench.ask(book, method, arguments), bench.scope()), Scan.class, bench.scope());
    }

    private List<Change> randomChanges() {
        List<Change> changes = new ArrayList<>();
        for (int left = random.nextInt(30); left > 0; left--) {
            Change change = new Change(randomKey(), random.nextBoolean() ? null : random.nextLong());
            model.compute(change.key(), (_, _) -> change.value());
            changes.add(change);
        }
        return changes;
    }

    private Key randomKey() {
        return new Key(OWNERS.get(random.nextInt(OWNERS.size())), DAYS[random.nextInt(DAYS.length)]);
    }
}
