package dev.vatline.runtime.host;

import dev.vatline.api.Table;
import dev.vatline.values.Packed;
import dev.vatline.values.directory.RoundProgress;
import java.util.List;

/** The tables by which a host keeps the {@link Rounds} whose names are in its shards. None has a row before cluster version 6. */
record RoundsJob(
        Table<String, Rounds.Round> rounds,
        Table<String, Packed> roundMessages,
        Table<Rounds.Callee, RoundProgress.Straggler> stragglers,
        Table<String, Integer> roundKeepers) {
    static final List<Parts.Maker<?>> PARTS = List.of(new Parts.Maker<>(Rounds.class, RoundsJob::part));

    private static Rounds part(Parts parts) {
        RoundsJob job = parts.of(RoundsJob.class);
        return new Rounds(job.rounds, job.roundMessages, job.stragglers, job.roundKeepers, parts.hosts);
    }
}
