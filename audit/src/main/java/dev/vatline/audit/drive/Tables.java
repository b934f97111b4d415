package dev.vatline.audit.drive;

import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.Verdict;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Checks the census in the status, once the work is over. Keys and named sessions stay in it until they expire. */
final class Tables {
    private static final List<String> OF_PROMISES = List.of(
            "places", "promise_handles", "tickets", "seams", "continuations", "held_frames", "unacknowledged_frames");
    private static final List<String> OF_HOLDERS =
            List.of("vats", "sessions", "objects", "object_handles", "settled_promises");

    private final Cluster cluster;
    private final Verdict verdict;

    Tables(Cluster cluster, Verdict verdict) {
        this.cluster = cluster;
        this.verdict = verdict;
    }

    /** While the vats and the client still hold their references, since ending them could hide a leak. */
    void checkRetired() {
        awaitZero(Claim.RETIREMENT, OF_PROMISES);
        awaitZero(Claim.NO_HIDDEN_FAILURE, List.of("failures", "anomalies"));
        if (verdict.violated().contains(Claim.NO_HIDDEN_FAILURE)) {
            cluster.run("failures").lines().limit(20).forEach(System.out::println);
        }
    }

    void checkEmpty() {
        awaitZero(
                Claim.EMPTY_TABLES,
                Stream.concat(OF_PROMISES.stream(), OF_HOLDERS.stream()).toList());
    }

    private void awaitZero(Claim claim, List<String> tables) {
        Instant deadline = Instant.now().plus(Stage.PATIENCE);
        List<JsonNode> kernels;
        do {
            Stage.sleep(500);
            kernels = cluster.status().required("kernels").valueStream().toList();
        } while (Instant.now().isBefore(deadline)
                && !kernels.stream().allMatch(kernel -> tables.stream().allMatch(table -> isEmpty(kernel, table))));
        for (JsonNode kernel : kernels) {
            tables.forEach(table -> verdict.check(claim, isEmpty(kernel, table), () -> table + " in " + kernel));
        }
    }

    private static boolean isEmpty(JsonNode kernel, String table) {
        return kernel.path("census").path(table).asLong(-1) == 0;
    }
}
