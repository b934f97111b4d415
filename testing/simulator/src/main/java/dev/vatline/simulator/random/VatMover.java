package dev.vatline.simulator.random;

import dev.vatline.api.Failure;
import dev.vatline.client.Client;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Moves every vat of a run to a random kernel, again and again and all at once, until it is told to finish. */
final class VatMover {
    private static final int LONGEST_REST_MILLIS = 300;
    private static final int LONGEST_PERSISTENT_REST_MILLIS = 1500;

    /** The vat was ended, a kernel was away for a minute, the mover's own session passed a low cap, or a region was lost. */
    private static final Set<String> EXCUSES =
            Set.of("NoSuchVat", "MoveFailed", "ConnectionCut", "Abandoned", "Stranded", "NoSuchPlace");

    /** A node keeps each version of the map for longer than this. */
    private static final Duration MAP_POLL = Duration.ofMillis(5);

    private record Target(int kernel, Set<Integer> allowed) {}

    private final World world;
    private final Client client;
    private final SplittableRandom dice;
    private final int kernels;
    private final boolean persists;
    private final List<CompletableFuture<Void>> unfinished = new ArrayList<>();
    private final Map<String, Map<Integer, Long>> stays = new HashMap<>();

    /** For each vat that is being moved, the kernel that was asked for and those where it may end. */
    private final Map<String, Target> targets = new HashMap<>();

    private boolean isFinishing;

    /** @param persists whether it goes on after a failure, and follows the map as kernels come and go */
    VatMover(World world, Client client, long seed, boolean persists) {
        this.persists = persists;
        this.world = world;
        this.client = client;
        dice = new SplittableRandom(seed * 47);
        kernels = world.kernelIds().size();
        client.kernel();
    }

    void start(int vats, Map<String, Integer> homes) {
        homes.forEach((vat, kernel) -> staysOf(vat).put(kernel, Long.MAX_VALUE));
        for (int vat = 0; vat < vats; vat++) {
            unfinished.add(new CompletableFuture<>());
            moveSoon("v" + vat, unfinished.getLast());
        }
        watchMaps();
    }

    /** By vat: every kernel that it may have been on, and when it had surely left, or {@code Long.MAX_VALUE}. */
    Map<String, Map<Integer, Long>> stays() {
        return stays;
    }

    void finish(Runnable ifHeldUp) {
        isFinishing = true;
        if (!world.runUntil(() -> unfinished.stream().allMatch(CompletableFuture::isDone), Duration.ofMinutes(5))) {
            ifHeldUp.run();
        }
        unfinished.forEach(world::await);
        client.close();
    }

    /** One vat in three is sent only to the east, which is never lost, so that the oracle excuses less of what it does. */
    private int anyKernelFor(String vat) {
        List<Integer> choices = world.map().liveKernels().stream()
                .filter(seat -> vat.hashCode() % 3 != 0 || seat.region().equals("east"))
                .map(ClusterMap.ReplicaSet::kernel)
                .toList();
        return choices.get(dice.nextInt(choices.size()));
    }

    private Map<Integer, Long> staysOf(String vat) {
        return stays.computeIfAbsent(vat, _ -> new HashMap<>());
    }

    private void watchMaps() {
        targets.values().forEach(this::allow);
        if (!unfinished.stream().allMatch(CompletableFuture::isDone)) {
            world.after(MAP_POLL, this::watchMaps);
        }
    }

    /** A move ends in the kernel that was asked for, or in its heir if it is retired, by a map that some node has meanwhile. */
    private void allow(Target target) {
        for (SimulatedNode node : world.nodes()) {
            if (node.isUp()) {
                target.allowed.add(node.metadata().map().destinationOf(target.kernel));
            }
        }
    }

    private static boolean isExcused(Failure failure) {
        return EXCUSES.contains(failure.type()) && !failure.message().endsWith("is being retired");
    }

    private void moveSoon(String vat, CompletableFuture<Void> done) {
        world.after(
                Duration.ofMillis(dice.nextInt(persists ? LONGEST_PERSISTENT_REST_MILLIS : LONGEST_REST_MILLIS)),
                () -> {
                    if (isFinishing || client.ended().isDone()) {
                        done.complete(null);
                        return;
                    }
                    int kernel = persists ? anyKernelFor(vat) : dice.nextInt(kernels);
                    Target target = new Target(kernel, new HashSet<>());
                    targets.put(vat, target);
                    allow(target);
                    var _ = client.future(client.frontDesk().move(Move.to(vat, kernel, Move.Authority.FORCED)))
                            .whenComplete((entry, error) -> {
                                targets.remove(vat);
                                allow(target);
                                world.trace()
                                        .note("moving " + vat + " to kernel " + kernel + " gives "
                                                + (error == null ? entry : error));
                                if (error == null) {
                                    long nowMillis = world.now().toEpochMilli();
                                    target.allowed.forEach(each -> staysOf(vat).put(each, nowMillis));
                                    staysOf(vat).replaceAll((_, leftMillis) -> Math.min(leftMillis, nowMillis));
                                    staysOf(vat).put(entry.kernel(), Long.MAX_VALUE);
                                } else if (!(error instanceof Failure refusal
                                        && refusal.type().equals("MoveFailed"))) {
                                    target.allowed.forEach(each -> staysOf(vat).put(each, Long.MAX_VALUE));
                                }
                                if (error == null && target.allowed.contains(entry.kernel())) {
                                    moveSoon(vat, done);
                                } else if (error instanceof Failure failure && isExcused(failure)) {
                                    if (persists) {
                                        moveSoon(vat, done);
                                    } else {
                                        done.complete(null);
                                    }
                                } else {
                                    done.completeExceptionally(
                                            new AssertionError("a move to " + target + " gave " + entry, error));
                                }
                            });
                });
    }
}
