package dev.vatline.node.clock;

import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Self;
import dev.vatline.node.peer.Channels;
import dev.vatline.node.peer.Lane;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.node.peer.Sender;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets a node's {@link ClusterTime} from its own clock and those of a few peers: the nodes that it shares a replicated
 * group with. So a node that can win an election can also learn the time, and the cost does not grow with the cluster.
 * A few clocks can be wrong together, so once any disagrees it asks a {@linkplain ClockPeers#jury jury}, and only most of that
 * can make its time step.
 *
 * <p>It reads the clocks in rounds, and only readings of one round are counted together. Otherwise two clocks that were
 * wrong at different times could make a majority.
 */
public final class ClockComparison {
    private static final Logger LOG = LoggerFactory.getLogger(ClockComparison.class);
    private static final long TICK_NANOS = 1_000_000_000;
    private static final long ROUND_MILLIS = 3_000;
    private static final long PERIOD_MILLIS = 10_000;

    /** The only node of a cluster has nobody to ask, and believes a jump that has lasted this long, or as long as it is. */
    private static final long LONE_JUMP_MILLIS = 30_000;

    /** @param askedMillis in elapsed time, as are all moments here */
    private record Round(
            long askedMillis,
            long ownMillis,
            Set<Integer> peers,
            Map<Integer, ClockReading> answers,
            Map<Integer, ClockReading> agreedTimes) {
        boolean awaits(int peer) {
            return peers.contains(peer) && !answers.containsKey(peer);
        }

        /** With this node's own. */
        List<ClockReading> readingsOf(Set<Integer> some) {
            List<ClockReading> readings = new ArrayList<>();
            some.stream().map(answers::get).filter(Objects::nonNull).forEach(readings::add);
            readings.add(new ClockReading(ownMillis, ownMillis));
            return readings;
        }
    }

    private final Loop loop;
    private final Self self;
    private final Channels channels;
    private final ClusterTime time;
    private final Runnable whenKnown;
    private final boolean isRestart;
    private final Confirmations confirmations;
    private final long startedMillis;
    private final Map<Integer, Long> unansweredSinceMillis = new TreeMap<>();

    /** The far fellows whose connections have ended, and that have not answered since. */
    private final Set<Integer> lostFellows = new TreeSet<>();

    private @Nullable ClockPeers chosen;
    private long chosenVersion;
    private @Nullable Round round;
    private long nextRoundMillis = Long.MIN_VALUE;
    private long askRegionMillis = Long.MIN_VALUE;
    private long ownMillis;
    private long jumpedMillis;

    private boolean isOwnWrong;
    private boolean hasWarned;
    private boolean isStopped;

    /** It runs {@code whenKnown} when kernels that were waiting for the time may be able to start. */
    public ClockComparison(
            Loop loop, Self self, Channels channels, ClusterTime time, boolean isRestart, Runnable whenKnown) {
        this.loop = loop;
        this.self = self;
        this.channels = channels;
        this.time = time;
        this.isRestart = isRestart;
        this.whenKnown = whenKnown;
        confirmations = new Confirmations(loop, this::peers, this::isSilent, this::askWitnesses, time.alwaysAsksAfar());
        ownMillis = time.offsetMillis();
        startedMillis = loop.elapsedMillis();
        jumpedMillis = startedMillis;

        time.setConfirmer(then -> loop.execute(() -> confirmations.request(then)));
        time.setSuspecter(() -> loop.execute(confirmations::suspectSleep));
    }

    public void start() {
        tick();
    }

    public void stop() {
        isStopped = true;
    }

    public void received(Sender sender, PeerMessage.OfClocks message) {
        switch (message) {
            case PeerMessage.AskTime(long askedMillis, long requests) -> {
                long agreedMillis = time.isSure(loop) ? time.nowMillis(loop) : PeerMessage.TellTime.NOT_AGREED;
                sender.reply(new PeerMessage.TellTime(askedMillis, requests, loop.wallMillis(), agreedMillis));
                // The asker may have started just now, after this node's own question was lost.
                if (!time.isAgreed() && round != null) {
                    round.peers.add(sender.node());
                    askAgain(sender.node());
                }
            }
            case PeerMessage.TellTime answer -> take(sender.node(), answer);
        }
    }

    /** Other regions close their connections to a node that sleeps. A failed attempt to connect again shows nothing new. */
    public void lost(int peer) {
        if (isFarFellow(peer) && lostFellows.add(peer)) {
            time.suspectSleep();
        }
    }

    /** Other regions seek votes when a leader sleeps. */
    public void heardCandidate(int peer) {
        if (isFarFellow(peer)) {
            time.suspectSleep();
        }
    }

    private boolean isFarFellow(int peer) {
        return self.id() != ClusterMap.NOBODY && peers().farFellows().contains(peer);
    }

    private void tick() {
        if (isStopped) {
            return;
        }
        loop.schedule(TICK_NANOS, this::tick);
        askAll();
        advance();
        confirmations.settleContest();
        logOwnClock();
    }

    private void askWitnesses(Set<Integer> asked) {
        if (isStopped) {
            return;
        }
        advance();
        asked.forEach(this::ask);
        if (time.isAlone() && time.wallErrorMillis(loop) <= ClusterTime.TOLERANCE_MILLIS) {
            var _ = confirmations.grantUpTo(confirmations.count());
        }
    }

    /** Ends and begins rounds as they fall due. */
    private void advance() {
        long nowMillis = loop.elapsedMillis();
        long lastOwnMillis = ownMillis;
        ownMillis = ClusterTime.wallOffsetMillis(loop);
        if (Math.abs(ownMillis - lastOwnMillis) > ClusterTime.TOLERANCE_MILLIS) {
            jumpedMillis = nowMillis;
            nextRoundMillis = nowMillis;
            time.guess(ownMillis);
        }
        Round ending = round;
        if (ending != null && nowMillis - ending.askedMillis >= ROUND_MILLIS) {
            round = null;
            conclude(ending);
        }
        long waitedMillis = confirmations.longestWaitMillis();
        time.setLacksWitness(waitedMillis >= ROUND_MILLIS);
        boolean isUrgent = !time.isAgreed() || waitedMillis >= Confirmations.ASK_AGAIN_MILLIS;
        if (self.id() != ClusterMap.NOBODY && (nowMillis >= nextRoundMillis || (round == null && isUrgent))) {
            begin(nowMillis);
        }
        Round open = round;
        if (open != null && (waitedMillis >= Confirmations.ASK_AGAIN_MILLIS || isOwnClockOff())) {
            widen(open, peers().jury());
        } else if (open != null && !time.isAgreed()) {
            widen(open, peers().atStart(nowMillis - startedMillis));
        }
    }

    private void widen(Round open, Set<Integer> more) {
        for (int peer : more) {
            if (open.peers.add(peer)) {
                ask(peer);
            }
        }
    }

    private ClockPeers peers() {
        ClusterMetadata metadata = self.metadata();
        if (chosen == null || (chosenVersion != metadata.version() && self.id() != ClusterMap.NOBODY)) {
            chosen = new ClockPeers(self.id(), metadata);
            chosenVersion = metadata.version();
            time.setMostSleepers(chosen.mostSleepers());
            time.setSpread(!chosen.farFellows().isEmpty());
        }
        return chosen;
    }

    /** A node that has long waited for the time asks once in a round, since each peer that starts asks it and is asked back. */
    private void askAll() {
        if (round != null
                && loop.elapsedMillis() - (time.isAgreed() ? round.askedMillis : startedMillis) < ROUND_MILLIS) {
            round.peers.forEach(this::askAgain);
        }
    }

    private void begin(long nowMillis) {
        nextRoundMillis = nowMillis + PERIOD_MILLIS;
        Set<Integer> peers = peers().usual();
        time.setAlone(peers.isEmpty());
        round = peers.isEmpty()
                ? null
                : new Round(nowMillis, ownMillis, new TreeSet<>(), new TreeMap<>(), new TreeMap<>());
        if (round != null) {
            widen(round, peers);
        }
        long doubtMillis = Math.min(LONE_JUMP_MILLIS, Math.abs(ownMillis - time.offsetMillis()));
        if (peers.isEmpty() && (!isOwnClockOff() || nowMillis - jumpedMillis >= doubtMillis)) {
            set(ownMillis);
        }
    }

    private void askAgain(int peer) {
        if (round != null && round.awaits(peer)) {
            ask(peer);
        }
    }

    private boolean isSilent(int peer) {
        return unansweredSinceMillis.getOrDefault(peer, Long.MAX_VALUE) <= loop.elapsedMillis() - ROUND_MILLIS;
    }

    private void ask(int peer) {
        unansweredSinceMillis.putIfAbsent(peer, loop.elapsedMillis());
        channels.send(peer, Lane.LINKS, new PeerMessage.AskTime(loop.elapsedMillis(), confirmations.count()), true);
    }

    private void take(int peer, PeerMessage.TellTime answer) {
        unansweredSinceMillis.remove(peer);
        lostFellows.remove(peer);
        long nowMillis = loop.elapsedMillis();
        if (nowMillis - answer.askedMillis() > ROUND_MILLIS) {
            return;
        }
        ClockReading wall = ClockReading.of(answer.wallMillis(), answer.askedMillis(), nowMillis);
        ClockReading agreed = answer.agreedMillis() == PeerMessage.TellTime.NOT_AGREED
                ? null
                : ClockReading.of(answer.agreedMillis(), answer.askedMillis(), nowMillis);
        if (round != null && round.awaits(peer) && answer.askedMillis() >= round.askedMillis) {
            count(round, peer, wall, agreed);
        }
        if (time.takeContest() || (agreed != null && !isNotAhead(agreed))) {
            confirmations.contest();
        }
        if (bearsOut(wall, agreed) && confirmations.borneOut(peer, answer.requests())) {
            time.setLacksWitness(false);
        }
    }

    private void count(Round open, int peer, ClockReading wall, @Nullable ClockReading agreed) {
        open.answers.put(peer, wall);
        if (!fits(wall) || (agreed != null && !fits(agreed))) {
            widen(open, peers().jury());
        } else if (agreed == null
                && !time.isAgreed()
                && peers().isPioneer()
                && open.answers.keySet().containsAll(peers().usual())
                && open.askedMillis >= askRegionMillis) {
            askRegionMillis = open.askedMillis + PERIOD_MILLIS;
            widen(open, peers().witnesses());
            askOtherRegions(open);
        } else if (agreed == null && !time.isAgreed() && peers().speakUnopposed(open.answers.keySet())) {
            askOtherRegions(open);
        }
        boolean isComplete = open.answers.size() == open.peers.size();
        Optional<ClockMajority> majority = verdict(open, isComplete);
        majority.ifPresent(this::follow);
        if (agreed != null) {
            // A majority has stood behind the peer's time, and some of its clocks may be down now. But it may have
            // slept since.
            open.agreedTimes.put(peer, agreed);
            if (!time.isAgreed() && ownMillis - agreed.mostMillis() <= ClusterTime.TOLERANCE_MILLIS) {
                set(agreed.choose(ownMillis));
            }
        }
        if (majority.isPresent() || isComplete || bearsOut(wall, agreed)) {
            catchUpIf(majority.isEmpty(), open);
            time.setCompared(open.ownMillis);
        }
    }

    /** A region's clocks may share one wrong source. So after an outage they decide alone only when the round is over. */
    private void askOtherRegions(Round open) {
        if (isRestart) {
            widen(open, peers().outsiders());
        }
    }

    /** Most of the jury decide. At a round's end so do fewer clocks, if all are within the tolerance of the time that it has. */
    private Optional<ClockMajority> verdict(Round of, boolean isOver) {
        List<ClockReading> all = of.readingsOf(of.peers);
        boolean areEnough = time.isAgreed() || peers().speakAtStart(of.answers.keySet());
        return ClockMajority.among(of.readingsOf(peers().jury()), Math.max(2, peers().majority()))
                .or(() -> isOver && areEnough && all.stream().allMatch(this::fits)
                        ? ClockMajority.among(all, Math.max(2, majorityOf(all.size())))
                        : Optional.empty());
    }

    private boolean fits(ClockReading reading) {
        return isNotAhead(reading) && time.offsetMillis() - reading.mostMillis() <= ClusterTime.TOLERANCE_MILLIS;
    }

    /** Whether a peer's answer shows that this node has not slept. One on the same machine may have slept with it. */
    private boolean bearsOut(@Nullable ClockReading wall, @Nullable ClockReading agreed) {
        return isNotAhead(agreed) && (isNotAhead(wall) || !isOwnClockOff());
    }

    private boolean isNotAhead(@Nullable ClockReading reading) {
        return reading != null && reading.leastMillis() - time.offsetMillis() <= ClusterTime.TOLERANCE_MILLIS;
    }

    /**
     * Elapsed time can stand still, but not run fast. So a node that no peer bears out follows a later time that a majority has
     * stood behind. If one does, that majority may be another region's wrong clocks.
     */
    private void catchUpIf(boolean isUndecided, Round ended) {
        boolean mayHaveSlept = isUndecided
                && ended.answers.keySet().stream()
                        .noneMatch(peer -> bearsOut(ended.answers.get(peer), ended.agreedTimes.get(peer)));
        for (ClockReading agreed : ended.agreedTimes.values()) {
            if (mayHaveSlept && !isNotAhead(agreed)) {
                set(agreed.choose(ownMillis));
            }
        }
    }

    /** Decides without the peers that have not answered, but never by one clock. */
    private void conclude(Round ended) {
        List<ClockReading> readings = ended.readingsOf(peers().jury());
        Optional<ClockMajority> majority = verdict(ended, true);
        if (majority.isPresent()) {
            follow(majority.get());
        } else if (!time.isAgreed()
                && readings.size() > ClockPeers.LEAST_PEERS
                && readings.size() > peers().jury().size()) {
            // No clock is well set. A start needs some time, and the middle one is not at any single clock's mercy.
            follow(new ClockMajority(readings, majorityOf(readings.size())));
        } else if (!time.isAgreed() && !hasWarned) {
            List<String> others = ended.peers.stream()
                    .map(peer -> self.nameOf(peer) + " " + show(ended.answers.get(peer)))
                    .toList();
            LOG.warn("Too few clocks agree with this machine's, so its kernels wait: {}", String.join(", ", others));
            hasWarned = true;
        }
        catchUpIf(majority.isEmpty(), ended);
        time.setCompared(ended.ownMillis);
    }

    private void follow(ClockMajority majority) {
        if (!time.isAgreed() || majority.refutes(time.offsetMillis())) {
            set(majority.reached().choose(ownMillis));
        }
    }

    private void set(long offsetMillis) {
        boolean wasAgreed = time.isAgreed();
        long jumpMillis = offsetMillis - time.offsetMillis();
        if (wasAgreed && Math.abs(jumpMillis) > ClusterTime.TOLERANCE_MILLIS) {
            LOG.warn("Following most clocks, which have moved {}", ClusterTime.showError(jumpMillis));
        }
        time.set(loop, offsetMillis);
        if (!wasAgreed) {
            whenKnown.run();
        }
    }

    private void logOwnClock() {
        if (isOwnClockOff() && !isOwnWrong) {
            LOG.warn(
                    "This machine's clock is {}. Kernels go by the cluster's time instead",
                    ClusterTime.showError(ownMillis - time.offsetMillis()));
        } else if (!isOwnClockOff() && isOwnWrong) {
            LOG.info("This machine's clock agrees with the cluster's time again");
        }
        isOwnWrong = isOwnClockOff();
    }

    private boolean isOwnClockOff() {
        return Math.abs(ownMillis - time.offsetMillis()) > ClusterTime.TOLERANCE_MILLIS;
    }

    private String show(@Nullable ClockReading reading) {
        return reading == null ? "does not answer" : "is " + ClusterTime.showError(reading.mostMillis() - ownMillis);
    }

    private static int majorityOf(int clocks) {
        return clocks / 2 + 1;
    }
}
