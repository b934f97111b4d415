package dev.vatline.audit.cluster;

import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.Verdict;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Checks the census in the status, once the work is over. Keys and named sessions stay in it until they expire. */
public final class Tables {
    private static final List<String> OF_PROMISES =
            List.of("places", "promise_handles", "tickets", "seams", "held_frames", "unacknowledged_frames");
    private static final List<String> OF_HOLDERS =
            List.of("vats", "sessions", "objects", "object_handles", "settled_promises", "continuations");

    private final Cluster cluster;
    private final Verdict verdict;

    public Tables(Cluster cluster, Verdict verdict) {
        this.cluster = cluster;
        this.verdict = verdict;
    }

    /** While the vats and the client still hold their references, since ending them could hide a leak. */
    public void checkRetired() {
        awaitZero(Claim.RETIREMENT, OF_PROMISES);
    }

    /** The key of a POST counts as one until it expires. */
    public void checkNoContinuations() {
        awaitZero(Claim.RETIREMENT, List.of("continuations"));
    }

    /**
     * Checks that every listed failure is expected. Each text in the arguments excuses one failure that contains it.
     *
     * @param abandoned those whose callers stopped waiting
     * @param answeredLast those whose nodes ended soon after answering, perhaps without saving that they had. The list
     *     must say so, and offer no retry.
     */
    public void checkNothingFailedUnseen(Collection<String> abandoned, Collection<String> answeredLast) {
        awaitZero(Claim.NO_HIDDEN_FAILURE, List.of("anomalies"));
        List<String> excused = new ArrayList<>(abandoned);
        List<String> excusedIfMarked = new ArrayList<>(answeredLast);
        for (JsonNode failure : cluster.launcher.json("failures", "--json").required("failures")) {
            boolean isMarked = failure.required("origin").asString().endsWith("may have seen this)")
                    && !failure.required("can_retry").asBoolean();
            boolean isExcused = takeExcuse(excused, failure) || (isMarked && takeExcuse(excusedIfMarked, failure));
            verdict.check(Claim.NO_HIDDEN_FAILURE, isExcused, failure::toString);
            if (isExcused) {
                // Until it is dismissed, it keeps its message in the tables.
                cluster.launcher.run(
                        "failures", "--dismiss", failure.required("id").asString());
            }
        }
    }

    /** Nobody asks for a collection. */
    public void checkNoCycles() {
        Launcher.Reply reply = Waiting.poll(3000, () -> cluster.launcher.ask("cycles"), it -> it.exitCode() == 0);
        verdict.check(Claim.DEAD_CYCLES, reply.exitCode() == 0, reply::toString);
    }

    public void checkEmpty() {
        awaitZero(
                Claim.EMPTY_TABLES,
                Stream.concat(OF_PROMISES.stream(), OF_HOLDERS.stream()).toList());
    }

    private static boolean takeExcuse(List<String> excuses, JsonNode failure) {
        return excuses.stream()
                .filter(failure.toString()::contains)
                .findFirst()
                .map(excuses::remove)
                .orElse(false);
    }

    private void awaitZero(Claim claim, List<String> tables) {
        List<JsonNode> kernels = Waiting.poll(
                3000,
                () -> cluster.status().required("kernels").valueStream().toList(),
                all -> all.stream().allMatch(kernel -> tables.stream().allMatch(table -> isEmpty(kernel, table))));
        for (JsonNode kernel : kernels) {
            tables.forEach(table -> verdict.check(claim, isEmpty(kernel, table), () -> table + " in " + kernel));
        }
    }

    private static boolean isEmpty(JsonNode kernel, String table) {
        return kernel.path("census").path(table).asLong(-1) == 0;
    }
}
