package dev.vatline.gateway.console;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.Health;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** The busiest vats, of the few that each kernel reports, and the latest moves. */
public record LoadView(List<Busy> byTime, List<Busy> byCalls, List<Moved> moves) {
    private static final int MOST_LISTED = 20;

    /** A vat or a client's session. */
    public record Busy(String name, int kernel, String node, double callsPerSecond, double cores) {}

    /** One move. */
    public record Moved(long atMillis, String what, String from, String to, String reason) {}

    static LoadView of(AdminReply.Reports reports, Health health) {
        List<Busy> vats = reports.nodes().stream()
                .flatMap(node -> node.activity().busiest().stream()
                        .map(vat -> new Busy(
                                vat.load().name(),
                                vat.kernel(),
                                reports.map().node(node.node()).name(),
                                vat.load().callsPerSecond(),
                                vat.load().cores())))
                .toList();
        return new LoadView(
                first(vats, Busy::cores),
                first(vats, Busy::callsPerSecond),
                health.moves().stream()
                        .limit(MOST_LISTED)
                        .map(move -> new Moved(move.atMillis(), move.what(), move.from(), move.to(), move.reason()))
                        .toList());
    }

    private static List<Busy> first(List<Busy> vats, ToDoubleFunction<Busy> figure) {
        return vats.stream()
                .sorted(Comparator.comparingDouble(figure).reversed())
                .limit(MOST_LISTED)
                .toList();
    }
}
