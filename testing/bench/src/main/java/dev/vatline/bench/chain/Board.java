package dev.vatline.bench.chain;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.api.Table;
import java.util.ArrayList;
import java.util.List;

/** Where a run's generators meet, so that they need no connection but the one to the cluster. */
interface Board extends Remote {
    int MOST_GENERATORS = 1000;

    /** With {@code isPerCall}, the value is for one node and one second, and has yet to be divided by the calls. */
    record Figure(String key, double value, boolean isPerCall) {}

    /** What one generator brings. Its histograms are {@linkplain dev.vatline.bench.load.Latencies#encode encoded}. */
    record Report(Ledger ledger, double callsPerSecond, long held, List<byte[]> histograms, List<Figure> costs) {
        static final Report NOTHING = new Report(Ledger.EMPTY, 0, 0, List.of(), List.of());
    }

    /**
     * Answers with everyone's report once all have come to this meeting.
     *
     * @param terms what the generator was told to do. All must agree.
     */
    Promise<List<Report>> meet(String meeting, int generator, String terms, Report report);

    /** The board's vat. */
    final class Saved extends Durable<Void> implements Board {
        private record Seat(String meeting, int generator) {}

        private record Arrival(Report report, Resolver<List<Report>> resolver) {}

        private final Table<Seat, Arrival> arrivals = table();
        private final int generators;
        private final String agreed;

        Saved(int generators, String terms) {
            this.generators = generators;
            this.agreed = terms;
        }

        @Override
        public Promise<List<Report>> meet(String meeting, int generator, String terms, Report report) {
            if (!terms.equals(agreed)) {
                throw new Refusal("this run was started with other options: " + agreed);
            }
            Seat seat = new Seat(meeting, generator);
            if (arrivals.containsKey(seat)) {
                throw new Refusal("generator " + generator + " has already joined this run: give the run a new name");
            }
            Deferred<List<Report>> all = newPromise();
            arrivals.put(seat, new Arrival(report, all.resolver()));
            var present = arrivals.read(arrivals.startingWith(meeting), MOST_GENERATORS)
                    .rows();
            if (present.size() == generators) {
                List<Report> reports = new ArrayList<>();
                present.forEach(row -> reports.add(row.value().report()));
                present.forEach(row -> row.value().resolver().resolve(reports));
            }
            return all.promise();
        }
    }
}
