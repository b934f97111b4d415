package dev.vatline.simulator;

import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.simulator.consensus.CommitCheck;
import dev.vatline.simulator.consensus.FaultAimer;
import dev.vatline.simulator.consensus.FinalityCheck;
import dev.vatline.simulator.consensus.Moment;
import dev.vatline.simulator.machine.SimulatedDisk;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.network.Weather;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Random faults, which overlap, until the world {@linkplain World#heal heals}. It stays within what the system promises
 * to survive: synced data is lost only where there are replicas to spare: one of three, or two of six, until those have caught up.
 */
public final class FaultSchedule {
    public static final long MAX_CLOCK_JUMP_MILLIS = 60_000;

    private static final Duration SHORTEST = Duration.ofMillis(5);
    private static final Duration LONGEST = Duration.ofSeconds(15);
    private static final Duration LONGEST_FREEZE = Duration.ofSeconds(30);
    private static final Duration SLOWEST_SYNC = Duration.ofSeconds(1);
    private static final Duration LONGEST_SPELL = Duration.ofMillis(500);
    private static final Duration WORST_CLOCK_ERROR = Duration.ofDays(5_000);
    private static final Duration LEAST_CLOCK_ERROR = Duration.ofSeconds(10);
    private static final Duration SHORTEST_TWIN = Duration.ofSeconds(2);
    private static final Duration LONGEST_TWIN_GAP = Duration.ofSeconds(3);
    private static final long LONGEST_DIVISION_MILLIS = 8_000;
    private static final int MAX_WRITES_BEFORE_POWER_LOSS = 12;

    private final World world;
    private final SimulatedNetwork network;
    private final List<Fault> kinds;
    private final boolean isReplicated;
    private final Duration meanGap;
    private final RandomGenerator random;
    private final Map<Fault, Integer> counts = new EnumMap<>(Fault.class);
    private final Map<Integer, Cut> divisions = new HashMap<>();
    private Map<Integer, CommitCheck> commitChecks = new HashMap<>();
    private List<SimulatedNode> damaged = List.of();
    private @Nullable SimulatedNode misclocked;
    private @Nullable Twin twin;
    private int twins;
    private boolean isDamagePending;
    private boolean isStopped;

    FaultSchedule(World world, Set<Fault> kinds, boolean isReplicated, Duration meanGap) {
        this.world = world;
        this.network = world.network();
        this.kinds = kinds.stream()
                .filter(kind -> isReplicated || !kind.losesData())
                .sorted()
                .toList();
        this.isReplicated = isReplicated;
        this.meanGap = meanGap;
        this.random = world.random();
        if (!this.kinds.isEmpty()) {
            scheduleNext();
        }
    }

    /** How many faults there have been. */
    public int count() {
        return counts.values().stream().mapToInt(Integer::intValue).sum() + twins;
    }

    public int count(Fault kind) {
        return counts.getOrDefault(kind, 0);
    }

    /**
     * Adds faults at the very {@linkplain Moment moments} of elections and moves, aimed at the nodes that take part. From
     * now on the run also fails if a leader lacks what an earlier one committed, or a batch is both final and dead.
     */
    public void aimAtConsensus() {
        aimAtConsensus(kinds.isEmpty() ? 0 : pick(List.of(0.0, 0.1, 0.3)));
    }

    /** The same, at a given share of those moments. */
    public void aimAtConsensus(double chance) {
        Map<Integer, FaultAimer> aimers = new HashMap<>();
        FinalityCheck finality = new FinalityCheck();
        network.tap((from, to, packet) -> {
            PeerMessage sent = PeerMessage.isDatagram(packet) ? PeerMessage.decode(packet) : null;
            if (Moment.isPreview(world, to, packet)) {
                world.node(from.nodeName())
                        .drivers()
                        .forEach(led -> strikeSoon(chance, Moment.PREVIEWED, led.id(), from, from));
            } else if (sent instanceof PeerMessage.LinkPacket link
                    && link.earlyBatch() != PeerMessage.LinkPacket.FINAL) {
                finality.sent(link);
                strikeSoon(chance / 10, Moment.RAN_AHEAD, link.from(), from, to);
            } else if (sent instanceof PeerMessage.Notice notice) {
                finality.sent(notice);
                if (notice.lastPossible() < Long.MAX_VALUE) {
                    strikeSoon(chance / 2, Moment.ROLLED_BACK, notice.from(), from, to);
                }
            } else if (sent instanceof PeerMessage.Replication(int group, long _, byte[] inner)) {
                Message message = Packets.decode(inner);
                commitChecks.computeIfAbsent(group, _ -> new CommitCheck()).sent(message);
                if (message instanceof Message.Release release) {
                    finality.sent(group, release);
                } else if (message instanceof Message.RoutedRelease routed) {
                    finality.sent(group, routed.release());
                }
                aimers.computeIfAbsent(group, _ -> new FaultAimer(random))
                        .sent(message, chance)
                        .ifPresent(moment -> unlessStopped(Duration.ZERO, () -> strike(moment, group, from, to)));
            }
        });
    }

    /** Plays something on other folders, which it must end by throwing away. Their leaders are checked only against each other. */
    public void onOtherFolders(Runnable episode) {
        Map<Integer, CommitCheck> real = commitChecks;
        commitChecks = new HashMap<>();
        episode.run();
        commitChecks = real;
    }

    /** Now and then starts a {@link Twin} of a node, which counts as that node's one bad disk. It needs several replicas. */
    public void startTwins() {
        unlessStopped(upTo(LONGEST_TWIN_GAP), () -> {
            SimulatedNode node = pick(world.nodes());
            if (isReplicated && mayLoseData()) {
                isDamagePending = true;
                twins++;
                twin = new Twin(world, node, random);
                unlessStopped(between(SHORTEST_TWIN, LONGEST), () -> {
                    endTwin();
                    damage(node, SimulatedNode::crash);
                });
            }
            startTwins();
        });
    }

    void stop() {
        isStopped = true;
        endTwin();
    }

    private void endTwin() {
        if (twin != null) {
            twin.end();
            twin = null;
        }
    }

    private void scheduleNext() {
        unlessStopped(Duration.ofNanos(random.nextLong(2 * meanGap.toNanos()) + 1), () -> {
            tryInject(pick(kinds), pick(world.nodes()));
            scheduleNext();
        });
    }

    /** A fault comes at once, or while the next few hops run on what was sent. */
    private void strikeSoon(double chance, Moment moment, int group, Host from, Host to) {
        if (chance > 0 && random.nextDouble() < chance) {
            Duration delay = random.nextBoolean() ? Duration.ZERO : between(SHORTEST, Duration.ofMillis(100));
            unlessStopped(delay, () -> strike(moment, group, from, to));
        }
    }

    private void strike(Moment moment, int group, Host from, Host to) {
        SimulatedNode sender = world.node(from.nodeName());
        world.trace().note("a fault is aimed at " + moment + " in " + ClusterMetadata.show(group));
        if (kinds.contains(Fault.PARTITION) && (kinds.size() == 1 || random.nextBoolean())) {
            counts.merge(Fault.PARTITION, 1, Integer::sum);
            divideGroup(group, from);
        } else {
            tryInject(pick(kinds), random.nextBoolean() ? sender : world.node(to.nodeName()));
        }
    }

    /** Cuts the sender off from the rest of its group, alone or with one other. It replaces the group's last such cut. */
    private void divideGroup(int group, Host sender) {
        List<Host> rest = new ArrayList<>(world.nodes().stream()
                .filter(node -> node.replicas().stream().anyMatch(replica -> replica.group() == group))
                .map(SimulatedNode::host)
                .filter(host -> !host.equals(sender))
                .toList());
        List<Host> side = new ArrayList<>(List.of(sender));
        if (rest.size() > 1 && random.nextBoolean()) {
            side.add(rest.remove(random.nextInt(rest.size())));
        }
        String what = "the route between " + side + " and " + rest;
        Cut cut = network.partition(side, rest);
        world.trace().note(what + " is cut, in place of any that was aimed at the same group");
        Optional.ofNullable(divisions.put(group, cut)).ifPresent(Cut::mend);
        unlessStopped(Duration.ofMillis(random.nextLong(LONGEST_DIVISION_MILLIS)), () -> {
            world.trace().note(what + " is mended");
            cut.mend();
        });
    }

    private void tryInject(Fault kind, SimulatedNode node) {
        if (node.isUp() && (!kind.losesData() || mayLoseData())) {
            counts.merge(kind, 1, Integer::sum);
            inject(kind, node);
        }
    }

    private boolean mayLoseData() {
        return !isDamagePending && damaged.stream().allMatch(SimulatedNode::hasCaughtUp);
    }

    private void inject(Fault kind, SimulatedNode node) {
        switch (kind) {
            case WEATHER -> storm();
            case RESET -> reset(pick(world.hosts()));
            case PARTITION -> split("and", network::partition);
            case ONE_WAY_PARTITION -> split("to", network::block);
            case FREEZE -> freeze(pick(world.hosts()), node.host());
            case PAUSE -> during(node::pause, node::resume);
            case STUTTER -> during(() -> node.stutter(upTo(LONGEST_SPELL)), node::resume);
            case CLOCK_JUMP -> {
                Duration jump = Duration.ofMillis(random.nextLong(-MAX_CLOCK_JUMP_MILLIS, MAX_CLOCK_JUMP_MILLIS));
                during(() -> node.setClockError(jump), () -> node.setClockError(Duration.ZERO));
            }
            case WRONG_CLOCK -> missetClock(node);
            case CRASH -> during(node::crash, node::restart);
            case POWER_LOSS ->
                node.losePowerAtWrite(1 + random.nextInt(MAX_WRITES_BEFORE_POWER_LOSS), () -> later(node::restart));
            case BLACKOUT -> {
                world.losePower();
                world.nodes().forEach(each -> later(each::restart));
            }
            case FULL_DISK -> during(() -> node.fillDisk(true), () -> node.fillDisk(false));
            case FAILED_SYNC -> during(() -> node.failSyncs(true), () -> node.failSyncs(false));
            case SLOW_DISK -> during(() -> node.delaySyncs(upTo(SLOWEST_SYNC)), () -> node.delaySyncs(Duration.ZERO));
            case DESTROY -> destroy(node);
            case CORRUPT -> damage(node, SimulatedNode::corruptDisk);
            case OLD_DISK -> {
                SimulatedDisk.Image image = node.saveDisk();
                isDamagePending = true;
                later(() -> damage(node, _ -> node.restoreDisk(image)));
            }
        }
    }

    private void missetClock(SimulatedNode node) {
        world.noteWrongClock();
        SimulatedNode culprit = Objects.requireNonNullElse(misclocked, node);
        misclocked = culprit;
        Duration error = between(LEAST_CLOCK_ERROR, WORST_CLOCK_ERROR).multipliedBy(random.nextInt(3) == 0 ? -1 : 1);
        during(() -> culprit.setClockError(error), () -> {
            // The others may have been removed meanwhile.
            world.noteWrongClock();
            culprit.setClockError(Duration.ZERO);
        });
        if (random.nextBoolean()) {
            during(node::crash, node::restart);
        }
    }

    private void destroy(SimulatedNode node) {
        String region = node.host().region();
        boolean isRegion = isSurvivable(region) && random.nextBoolean();
        List<SimulatedNode> victims = isRegion
                ? List.copyOf(world.nodesIn(region))
                : areAllSix() ? Stream.of(node, pick(world.nodes())).distinct().toList() : List.of(node);
        victims.forEach(victim -> damage(victim, SimulatedNode::destroy));
        damaged = victims;
    }

    /** Whether every group has six whole replicas, and so may lose any two. */
    private boolean areAllSix() {
        return world.nodes().stream()
                .allMatch(node -> node.hasCaughtUp()
                        && node.metadata().seats().stream()
                                .allMatch(seat -> seat.replicas().size() == 6
                                        && seat.leaving().isEmpty()));
    }

    /** Whether a region has just a third of each group's replicas. It has more of one that moves there, and may of one that grows. */
    private boolean isSurvivable(String region) {
        return world.nodes().stream().allMatch(SimulatedNode::isUp)
                && (world.nodes().stream()
                                .allMatch(node ->
                                        node.metadata().keepers().holders().size() < 6)
                        || world.nodes().stream().allMatch(SimulatedNode::hasCaughtUp))
                && world.nodes().stream()
                        .map(SimulatedNode::metadata)
                        .allMatch(metadata -> metadata.seats().stream()
                                .allMatch(seat -> seat.holders().stream()
                                                .filter(holder -> metadata.map()
                                                        .node(holder)
                                                        .region()
                                                        .equals(region))
                                                .count()
                                        == seat.replicas().size() / 3));
    }

    private void damage(SimulatedNode node, Consumer<SimulatedNode> harm) {
        damaged = List.of(node);
        isDamagePending = false;
        during(() -> harm.accept(node), node::restart);
    }

    private void storm() {
        Weather weather =
                new Weather(Duration.ofMillis(random.nextInt(60)), oftenZero(0.2), oftenZero(0.3), oftenZero(0.3));
        during(() -> setWeather(weather), () -> setWeather(Weather.CALM));
    }

    private void setWeather(Weather weather) {
        world.trace().note(weather.equals(Weather.CALM) ? "the weather calms" : weather.toString());
        network.setWeather(weather);
    }

    private void reset(Host host) {
        world.trace().note("the connections of " + host + " are reset");
        world.hosts().forEach(other -> network.reset(host, other));
    }

    private void split(String word, BiFunction<List<Host>, List<Host>, Cut> cutter) {
        List<Host> rest = new ArrayList<>(world.hosts());
        Collections.shuffle(rest, random);
        String region = rest.getFirst().region();
        List<Host> side = switch (random.nextInt(3)) {
            case 0 -> List.of(rest.getFirst());
            case 1 -> rest.stream().filter(host -> host.region().equals(region)).toList();
            default -> List.copyOf(rest.subList(0, rest.size() / 2));
        };
        rest.removeAll(Set.copyOf(side));
        // A cut of only some routes leaves ways round it.
        switch (random.nextInt(6)) {
            case 0 -> rest.removeIf(host -> host.region().equals(region));
            case 1 ->
                rest.retainAll(rest.stream()
                        .filter(host -> host.region().equals(region))
                        .limit(1)
                        .toList());
            default -> {}
        }
        if (random.nextBoolean()) {
            cut("the route from " + side + " " + word + " the rest", cutter.apply(side, rest), LONGEST);
        } else {
            cut("the route from the rest " + word + " " + side, cutter.apply(rest, side), LONGEST);
        }
    }

    private void freeze(Host from, Host to) {
        cut("the frozen route from " + from + " to " + to, network.freeze(from, to), LONGEST_FREEZE);
    }

    private void cut(String what, Cut cut, Duration longest) {
        world.trace().note(what + " is cut");
        unlessStopped(upTo(longest), () -> {
            world.trace().note(what + " is mended");
            cut.mend();
        });
    }

    private void during(Runnable start, Runnable end) {
        start.run();
        later(end);
    }

    private void later(Runnable task) {
        unlessStopped(upTo(LONGEST), task);
    }

    private void unlessStopped(Duration delay, Runnable task) {
        world.after(delay, () -> {
            if (!isStopped) {
                task.run();
            }
        });
    }

    private Duration upTo(Duration longest) {
        return between(SHORTEST, longest);
    }

    /** Each factor of ten is as likely as any other. */
    private Duration between(Duration shortest, Duration longest) {
        double ratio = (double) longest.toNanos() / shortest.toNanos();
        return Duration.ofNanos((long) (shortest.toNanos() * StrictMath.pow(ratio, random.nextDouble())));
    }

    private double oftenZero(double most) {
        return random.nextBoolean() ? 0 : Math.round(random.nextDouble(most) * 100) / 100.0;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
