package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Rows;
import dev.vatline.log.Replica;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Writes random batches, and knows what the rows must be after each. A batch names itself in a row, so any state that a
 * leader shows can be checked in full, and every released batch must be among the ancestors of the next.
 */
final class Ledger {
    private static final byte[] NAME = {0};
    private static final int SPACES = 3;

    /** The rows after one batch. */
    record Version(int name, int depth, Version parent, NavigableMap<byte[], byte[]> rows) {
        boolean descendsFrom(Version other) {
            Version ancestor = this;
            while (ancestor.depth > other.depth) {
                ancestor = ancestor.parent;
            }
            return ancestor.name == other.name;
        }
    }

    int valueBytes = 200;
    long releasedElsewhere;

    private final RandomGenerator random;
    private final List<Version> versions = new ArrayList<>();
    private final Map<Integer, Integer> leaders = new HashMap<>();
    private final BitSet dead = new BitSet();
    private Version committed;
    private long released;

    Ledger(RandomGenerator random) {
        this.random = random;
        committed = new Version(0, 0, null, new TreeMap<>(Arrays::compareUnsigned));
        versions.add(committed);
    }

    long released() {
        return released;
    }

    /** Lets the next leader show any earlier state, as after an override. */
    void acceptLoss() {
        committed = versions.getFirst();
    }

    Version version(int name) {
        return versions.get(name);
    }

    /** No leader may show a dead batch, nor one that follows it. */
    void doom(Version version) {
        dead.set(version.name);
    }

    boolean isDead(Version version) {
        return dead.get(version.name);
    }

    boolean isCurrent(Version version) {
        return version.descendsFrom(committed);
    }

    void sawLeader(int leader, int term) {
        if (leader != Replica.NOBODY) {
            assertThat(leaders.computeIfAbsent(term, _ -> leader))
                    .as("the leader of term %d", term)
                    .isEqualTo(leader);
        }
    }

    /** A leader may start late and be behind, or be ahead of what was released, but is never on another branch. */
    Version check(Rows rows) {
        byte[] name = rows.get(NAME);
        Version version = versions.get(name == null ? 0 : ByteBuffer.wrap(name).getInt());
        assertThat(isDead(version))
                .as("batch %d is shown, and is dead", version.name)
                .isFalse();
        assertThat(version.descendsFrom(committed) || committed.descendsFrom(version))
                .as("batch %d is on the branch of batch %d", version.name, committed.name)
                .isTrue();
        committed = version.depth > committed.depth ? version : committed;
        for (int space = 1; space <= SPACES; space++) {
            checkScan(version.rows, rows, new byte[] {(byte) space}, new byte[] {(byte) (space + 1)}, 1000, false);
        }
        return version;
    }

    /** A follower has let a packet of this batch go, so the batch must never be lost. */
    void releaseElsewhere(int name) {
        keep(versions.get(name));
        releasedElsewhere++;
    }

    void release(Version version) {
        keep(version);
        released++;
    }

    private void keep(Version version) {
        // A paused leader can release late what it had committed in time.
        assertThat(version.descendsFrom(committed) || committed.descendsFrom(version))
                .as("batch %d keeps batch %d", version.name, committed.name)
                .isTrue();
        committed = version.depth > committed.depth ? version : committed;
    }

    Version write(Version parent, Rows rows) {
        NavigableMap<byte[], byte[]> expected = new TreeMap<>(parent.rows);
        for (int writes = random.nextInt(6); writes > 0; writes--) {
            byte[] key = key(1 + random.nextInt(SPACES));
            byte[] value = new byte[random.nextInt(50) == 0 ? 30 * valueBytes : random.nextInt(valueBytes)];
            random.nextBytes(value);
            assertThat(Arrays.equals(rows.get(key), expected.get(key)))
                    .as("row %s", Arrays.toString(key))
                    .isTrue();
            if (random.nextInt(5) < 2) {
                rows.delete(key);
                expected.remove(key);
            } else if (expected.put(key, value) == null && random.nextBoolean()) {
                rows.insert(key, value);
            } else {
                rows.put(key, value);
            }
            byte[] from = random.nextBoolean() ? key(key[0]) : new byte[] {key[0]};
            if (Arrays.compareUnsigned(from, key) <= 0) {
                checkScan(expected, rows, from, key, 1 + random.nextInt(4), random.nextBoolean());
            }
        }
        Version version = new Version(versions.size(), parent.depth + 1, parent, expected);
        versions.add(version);
        dead.set(version.name, isDead(parent));
        rows.put(NAME, ByteBuffer.allocate(4).putInt(version.name).array());
        return version;
    }

    private byte[] key(int space) {
        return new byte[] {(byte) space, (byte) (random.nextInt(40) * 6)};
    }

    private static void checkScan(
            NavigableMap<byte[], byte[]> all, Rows rows, byte[] from, byte[] to, int limit, boolean descending) {
        NavigableMap<byte[], byte[]> range = all.subMap(from, true, to, false);
        List<List<ByteBuffer>> expected = (descending ? range.descendingMap() : range)
                .entrySet().stream()
                        .limit(limit)
                        .map(row -> List.of(ByteBuffer.wrap(row.getKey()), ByteBuffer.wrap(row.getValue())))
                        .toList();
        List<List<ByteBuffer>> found = rows.scan(from, to, limit, descending).stream()
                .map(row -> List.of(ByteBuffer.wrap(row.key()), ByteBuffer.wrap(row.value())))
                .toList();
        assertThat(found).isEqualTo(expected);
        if (!descending) {
            assertThat(rows.keys(from, to, limit).stream().map(ByteBuffer::wrap).toList())
                    .isEqualTo(expected.stream().map(List::getFirst).toList());
        }
    }
}
