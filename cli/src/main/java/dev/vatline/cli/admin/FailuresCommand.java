package dev.vatline.cli.admin;

import dev.vatline.base.Names;
import dev.vatline.cli.ClusterOptions;
import dev.vatline.cli.Json;
import dev.vatline.kernel.turn.Unobserved;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code vatline failures}. */
@Command(
        name = "failures",
        description =
                "List, retry or dismiss the failures that nobody observed: of timers, continuations and one-way calls.")
public final class FailuresCommand implements Callable<Integer> {
    record Row(String id, long timeMillis, String vat, boolean canRetry, String type, String message, String origin) {
        static Row of(int kernel, Unobserved failure) {
            return new Row(
                    kernel + ":" + Long.toHexString(failure.id()),
                    failure.timeMillis(),
                    failure.vatName(),
                    failure.object() != Names.NONE,
                    failure.failure().type(),
                    failure.failure().message(),
                    failure.failure().origin());
        }
    }

    record Listing(List<Row> failures, int silentKernels) {}

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--retry", paramLabel = "ID", split = ",", description = "Deliver a failed message again.")
    private List<String> retries = new ArrayList<>();

    @Option(names = "--dismiss", paramLabel = "ID", split = ",", description = "Forget a failure.")
    private List<String> dismissals = new ArrayList<>();

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        List<AdminRequest> changes = new ArrayList<>();
        retries.forEach(id -> changes.add(request(id, AdminRequest.Retry::new)));
        dismissals.forEach(id -> changes.add(request(id, AdminRequest.Dismiss::new)));
        try (Operator operator = new Operator(cluster)) {
            changes.forEach(change -> operator.ask(change, AdminReply.Done.class));
            if (!changes.isEmpty() && !json) {
                System.out.printf("Retried %d, and dismissed %d.%n", retries.size(), dismissals.size());
                return 0;
            }
            return list(operator.ask(new AdminRequest.ListFailures(), AdminReply.Failures.class));
        }
    }

    private int list(AdminReply.Failures reply) {
        Listing listing = new Listing(
                reply.kernels().stream()
                        .flatMap(kernel -> kernel.failures().stream().map(failure -> Row.of(kernel.kernel(), failure)))
                        .sorted(Comparator.comparingLong(Row::timeMillis))
                        .toList(),
                Math.max(0, reply.kernelCount() - reply.kernels().size()));
        if (json) {
            System.out.println(Json.line(listing));
        } else if (listing.failures.isEmpty()) {
            System.out.println("No failures.");
        } else {
            Columns columns = new Columns("ID", "TIME", "VAT", "RETRY", "ORIGIN", "ERROR");
            for (Row row : listing.failures) {
                columns.add(
                        row.id,
                        Instant.ofEpochMilli(row.timeMillis),
                        row.vat.isEmpty() ? null : row.vat,
                        row.canRetry ? "yes" : "no",
                        row.origin,
                        row.type + ": " + row.message);
            }
            System.out.print(columns);
        }
        if (listing.silentKernels > 0) {
            System.err.printf(
                    "vatline: this list is incomplete: kernels that did not answer: %d%n", listing.silentKernels);
        }
        return listing.silentKernels > 0 ? 1 : 0;
    }

    private static AdminRequest request(String id, BiFunction<Integer, Long, AdminRequest> make) {
        String[] parts = id.strip().split(":", -1);
        if (parts.length != 2 || !parts[0].matches("[0-9]{1,5}") || !parts[1].matches("[0-9a-fA-F]{1,16}")) {
            throw new IllegalArgumentException(id + " is not a failure's id, as `vatline failures` shows them");
        }
        return make.apply(Integer.parseInt(parts[0]), Long.parseUnsignedLong(parts[1], 16));
    }
}
