package dev.vatline.node.map;

import dev.vatline.base.Names;
import dev.vatline.node.charter.Charter;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.Seat;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Takes a charter one step toward what it should be: no replica on a dead or draining node, kernels for new nodes, and an
 * even spread. A replica only ever moves within its region, so what a placement survives never changes.
 *
 * <p>A wrong guess about who is dead costs copying and nothing else: each group changes its own members through its log.
 */
final class Planner {
    /** How many replicas one node copies at a time. */
    private static final int MAX_ARRIVING = 4;

    private final CharterDraft draft;
    private final CheckIns roll;
    private final Map<String, List<Integer>> usableByRegion = new LinkedHashMap<>();
    private final int[] replicasOn;
    private final int[] ledBy;
    private final int[] arrivingAt;

    private Planner(CharterDraft draft, CheckIns roll) {
        this.draft = draft;
        this.roll = roll;
        replicasOn = new int[draft.nodes.size()];
        ledBy = new int[draft.nodes.size()];
        arrivingAt = new int[draft.nodes.size()];
        for (Member node : draft.nodes) {
            if (node.standing() == Standing.ACTIVE && roll.isPresent(node.id())) {
                usableByRegion
                        .computeIfAbsent(node.region(), _ -> new ArrayList<>())
                        .add(node.id());
            }
        }
        draft.seats.forEach(seat -> count(seat, 1));
    }

    static void step(CharterDraft draft, CheckIns roll) {
        Planner planner = new Planner(draft, roll);
        planner.evacuate();
        planner.swapLeaders();
        for (String region : planner.usableByRegion.keySet()) {
            planner.addKernels(region);
            planner.evenReplicas(region);
            planner.moveLeader(region);
        }
        planner.removeDrained();
    }

    /** Whether enough of a group is up for it to change its members. */
    static boolean canChange(Seat seat, CheckIns roll) {
        long present = seat.holders().stream().filter(roll::isPresent).count();
        return 2 * present > seat.replicas().size();
    }

    private void evacuate() {
        for (Seat seat : List.copyOf(draft.seats)) {
            Optional<Integer> unfit = seat.replicas().stream()
                    .filter(node -> roll.isDead(node) || draft.nodes.get(node).standing() != Standing.ACTIVE)
                    .min(Comparator.comparing(roll::isPresent));
            // A move that is under way is overtaken only when one of its nodes is gone, or it would never end.
            if (unfit.isPresent()
                    && (seat.leaving().isEmpty() || !roll.isPresent(unfit.get()))
                    && canChange(seat, roll)) {
                int from = unfit.get();
                emptiest(draft.nodes.get(from).region(), seat.holders())
                        .filter(to -> arrivingAt[to] < MAX_ARRIVING)
                        .ifPresent(to -> move(seat, from, to));
            }
        }
    }

    private void addKernels(String region) {
        List<Integer> usable = usable(region);
        long wanted = (long) usable.size() * draft.layout.kernelsPerNode();
        long existing = draft.kernels().stream()
                .filter(seat -> seat.region().equals(region))
                .count();
        for (long i = existing; i < wanted && draft.kernels().size() < Names.MAX_KERNELS; i++) {
            List<Integer> replicas = new ArrayList<>();
            replicas.add(Collections.min(usable, Comparator.comparingInt(node -> ledBy[node])));
            for (String other : followerRegions(region)) {
                emptiest(other, replicas).ifPresent(replicas::add);
            }
            if (replicas.size() < draft.layout.replicas()) {
                return;
            }
            draft.addKernel(region, replicas);
            count(draft.seats.getLast(), 1);
        }
    }

    private List<String> followerRegions(String region) {
        int followers = draft.layout.replicas() - 1;
        return switch (draft.layout.placement()) {
            case REGION -> Collections.nCopies(followers, region);
            case SPREAD ->
                usableByRegion.keySet().stream()
                        .filter(other -> !other.equals(region))
                        .limit(followers)
                        .toList();
        };
    }

    /** Moves one replica from the fullest node to the emptiest, if that brings them closer. */
    private void evenReplicas(String region) {
        int from = Collections.max(usable(region), Comparator.comparingInt(node -> replicasOn[node]));
        int to = emptiest(region, List.of()).orElseThrow();
        if (replicasOn[from] - replicasOn[to] < 2 || arrivingAt[to] >= MAX_ARRIVING) {
            return;
        }
        boolean giveLead = ledBy[from] > ledBy[to];
        draft.kernels().stream()
                .filter(seat ->
                        seat.replicas().contains(from) && !seat.replicas().contains(to) && isSteady(seat))
                .max(Comparator.comparing(seat -> (seat.replicas().getFirst() == from) == giveLead))
                .ifPresent(seat -> move(seat, from, to));
    }

    /** Copies a kernel to the idlest node, when no swap of a leader with its own follower can help. */
    private void moveLeader(String region) {
        int from = Collections.max(usable(region), Comparator.comparingInt(node -> ledBy[node]));
        int to = Collections.min(usable(region), Comparator.comparingInt(node -> ledBy[node]));
        if (ledBy[from] - ledBy[to] >= 2 && usable(region).stream().allMatch(node -> arrivingAt[node] == 0)) {
            draft.kernels().stream()
                    .filter(seat -> seat.replicas().getFirst() == from
                            && !seat.replicas().contains(to)
                            && isSteady(seat))
                    .findFirst()
                    .ifPresent(seat -> move(seat, from, to));
        }
    }

    private void swapLeaders() {
        for (Seat seat : List.copyOf(draft.kernels())) {
            int leader = seat.replicas().getFirst();
            int idlest = seat.replicas().stream()
                    .filter(node -> draft.nodes.get(node).region().equals(seat.region()))
                    .min(Comparator.comparingInt(node -> ledBy[node]))
                    .orElse(leader);
            if (ledBy[leader] - ledBy[idlest] >= 2 && isSteady(seat)) {
                List<Integer> replicas = new ArrayList<>(seat.replicas());
                Collections.swap(replicas, 0, replicas.indexOf(idlest));
                replace(seat, new Seat(seat.kernel(), seat.region(), replicas, List.of()));
            }
        }
    }

    private void removeDrained() {
        for (Member node : List.copyOf(draft.nodes)) {
            if (node.standing() == Standing.DRAINING
                    && draft.seats.stream().noneMatch(seat -> seat.holders().contains(node.id()))) {
                draft.put(node.with(Standing.REMOVED));
            }
        }
    }

    private boolean isSteady(Seat seat) {
        return seat.leaving().isEmpty()
                && seat.replicas().stream()
                        .allMatch(node ->
                                roll.isPresent(node) && draft.nodes.get(node).standing() == Standing.ACTIVE);
    }

    private Optional<Integer> emptiest(String region, List<Integer> except) {
        return usable(region).stream()
                .filter(node -> !except.contains(node))
                .min(Comparator.comparingInt(node -> replicasOn[node]));
    }

    private List<Integer> usable(String region) {
        return usableByRegion.getOrDefault(region, List.of());
    }

    private void move(Seat seat, int from, int to) {
        List<Integer> replicas = new ArrayList<>(seat.replicas());
        replicas.set(replicas.indexOf(from), to);
        List<Integer> leaving = new ArrayList<>(seat.leaving());
        leaving.add(from);
        replace(seat, new Seat(seat.kernel(), seat.region(), replicas, leaving));
    }

    private void replace(Seat old, Seat next) {
        count(old, -1);
        count(next, 1);
        draft.put(next);
    }

    /** The keepers' log is tiny, so it is no part of any node's load. */
    private void count(Seat seat, int change) {
        if (seat.kernel() == Charter.KEEPERS) {
            return;
        }
        ledBy[seat.replicas().getFirst()] += change;
        for (int node : seat.replicas()) {
            replicasOn[node] += change;
            arrivingAt[node] += seat.leaving().isEmpty() ? 0 : change;
        }
    }
}
