package dev.vatline.node.backup;

import dev.vatline.kernel.order.Repair;
import dev.vatline.kernel.order.Survey;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.QuestionQueue;
import dev.vatline.node.diagnosis.Probe.Waiter;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.ClusterMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Frees the surviving kernels from those that the map has abandoned, while they run. It blocks. It can be stopped
 * anywhere, and run again.
 */
public final class Salvage {
    private static final int BATCH_REPAIRS = 500;
    private static final int MOST_SURVEYS = 20;
    private static final int MOST_PAUSES = 30;
    private static final Duration PAUSE = Duration.ofMillis(250);
    private static final String HELD_KEYS =
            "some requests of the lost kernels still wait in survivors, so KeyLost does not end";
    private static final String HELD_SESSIONS =
            "some results that lost callers awaited are still undecided, so KeyLost for sessions' names does not end";
    private static final String REMEDY =
            " by itself. It ends a key's lifetime after a `vatline abandon` that finds none, or with --forget-keys";

    /** What a salvage needs besides an operator's requests. */
    public interface Tools extends Waiter {
        /** Calls {@code FrontDesk.relist}, and returns its result. */
        List<String> relist(List<Integer> heirs);

        /** Calls {@code FrontDesk.holdLostKeys} and {@code holdLostSessions}, and awaits them. */
        void holdLostKeys(boolean areKeysHeld, boolean areSessionsHeld);

        void pause(Duration time);

        /** Hears of each survey once its repairs are made. */
        void repaired(Survey.Findings findings);
    }

    /**
     * What was done.
     *
     * @param notes what an operator must know of the directory
     */
    public record Report(
            List<String> notes, int surveys, long brokenPromises, long strandedReferences, int keptEntries) {}

    private final AdminClient admin;
    private final Tools tools;
    private final SplittableRandom ids;
    private final ClusterMap map;

    /** @param random a number that no other salvage has had */
    public Salvage(AdminClient admin, Tools tools, long random) {
        this.admin = admin;
        this.tools = tools;
        ids = new SplittableRandom(random);
        map = Snapshot.metadata(admin, tools).map();
    }

    /**
     * Names come after the first survey, which shows that no vat is between two kernels. They come before its repairs,
     * which release the weight by which a lost shard keeps its vats alive.
     *
     * @param renews whether stranded references are to be renewed
     * @throws BackupException if a kernel did not take part
     */
    public Report run(boolean renews) {
        List<String> notes = List.of();
        long brokenPromises = 0;
        for (int surveys = 1; surveys <= MOST_SURVEYS; surveys++) {
            try (SurveyPages pages = new SurveyPages(SurveyReader.HEAP_BYTES)) {
                Survey.Findings findings = surveyAtRest(renews, pages);
                if (surveys == 1 && !map.unrepaired().isEmpty()) {
                    notes = tools.relist(heirs());
                }
                repair(findings);
                tools.repaired(findings);
                brokenPromises += findings.repairs().values().stream()
                        .flatMap(List::stream)
                        .filter(repair -> repair instanceof Repair.Answer || repair instanceof Repair.Tell)
                        .count();
                if (findings.isLast()) {
                    notes = Stream.concat(notes.stream(), finish(findings).stream())
                            .toList();
                    return new Report(
                            notes,
                            surveys,
                            brokenPromises,
                            findings.strandedReferences(),
                            findings.keptEntries().size());
                }
            }
        }
        throw new BackupException(
                "after " + MOST_SURVEYS + " surveys, some frames have still not moved; see `vatline status`");
    }

    /** Has the map record the last repair, and returns any note on the lost keys. */
    private List<String> finish(Survey.Findings findings) {
        if (!map.heirs().isEmpty()) {
            tools.holdLostKeys(findings.hasLostRequests(), findings.hasLostCallers());
        }
        AdminRequest done = new AdminRequest.Amend(new MetadataChange.Repaired(map.unrepaired()));
        Source.expect("the cluster", tools.await(admin.ask(done)), AdminReply.Done.class);
        // A kernel with the old map would still look for names in the lost shards.
        reachAll(false);
        if (findings.hasLostRequests()) {
            return List.of(HELD_KEYS + REMEDY);
        }
        return findings.hasLostCallers() ? List.of(HELD_SESSIONS + REMEDY) : List.of();
    }

    /** Finds what is to be repaired, and changes nothing. Its findings are in the heap. */
    public Survey.Findings survey(boolean renews) {
        try {
            return read(renews, new SurveyPages(Long.MAX_VALUE));
        } catch (SurveyReader.InTransit e) {
            throw new BackupException(String.valueOf(e.getMessage()));
        }
    }

    /** Has new moves wait, and surveys once those under way have ended and the links to the lost kernels are drained. */
    private Survey.Findings surveyAtRest(boolean renews, SurveyPages pages) {
        for (int pauses = 1; pauses <= MOST_PAUSES; pauses++) {
            reachAll(true);
            try {
                return read(renews, pages);
            } catch (SurveyReader.InTransit _) {
                tools.pause(PAUSE.multipliedBy(pauses));
            } catch (BackupException e) {
                // That may be its own last survey, if a kernel was slow to hear that it had ended.
                if (!String.valueOf(e.getMessage()).endsWith(Capture.BUSY)) {
                    throw e;
                }
                tools.pause(PAUSE.multipliedBy(pauses));
            }
        }
        return survey(renews);
    }

    private Survey.Findings read(boolean renews, SurveyPages pages) {
        Set<Integer> abandoned =
                map.heirs().stream().map(ClusterMap.Heir::abandoned).collect(Collectors.toSet());
        return Snapshot.take(
                admin,
                tools,
                ids.nextLong(),
                AdminRequest.Copy.Step.PREPARE,
                (_, _) -> new SurveyReader(abandoned, renews, pages),
                () -> {});
    }

    /** For each shard, the kernel that it goes to, or a negative number if it stays. */
    private List<Integer> heirs() {
        List<Integer> before = map.shardKernels(false);
        List<Integer> after = map.shardKernels(true);
        return IntStream.range(0, after.size())
                .mapToObj(shard -> after.get(shard).equals(before.get(shard)) ? -1 : after.get(shard))
                .toList();
    }

    /** The first kernel stands in for the lost ones, and must know where their vats are before any other turns to it. */
    private void repair(Survey.Findings findings) {
        var repairs = new TreeMap<>(findings.repairs());
        int standIn = map.liveKernelIds().getFirst();
        send(repairs.headMap(standIn, true), findings.lastBatches(), new Round(map, true));
        send(repairs.tailMap(standIn, false), findings.lastBatches(), new Round(map, true));
    }

    /** Returns once every kernel has the present map. */
    private void reachAll(boolean holdsMoves) {
        Round round = new Round(Snapshot.metadata(admin, tools).map(), holdsMoves);
        Map<Integer, List<Repair>> none = new TreeMap<>();
        round.map.liveKernels().forEach(seat -> none.put(seat.kernel(), List.of()));
        send(none, Map.of(), round);
    }

    /** Each kernel gets its batches in order, and at least one. A few kernels get theirs at a time. */
    private void send(Map<Integer, List<Repair>> repairs, Map<Integer, Long> lastBatches, Round round) {
        QuestionQueue queue = new QuestionQueue(tools::await, Snapshot.KERNELS_AT_ONCE);
        repairs.forEach((kernel, own) -> {
            Iterator<AdminRequest> orders = orders(kernel, lastBatches.getOrDefault(kernel, 0L), own, round)
                    .iterator();
            queue.add(() -> admin.ask(orders.next()), reply -> sendRest(kernel, reply, orders, queue));
        });
        queue.run();
    }

    private void sendRest(int kernel, AdminReply last, Iterator<AdminRequest> orders, QuestionQueue queue) {
        Source.expect("kernel " + kernel, explain(kernel, last), AdminReply.Done.class);
        if (orders.hasNext()) {
            queue.followUp(admin.ask(orders.next()), reply -> sendRest(kernel, reply, orders, queue));
        }
    }

    /** A kernel that is shut may be waiting for the operator. */
    private AdminReply explain(int kernel, AdminReply reply) {
        if (reply instanceof AdminReply.Unavailable
                && tools.await(admin.ask(new AdminRequest.Status())) instanceof AdminReply.Reports status) {
            return status.nodes().stream()
                    .flatMap(node -> node.replicas().stream())
                    .filter(replica ->
                            replica.group() == kernel && !replica.problem().isEmpty())
                    .<AdminReply>map(replica -> new AdminReply.Unavailable(replica.problem()))
                    .findFirst()
                    .orElse(reply);
        }
        return reply;
    }

    private record Round(ClusterMap map, boolean holdsMoves) {}

    private List<AdminRequest> orders(int kernel, long lastBatch, List<Repair> repairs, Round round) {
        List<AdminRequest> orders = new ArrayList<>();
        long previous = lastBatch;
        for (int from = 0; from == 0 || from < repairs.size(); from += BATCH_REPAIRS) {
            List<Repair> some = repairs.subList(from, Math.min(from + BATCH_REPAIRS, repairs.size()));
            var batch = new Repair.Batch(previous, ids.nextLong(1, Long.MAX_VALUE), some, round.holdsMoves);
            orders.add(new AdminRequest.MakeRepairs(kernel, round.map.version(), batch));
            previous = batch.id();
        }
        return orders;
    }
}
