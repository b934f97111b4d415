package dev.vatline.bench.chaos.program;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Table;

/** A name, a balance and a record of turns. */
abstract class Recording<S> extends Durable<S> {
    static final int PAGE_ROWS = 1_000;

    private final String name;
    private final Table<Long, Sighting> sightings = table();
    private long turns;
    long cents;

    Recording(String name) {
        this.name = name;
    }

    public final Promise<Statement> statement(long firstSighting) {
        Table.Page<Long, Sighting> page = sightings.read(sightings.range(firstSighting, null), PAGE_ROWS);
        return Promise.of(new Statement(
                name, cents, page.rows().stream().map(Table.Row::value).toList(), page.hasMore()));
    }

    final void saw(Sighting.Kind kind, String message, String other, long amount) {
        sightings.put(turns++, new Sighting(kind, now().toEpochMilli(), message, other, amount));
    }
}
