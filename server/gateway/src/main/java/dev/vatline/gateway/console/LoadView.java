package dev.vatline.gateway.console;

import dev.vatline.kernel.VatLoad;
import dev.vatline.kernel.Workload;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * The busiest vats and the longest inboxes, of the few that each kernel reports, and the latest moves.
 *
 * @param knowsMoves whether the map's leader, which lists them, has answered
 */
public record LoadView(
        List<Busy> byTime, List<Busy> byCalls, List<Behind> inboxes, boolean knowsMoves, List<Moved> moves) {
    private static final int MOST_LISTED = 20;

    /** A vat or a client's session. */
    public record Busy(String name, int kernel, String node, double callsPerSecond, double cores) {}

    /** A vat with work that it has yet to do. */
    public record Behind(String name, String node, long waiting, double callsPerSecond) {}

    /** One move. */
    public record Moved(long atMillis, String what, String from, String to, String reason) {}

    static LoadView of(AdminReply.Reports reports, Health health) {
        List<Busy> vats = new ArrayList<>();
        List<Behind> inboxes = new ArrayList<>();
        for (NodeReport report : reports.nodes()) {
            String node = reports.map().node(report.node()).name();
            for (Workload kernel : report.activity().kernels()) {
                for (VatLoad vat : kernel.busiest()) {
                    vats.add(new Busy(vat.name(), kernel.kernel(), node, vat.callsPerSecond(), vat.cores()));
                }
                for (Workload.Inbox inbox : kernel.inboxes()) {
                    inboxes.add(new Behind(
                            inbox.load().name(),
                            node,
                            inbox.waiting(),
                            inbox.load().callsPerSecond()));
                }
            }
        }
        return new LoadView(
                first(vats, Busy::cores),
                first(vats, Busy::callsPerSecond),
                first(inboxes, Behind::waiting),
                health.lead(ClusterMetadata.KEEPERS) != null,
                health.moves().stream()
                        .limit(MOST_LISTED)
                        .map(move -> new Moved(move.atMillis(), move.what(), move.from(), move.to(), move.reason()))
                        .toList());
    }

    private static <T> List<T> first(List<T> vats, ToDoubleFunction<T> figure) {
        return vats.stream()
                .sorted(Comparator.comparingDouble(figure).reversed())
                .limit(MOST_LISTED)
                .toList();
    }
}
