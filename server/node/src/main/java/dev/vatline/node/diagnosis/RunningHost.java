package dev.vatline.node.diagnosis;

import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.wire.Value;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The rows of a host in a running kernel. Each that was not fetched beforehand costs a round trip. */
final class RunningHost implements HostRows {
    private final Probe probe;
    private final int host;
    private final Map<String, List<Fact.Saved>> fetched = new HashMap<>();

    private RunningHost(Probe probe, int host) {
        this.probe = probe;
        this.host = host;
    }

    static List<HostRows> all(Probe probe, List<String> tables) {
        List<RunningHost> hosts =
                probe.hosts().stream().map(host -> new RunningHost(probe, host)).toList();
        for (String table : tables) {
            Map<Integer, List<Fact.Saved>> rows = probe.readEach(
                    Probe.inEach(probe.hosts(), host -> whole(host, table).withValues(Integer.MAX_VALUE)),
                    Fact.Saved.class);
            hosts.forEach(each -> each.fetched.put(table, rows.getOrDefault(each.host, List.of())));
        }
        return List.copyOf(hosts);
    }

    @Override
    public List<byte[]> keys(String table) {
        List<Fact.Saved> rows = fetched.get(table);
        if (rows == null) {
            rows = probe.read(host, whole(host, table).withValues(0), Fact.Saved.class);
        }
        return rows.stream().map(Fact.Saved::key).toList();
    }

    @Override
    public Optional<Value> row(byte[] key) {
        return fetched.values().stream()
                .flatMap(List::stream)
                .filter(row -> Arrays.equals(row.key(), key))
                .findAny()
                .or(() -> ask(key))
                .map(row -> new Value(row.value().bytes(), row.value().references()));
    }

    private Optional<Fact.Saved> ask(byte[] key) {
        byte[] from = HostRows.stored(host, key);
        Query one = Query.of(new Range(Space.OBJECT_ROWS, from, Arrays.copyOf(from, from.length + 1)));
        return Optional.ofNullable(probe.first(host, one.withValues(Integer.MAX_VALUE), Fact.Saved.class));
    }

    private static Query whole(int host, String table) {
        return Query.of(HostRows.rangeOf(host, table)).atMost(Integer.MAX_VALUE);
    }
}
