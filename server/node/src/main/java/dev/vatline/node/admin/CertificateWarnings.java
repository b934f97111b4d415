package dev.vatline.node.admin;

import dev.vatline.node.metadata.Labels;
import dev.vatline.node.telemetry.CertificateExpiry;
import dev.vatline.node.telemetry.Usage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What is wrong or under way with the nodes' certificates, in words. Open connections outlive most mistakes, so nothing else shows them. */
final class CertificateWarnings {
    private CertificateWarnings() {}

    static List<String> problems(AdminReply.Reports reports) {
        List<String> problems = new ArrayList<>(expiries(reports, CertificateExpiry::hasPassed));
        problems.addAll(lines(
                reports,
                usage -> Stream.of(usage.trust().problem())
                        .filter(problem -> !problem.isEmpty())
                        .map(problem -> "the certificate files have changed, and are not in use: " + problem)));
        Set<List<String>> inUse = new LinkedHashSet<>();
        reports.nodes().forEach(node -> inUse.add(node.vitals().usage().trust().vouching()));
        problems.addAll(lines(
                reports,
                usage -> inUse.stream()
                        .filter(vouching -> !vouching.isEmpty()
                                && Collections.disjoint(vouching, usage.trust().trusted()))
                        .map(vouching -> "the authority's file lacks " + vouching.getFirst()
                                + ", so nodes with its certificates cannot connect again")));
        return problems;
    }

    static List<String> notices(AdminReply.Reports reports) {
        List<String> notices = new ArrayList<>(expiries(reports, CertificateExpiry::comesSoon));
        if (reports.nodes().stream()
                .anyMatch(node -> node.vitals().usage().trust().trusted().size() > 1)) {
            notices.addAll(lines(
                    reports,
                    usage -> Stream.of("the certificate is from %s. Trusted: %s"
                            .formatted(
                                    String.join(" and ", usage.trust().vouching()),
                                    String.join(", ", usage.trust().trusted())))));
        }
        return notices;
    }

    private static List<String> expiries(AdminReply.Reports reports, Predicate<CertificateExpiry> isWanted) {
        return lines(
                reports,
                usage -> usage.certificates().stream()
                        .filter(isWanted)
                        .map(expiry -> expiry.describe() + ". Replace it in its file"));
    }

    /** Nodes of which the same is said share a line. */
    private static List<String> lines(AdminReply.Reports reports, Function<Usage, Stream<String>> words) {
        Map<String, List<String>> nodes = new LinkedHashMap<>();
        for (NodeReport report : reports.nodes()) {
            words.apply(report.vitals().usage())
                    .forEach(said -> nodes.computeIfAbsent(said, _ -> new ArrayList<>())
                            .add(reports.map().nameOf(report.node())));
        }
        return nodes.entrySet().stream()
                .map(line -> "on " + Health.someOf(line.getValue()) + ", " + Labels.printable(line.getKey()))
                .toList();
    }
}
