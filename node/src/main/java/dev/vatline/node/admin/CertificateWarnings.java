package dev.vatline.node.admin;

import dev.vatline.node.telemetry.CertificateExpiry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The certificates that need renewing, in words. Open connections outlive one, so nothing else shows it until a restart. */
final class CertificateWarnings {
    private CertificateWarnings() {}

    /** Nodes whose certificates expire together share a line. */
    static List<String> of(AdminReply.Reports reports, Predicate<CertificateExpiry> isWanted) {
        Map<String, List<String>> nodes = new LinkedHashMap<>();
        for (NodeReport report : reports.nodes()) {
            report.vitals().usage().certificates().stream()
                    .filter(isWanted)
                    .forEach(expiry -> nodes.computeIfAbsent(expiry.describe(), _ -> new ArrayList<>())
                            .add(reports.map().node(report.node()).name()));
        }
        return nodes.entrySet().stream()
                .map(line -> "on %s, %s. Renew it, and restart the node"
                        .formatted(Health.someOf(line.getValue()), line.getKey()))
                .toList();
    }
}
