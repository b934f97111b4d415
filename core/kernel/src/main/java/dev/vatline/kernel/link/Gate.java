package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.flow.Grants;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.store.Invariant;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a frame pass once everything in its {@code after} has passed, and parks it until then. A parked frame holds up
 * only the frames that name it. A position has passed if it has arrived and is not parked, so no record
 * is kept of delivered frames.
 */
public final class Gate {
    private static final int FOR_POSITION = 0;
    private static final int FOR_SEAM = 1;
    private static final int FOR_LATER = 2;
    private static final int FOR_RELAY = 3;
    private static final int FOR_HOST = 4;

    /** With no position, the key among the obstacles of how many frames are in the rows of others. */
    private static final int FOLLOWERS = 5;

    /** A lot starts at a position that is a multiple of this, and ends before the next. */
    public static final int LOT_FRAMES = 256;

    private static final int LOT_BYTES = 1 << 20;

    /** Among kernels that can reach each other, a frame leaves the gate sooner than this. */
    private static final long STUCK_MILLIS = 2_000;

    private static final int STUCK_FRAMES_AT_ONCE = 256;
    private static final int STEP_ROWS = 256;

    /** What {@code nextKernel} says of a frame that is not for an object. */
    public static final int NOT_FOR_OBJECT = -1;

    /** Says whether a request from this kernel to its own host waits for a task to release it. */
    public interface HostLine {
        boolean holdsBack(Call request, long position);
    }

    /** How far the link from one kernel has got. */
    static final class Arrivals {
        /** The highest that has arrived. Some before it may be in {@link Gaps}. */
        long received;

        long parked;

        /** No frame before this one is parked. */
        long lowestParked;

        void write(Encoder out) {
            if (parked < 0 || parked > received) {
                // Its sender could be told that a parked frame has passed.
                throw Invariant.broken("a gate has " + parked + " frames parked, of " + received);
            }
            out.number(received).number(parked);
        }

        static Arrivals read(Decoder in) {
            Arrivals arrivals = new Arrivals();
            arrivals.received = in.number();
            arrivals.parked = in.number();
            return arrivals;
        }
    }

    /**
     * A parked frame, and the position of the one that was parked before it for the same obstacle.
     *
     * @param relayedObject if it stands in for a frame that has been relayed: that one's object, if it is known
     * @param followers if it starts a {@linkplain #postpone lot}: the frames at the next positions, which have no rows yet
     */
    record Parked(Envelope envelope, long next, Fact.Obstacle obstacle, long relayedObject, List<Envelope> followers) {
        Parked(Envelope envelope, long next, Fact.Obstacle obstacle, long relayedObject) {
            this(envelope, next, obstacle, relayedObject, List.of());
        }

        List<Envelope> all() {
            return Stream.concat(Stream.of(envelope), followers.stream()).toList();
        }

        void write(Encoder out) {
            envelope.write(out.name(envelope.position()));
            out.name(next).name(obstacle.subject()).flag(obstacle.isSeam()).number(obstacle.sinceMillis());
            out.name(relayedObject);
            followers.forEach(follower -> follower.write(out));
        }

        static Parked read(int kernel, Decoder in) {
            Parked row = new Parked(
                    Envelope.read(kernel, in.name(), in),
                    in.name(),
                    new Fact.Obstacle(in.name(), in.flag(), in.number()),
                    in.name(),
                    new ArrayList<>());
            for (long position = row.envelope.position() + 1; in.remaining() > 0; position++) {
                row.followers.add(Envelope.read(kernel, position, in));
            }
            return row;
        }
    }

    final OldSkips oldSkips;

    private final Store store;
    private final RunQueue agenda;
    private final Seams seams;
    private final Abandonments abandonments;
    private final ToIntFunction<Frame> nextKernel;
    private final HostLine hostLine;
    private final NamedRequests requests;
    private final Gaps gaps;
    private final Table<Arrivals> arrivals;
    private final Table<Parked> parked;
    private final Table<Long> obstacles;

    /** Whether a frame must wait for memory. It is then released as a request that has waited for its host is. */
    public Predicate<Envelope> lacksHeap = _ -> false;

    /** By sender. Each is extended until the link's oldest frame passes. */
    private final Map<Integer, StuckFrames> stuckFrames = new HashMap<>();

    /** By sender: where {@link #isReleasingAfter} goes on. */
    private final Map<Integer, Long> lookedUpTo = new HashMap<>();

    /** How many tasks for the gate this leader has put on the agenda and not yet run. */
    private long releases;

    private long followers;

    /** {@code nextKernel} says where a frame for an object goes from here: this kernel, if its vat is here. */
    public Gate(
            Store store,
            ToIntFunction<Frame> nextKernel,
            HostLine hostLine,
            NamedRequests requests,
            RunQueue agenda,
            Seams seams,
            Abandonments abandonments) {
        this.abandonments = abandonments;
        this.store = store;
        this.agenda = agenda;
        this.seams = seams;
        this.nextKernel = nextKernel;
        this.hostLine = hostLine;
        this.requests = requests;
        oldSkips = new OldSkips(store);
        gaps = new Gaps(store, oldSkips);
        arrivals = store.table(Space.ARRIVALS, Arrivals::write, Arrivals::read);
        obstacles = store.table(Space.OBSTACLES, (position, out) -> out.name(position), Decoder::name);
        parked = store.table(Space.PARKED, Parked::write, in -> Parked.read(store.kernel(), in));
        followers = Objects.requireNonNullElse(obstacles.peek(Position.NONE, FOLLOWERS), 0L);
    }

    /** Takes a frame that has not come before. Returns whether it passes, and then it must be acted on at once. */
    public boolean arrive(Envelope envelope) {
        Arrivals link = arrivals.editOrAdd(Position.sender(envelope.position()), 0, Arrivals::new);
        boolean isRequest = isOwnRequest(envelope);
        if (isRequest) {
            requests.admit(envelope);
        }
        boolean passes = tryToPass(envelope, link, false);
        if (isRequest && !passes) {
            requests.noteWaiting(envelope);
        }
        noteArrival(link, envelope.position(), envelope.position());
        return passes;
    }

    /** Takes a kernel's word, which has not come before, that it {@linkplain Skips skips} these sequence numbers. */
    void skip(int sender, long first, long last) {
        noteArrival(
                arrivals.editOrAdd(sender, 0, Arrivals::new), Position.of(sender, first), Position.of(sender, last));
        gaps.addSkip(Position.of(sender, first), Position.of(sender, last));
        if (abandonments.isAnyRepaired()) {
            agenda.add(RunQueue.Kind.LOST_POSITIONS, Position.of(sender, first));
        }
    }

    private void noteArrival(Arrivals link, long first, long last) {
        long next = Position.of(Position.sender(first), link.received + 1);
        if (gaps.areMissing(first, last)) {
            gaps.fill(first, last);
        } else if (first >= next) {
            if (first > next) {
                gaps.addMissing(next, first - 1);
            }
            link.received = Position.sequence(last);
        }
    }

    /**
     * Takes the next frames that this kernel has sent to itself, and parks them for later steps whether they could pass or not.
     * They go in <em>lots</em> of one row each, and a later step gives a lot's frames their own rows.
     */
    public void postpone(List<Envelope> frames) {
        Arrivals link = arrivals.editOrAdd(store.kernel(), 0, Arrivals::new);
        for (Envelope frame : frames) {
            if (isOwnRequest(frame)) {
                requests.admit(frame);
                requests.noteWaiting(frame);
            }
        }
        for (int next = 0; next < frames.size(); ) {
            Envelope first = frames.get(next++);
            postpone(first, link);
            if (first.position() % LOT_FRAMES == 0) {
                List<Envelope> lot = new ArrayList<>();
                for (long bytes = first.roughCost();
                        next < frames.size() && lot.size() < LOT_FRAMES - 1 && bytes < LOT_BYTES; ) {
                    lot.add(frames.get(next++));
                    bytes += lot.getLast().roughCost();
                }
                Parked row = Objects.requireNonNull(parked.peek(first.position(), 0));
                parked.put(first.position(), 0, new Parked(first, row.next, row.obstacle, Names.NONE, lot));
                countFollowers(link, lot.size());
            }
        }
        link.received = Position.sequence(frames.getLast().position());
    }

    private void postpone(Envelope envelope, Arrivals link) {
        park(envelope, link, envelope.position(), FOR_LATER);
        schedule(RunQueue.Kind.POSTPONED, envelope.position());
    }

    private void countFollowers(Arrivals link, int change) {
        link.parked += change;
        followers += change;
        if (followers == 0) {
            obstacles.remove(Position.NONE, FOLLOWERS);
        } else {
            obstacles.put(Position.NONE, FOLLOWERS, followers);
        }
    }

    /** How many frames are parked. */
    public long size() {
        return parked.size() + followers;
    }

    /** Does one step of an agenda's task. Returns a frame if it now passes, and then it must be acted on at once. */
    public @Nullable Envelope release(RunQueue.Task task) {
        releases = Math.max(0, releases - 1);
        int kind = switch (task.kind()) {
            case SEAM -> FOR_SEAM;
            case POSTPONED -> FOR_LATER;
            case RELAY -> FOR_RELAY;
            case REQUEST -> FOR_HOST;
            default -> FOR_POSITION;
        };
        Long position = obstacles.remove(task.subject(), kind);
        if (position == null) {
            return null;
        }
        Parked frame = Objects.requireNonNull(parked.remove(position, 0));
        if (frame.next != Position.NONE) {
            obstacles.add(task.subject(), kind, frame.next);
            schedule(task.kind(), task.subject());
        }
        Arrivals link = Objects.requireNonNull(arrivals.edit(Position.sender(position), 0));
        link.parked--;
        if (!frame.followers.isEmpty()) {
            countFollowers(link, -frame.followers.size());
            frame.all().forEach(envelope -> postpone(envelope, link));
            return null;
        }
        if (!tryToPass(frame.envelope, link, kind == FOR_HOST)) {
            return null;
        }
        if (isOwnRequest(frame.envelope)) {
            requests.notePassed(frame.envelope);
        }
        return frame.envelope;
    }

    /** Keeps the position of a frame that has just left the gate from having passed, until {@link #endRelay}. */
    public void holdRelayed(long position, long object, MoveFrame.Relayed relayed) {
        Envelope standIn = new Envelope(store.kernel(), position, Fence.NONE, SendQueue.SHARED);
        standIn.fill(relayed);
        Fact.Obstacle obstacle = new Fact.Obstacle(position, false, store.timeMillis());
        if (parked.put(position, 0, new Parked(standIn, Position.NONE, obstacle, object)) == null) {
            countParked(Objects.requireNonNull(arrivals.edit(Position.sender(position), 0)), position);
        }
    }

    public MoveFrame.Relayed endRelay(long position) {
        Parked standIn = Objects.requireNonNull(parked.remove(position, 0));
        Objects.requireNonNull(arrivals.edit(Position.sender(position), 0)).parked--;
        if (obstacles.peek(position, FOR_RELAY) != null) {
            schedule(RunQueue.Kind.RELAY, position);
        }
        return (MoveFrame.Relayed) standIn.envelope.frame();
    }

    /**
     * Looks through a page of the parked frames, for those that wait for word from a kernel which has been given up.
     *
     * @return the position to go on from, if there may be more
     */
    public OptionalLong findLostRelays(long from, LongConsumer found) {
        List<Key> page = parked.keys(new Key(from, 0), Key.END, STEP_ROWS);
        for (Key key : page) {
            if (Objects.requireNonNull(parked.skim(key)).envelope.frame() instanceof MoveFrame.Relayed relayed
                    && abandonments.isRepaired(relayed.kernel())) {
                found.accept(key.major());
            }
        }
        return rest(page);
    }

    /** Releases a page of the frames that wait for what one kernel never delivered. It returns as {@link #findLostRelays} does. */
    public OptionalLong releaseAfterLost(long from) {
        List<Key> page = obstaclesFrom(from);
        awaitedPositions(page).filter(this::isLost).forEach(position -> schedule(RunQueue.Kind.POSITION, position));
        return rest(page);
    }

    /** What a frame that has just left the gate must follow, at the kernel that it is relayed to. */
    public long[] relayedFence(Envelope envelope) {
        return Arrays.stream(envelope.after())
                .mapToObj(this::relayed)
                .filter(Objects::nonNull)
                .mapToLong(MoveFrame.Relayed::position)
                .toArray();
    }

    /** About how many parked frames wait only for their turn, and not for a frame that has yet to come. */
    long movingFrames() {
        return followers + Math.min(parked.size(), releases * Grants.FRAMES_PER_RELEASE);
    }

    /**
     * Whether a parked frame may wait only for its turn, since the one of {@code sender} that it follows has passed. Each call
     * looks through one more page, and only the last can say no.
     */
    boolean isReleasingAfter(int sender) {
        List<Key> page = obstaclesFrom(Objects.requireNonNullElse(lookedUpTo.remove(sender), Position.of(sender, 0)));
        if (awaitedPositions(page).anyMatch(this::hasPassed)) {
            return true;
        }
        rest(page).ifPresent(next -> lookedUpTo.put(sender, next));
        return lookedUpTo.containsKey(sender);
    }

    /** The kernels that have skipped a position for which a frame waits here. It never passes. */
    List<Integer> sendersOfAwaitedSkips() {
        return gaps.skippers().filter(this::hasAwaitedSkip).toList();
    }

    /** Leaps from a skip to the next obstacle and on to the next skip, so it is quick if there are few of either. */
    private boolean hasAwaitedSkip(int sender) {
        for (Key skip = gaps.nextSkip(Position.of(sender, 0)); skip != null; ) {
            List<Key> page = obstaclesFrom(skip.major());
            long last = skip.minor();
            if (awaitedPositions(page).anyMatch(position -> position <= last)) {
                return true;
            }
            skip = page.isEmpty()
                    ? null
                    : gaps.nextSkip(Math.max(last + 1, page.getFirst().major()));
        }
        return false;
    }

    long parkedFrames(int sender) {
        Arrivals link = arrivals.peek(sender, 0);
        return link == null ? 0 : link.parked;
    }

    boolean hasPassed(long position) {
        Arrivals link = arrivals.peek(Position.sender(position), 0);
        if (link == null) {
            return position == Position.NONE;
        }
        return Position.sequence(position) <= link.received
                && !gaps.areMissing(position, position)
                && !gaps.isSkipped(position)
                && (link.parked == 0 || (parked.peek(position, 0) == null && !isInLot(position)));
    }

    /** Whether a position on a link into this kernel has yet to pass, and still can. */
    public boolean awaits(long position) {
        return !hasPassed(position) && !isLost(position);
    }

    private boolean isInLot(long position) {
        long index = position % LOT_FRAMES;
        Parked first =
                followers > 0 && Position.sender(position) == store.kernel() ? parked.peek(position - index, 0) : null;
        return first != null && index <= first.followers.size();
    }

    /** Whether a position on a link into this kernel will never pass. */
    boolean isLostOrStranded(long position) {
        return isLost(position) || abandonments.isStranded(store.kernel(), position);
    }

    /** From now on, strands the frames that follow what an abandoned kernel never delivered. See {@link #releaseAfterLost}. */
    void giveUpOn(int kernel, boolean hasRelays) {
        abandonments.put(kernel, hasRelays ? Abandonments.Stage.RELAYS_LEFT : Abandonments.Stage.GIVEN_UP);
        sendersOfAwaitedSkips().forEach(sender -> agenda.add(RunQueue.Kind.LOST_POSITIONS, Position.of(sender, 0)));
        int mostLosses = abandonments.losses() - (abandonments.lostRelay().isPresent() ? 1 : 0);
        obstacles
                .keys(new Key(relaysOf(mostLosses), 0), new Key(relaysOf(0), 0), Names.MAX_KERNELS)
                .forEach(renewals -> schedule(RunQueue.Kind.POSTPONED, renewals.major()));
    }

    /** The obstacle of the renewals that were sent after so many losses. No frame has this position. */
    private long relaysOf(int losses) {
        return Position.lost(store.kernel()) - losses;
    }

    private List<Key> obstaclesFrom(long position) {
        return obstacles.keys(new Key(position, 0), new Key(Position.last(Position.sender(position)), 0), STEP_ROWS);
    }

    private static LongStream awaitedPositions(List<Key> obstacles) {
        return obstacles.stream().filter(key -> key.minor() == FOR_POSITION).mapToLong(Key::major);
    }

    /** The keys that matter have the lowest minor, so a page may end among those of one position. */
    private static OptionalLong rest(List<Key> page) {
        return page.size() < STEP_ROWS
                ? OptionalLong.empty()
                : OptionalLong.of(page.getLast().major() + 1);
    }

    /** A kernel that has seen a skipped position's commit stops its sender. Only an abandoned one can fail to do so. */
    private boolean isLost(long position) {
        int sender = Position.sender(position);
        long sequence = Position.sequence(position);
        return sequence > 0
                && ((abandonments.isRepaired(sender) && lacks(sender, sequence, sequence))
                        || (gaps.isSkipped(position) && abandonments.isAnyRepaired()));
    }

    /** As {@link #passed}, but short of any stranded frame whose sender may not know of that yet. */
    long reportedPassed(int sender) {
        return Math.min(passed(sender), abandonments.reportable(sender));
    }

    /** Whether none of a kernel's frames from {@code first} to {@code last} has come, or been skipped. */
    boolean lacks(int sender, long first, long last) {
        return first > highest(sender) || gaps.areMissing(Position.of(sender, first), Position.of(sender, last));
    }

    /** Every frame from a kernel up to this sequence number has come. */
    long received(int sender) {
        return gaps.firstMissing(sender, highest(sender) + 1) - 1;
    }

    /** No frame from a kernel after this sequence number has come. */
    long highest(int sender) {
        Arrivals link = arrivals.peek(sender, 0);
        return link == null ? 0 : link.received;
    }

    /** Every frame from a kernel up to this sequence number has passed. */
    long passed(int sender) {
        Arrivals link = arrivals.peek(sender, 0);
        if (link == null || link.parked == 0) {
            return received(sender);
        }
        long lowest = Position.of(sender, link.lowestParked);
        if (parked.peek(lowest, 0) == null) {
            Key end = new Key(Position.of(sender, link.received + 1), 0);
            link.lowestParked = Position.sequence(
                    parked.keys(new Key(lowest, 0), end, 1).getFirst().major());
        }
        return Math.min(link.lowestParked - 1, received(sender));
    }

    /** What has passed beyond {@link #passed}, or null if no frame from a kernel has been here for long, its line still moves, or it has just been told. */
    @Nullable
    StuckFrames stuck(int sender) {
        long passed = passed(sender);
        Parked oldest = parkedFrames(sender) == 0 ? null : parked.peek(Position.of(sender, passed + 1), 0);
        StuckFrames stuck = stuckFrames.isEmpty() ? null : stuckFrames.remove(sender);
        if (oldest == null || !isOld(oldest) || obstacles.peek(oldest.envelope.position(), FOR_HOST) != null) {
            return null;
        }
        if (stuck == null || stuck.passed != passed) {
            boolean hasMoved = stuck != null;
            stuck = new StuckFrames(passed);
            // The next frame that passes would make a list void, and a long backlog is all old frames.
            stuck.startMillis = hasMoved ? store.timeMillis() + STUCK_MILLIS : 0;
        }
        stuckFrames.put(sender, stuck);
        if (store.timeMillis() < stuck.startMillis) {
            return null;
        }
        long last = Math.min(received(sender), abandonments.reportable(sender));
        if (stuck.through < last) {
            stuck.through = extend(stuck, sender, last);
        }
        return sender == store.kernel() || stuck.takeTurn(store.timeMillis()) ? stuck : null;
    }

    /** Lists some more frames, and returns how far the list is then complete. */
    private long extend(StuckFrames stuck, int sender, long last) {
        Key from = new Key(Position.of(sender, stuck.through + 1), 0);
        Key to = new Key(Position.of(sender, last + 1), 0);
        // One step can ask many times, and must not list a page each time for nothing.
        List<Key> keys = parked.keys(from, to, 1);
        if (!keys.isEmpty()
                && canList(Objects.requireNonNull(parked.peek(keys.getFirst().major(), 0)))) {
            keys = parked.keys(from, to, STUCK_FRAMES_AT_ONCE);
        }
        for (Key key : keys) {
            Parked frame = Objects.requireNonNull(parked.peek(key.major(), 0));
            boolean isRelayed = frame.envelope.frame() instanceof MoveFrame.Relayed;
            if (!canList(frame)) {
                return Position.sequence(key.major()) - 1;
            }
            stuck.add(
                    Position.sequence(key.major()),
                    isRelayed ? frame.relayedObject : frame.envelope.frame().target());
        }
        return keys.size() < STUCK_FRAMES_AT_ONCE
                ? last
                : Position.sequence(keys.getLast().major());
    }

    private boolean canList(Parked frame) {
        boolean isRelayed = frame.envelope.frame() instanceof MoveFrame.Relayed;
        return isOld(frame) && frame.followers.isEmpty() && !(isRelayed && frame.relayedObject == Names.NONE);
    }

    private boolean isOld(Parked frame) {
        return store.timeMillis() - frame.obstacle.sinceMillis() >= STUCK_MILLIS;
    }

    private void schedule(RunQueue.Kind kind, long subject) {
        releases++;
        agenda.add(kind, subject);
    }

    private boolean tryToPass(Envelope envelope, Arrivals link, boolean hasWaitedForHost) {
        long obstacle = firstUnpassed(envelope);
        if (obstacle == Position.NONE && isOwnRequest(envelope)) {
            obstacle = requests.obstacleTo(envelope, this::hasPassed);
        }
        if (obstacle != Position.NONE) {
            park(envelope, link, obstacle, relayed(obstacle) == null ? FOR_POSITION : FOR_RELAY);
            return false;
        }
        if (MoveFrame.inside(envelope.frame()) instanceof Frame.Splice splice
                && nextKernel.applyAsInt(envelope.frame()) == store.kernel()
                && !seams.admits(splice, envelope)) {
            park(envelope, link, splice.ticket(), FOR_SEAM);
            return false;
        }
        if ((!hasWaitedForHost && waitsForHost(envelope)) || lacksHeap.test(envelope)) {
            park(envelope, link, envelope.position(), FOR_HOST);
            return false;
        }
        if (!abandonments.isEmpty() && mustStrand(envelope)) {
            if (mayAwaitRelays(envelope)) {
                park(envelope, link, relaysOf(abandonments.losses()), FOR_LATER);
                return false;
            }
            envelope.strand();
        }
        if (obstacles.peek(envelope.position(), FOR_POSITION) != null) {
            schedule(RunQueue.Kind.POSITION, envelope.position());
        }
        return true;
    }

    /** A renewal ends a line of stranded frames, unless the calls behind it could overtake one that a lost kernel relayed. */
    private boolean mustStrand(Envelope envelope) {
        boolean renews = MoveFrame.inside(envelope.frame()) instanceof Frame.Renew
                && abandonments.lostRelay().isEmpty();
        return !renews && Arrays.stream(envelope.after()).anyMatch(this::isLostOrStranded);
    }

    /** A kernel that was lost after a renewal was sent may have relayed that, or a frame behind it. It would then wait for itself. */
    private boolean mayAwaitRelays(Envelope envelope) {
        return MoveFrame.inside(envelope.frame()) instanceof Frame.Renew renewal
                && renewal.losses() > 0
                && renewal.losses() == abandonments.losses();
    }

    private boolean waitsForHost(Envelope envelope) {
        return isOwnRequest(envelope) && hostLine.holdsBack((Call) envelope.frame(), envelope.position());
    }

    private boolean isOwnRequest(Envelope envelope) {
        return envelope.frame() instanceof Call call
                && call.target() == Names.host(store.kernel())
                && Position.sender(envelope.position()) == store.kernel();
    }

    private MoveFrame.@Nullable Relayed relayed(long position) {
        Parked frame = parked.peek(position, 0);
        return frame != null && frame.envelope.frame() instanceof MoveFrame.Relayed relayed ? relayed : null;
    }

    /** A relayed frame has been acted on here. It holds up only those for its object that would take another way. */
    private boolean mayFollowRelayed(Frame frame, long position) {
        MoveFrame.Relayed relayed = relayed(position);
        if (relayed == null) {
            return false;
        }
        int next = nextKernel.applyAsInt(frame);
        return next == NOT_FOR_OBJECT || next == relayed.kernel();
    }

    private long firstUnpassed(Envelope envelope) {
        for (long position : envelope.after()) {
            if (!hasPassed(position) && !mayFollowRelayed(envelope.frame(), position) && !isLost(position)) {
                return position;
            }
        }
        return Position.NONE;
    }

    private void park(Envelope envelope, Arrivals link, long obstacle, int kind) {
        Long next = obstacles.put(obstacle, kind, envelope.position());
        parked.add(
                envelope.position(),
                0,
                new Parked(
                        envelope,
                        next == null ? Position.NONE : next,
                        new Fact.Obstacle(obstacle, kind == FOR_SEAM, store.timeMillis()),
                        Names.NONE));
        countParked(link, envelope.position());
    }

    private static void countParked(Arrivals link, long position) {
        link.parked++;
        link.lowestParked = Math.min(link.lowestParked, Position.sequence(position));
    }
}
