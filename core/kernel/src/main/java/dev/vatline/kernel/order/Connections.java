package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.Backlog;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Observer;
import dev.vatline.kernel.flow.CallNumbers;
import dev.vatline.kernel.flow.Window;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Charge;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.link.Fence;
import dev.vatline.kernel.link.Links;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Roster;
import dev.vatline.kernel.store.Rosters;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Counts each connection's bytes from the send until they are delivered, and slows a source that is past its
 * {@link Window}, or cuts one that is past the hard cap.
 * Nothing here waits for credit that only another vat can give, so no ring of floods can deadlock.
 *
 * <p>Hearing of every delivery would cost a packet for each call. So small calls are sampled: one is charged a whole
 * quantum, with a chance in proportion to its size. A quiet connection has no row and causes almost no frames.
 */
public final class Connections {
    private static final int STEP_WAITERS = 64;

    static final class Connection {
        long undeliveredBytes;
        boolean isCut;

        Window window = new Window();

        /** When it is next looked at, or zero. */
        long reviewMillis;

        /** Promises that resolve when it has room. */
        Roster<Long> wantingRoom = new Roster<>();

        /** Continuations that run when it is cut. */
        Roster<Long> fearingCut = new Roster<>();

        void write(Encoder out) {
            window.write(out.number(undeliveredBytes).flag(isCut));
            out.number(reviewMillis);
            wantingRoom.write(out, (name, to) -> to.name(name));
            fearingCut.write(out, (name, to) -> to.name(name));
            window.writeEnd(out);
        }

        static Connection read(Decoder in) {
            Connection connection = new Connection();
            connection.undeliveredBytes = in.number();
            connection.isCut = in.flag();
            connection.window = Window.read(in);
            connection.reviewMillis = in.number();
            connection.wantingRoom = Roster.read(in, Decoder::name);
            connection.fearingCut = Roster.read(in, Decoder::name);
            connection.window.readEnd(in);
            return connection;
        }
    }

    /**
     * How far a vat has got in putting each wait for a cut with the connection that its reference now uses. Until it is through,
     * none is told, and no cut ends.
     */
    public record Sweep(int connection, long fromId) {
        private static final Sweep START = new Sweep(0, 0);

        void write(Encoder out) {
            out.number(connection).number(fromId);
        }

        static Sweep read(Decoder in) {
            return new Sweep(in.count(), in.number());
        }
    }

    public Observer observer = Observer.NONE;

    /** Whether a vat has stopped to leave this kernel, and whether one is being copied to it. */
    public LongPredicate isStopped = vat -> false;

    public LongPredicate isAwaited = vat -> false;

    private final CallNumbers callNumbers = new CallNumbers();
    private final Store store;
    private final Caps caps;
    private final Alarms alarms;
    private final Links links;
    private final Places places;
    private final Homes homes;
    private final Mailboxes mailboxes;
    private final HostCallers hostCallers;
    private final Table<Connection> connections;
    private final Rosters<Long> waiters;
    private final Table<Sweep> sweeps;

    Connections(
            Store store,
            Caps caps,
            Alarms alarms,
            Links links,
            Places places,
            Homes homes,
            Mailboxes mailboxes,
            HostCallers hostCallers) {
        this.hostCallers = hostCallers;
        this.homes = homes;
        this.store = store;
        this.caps = caps;
        this.alarms = alarms;
        this.links = links;
        this.places = places;
        this.mailboxes = mailboxes;
        connections = store.table(Space.CONNECTIONS, Connection::write, Connection::read);
        sweeps = store.table(Space.CUT_SWEEPS, Sweep::write, Sweep::read);
        waiters = new Rosters<>(
                store, Space.CONNECTION_WAITERS, name -> name, (name, out) -> out.name(name), Decoder::name);
    }

    /** Why a connection takes no more sends, or null if it does. */
    public Outcome.@Nullable Failure refusal(long vat, int connection) {
        Connection row = connections.peek(vat, connection);
        boolean isLinkFull = connection != Charge.SESSION && links.backlogBytes(connection) > caps.linkBytes();
        if (!isLinkFull && (row == null || (!row.isCut && row.undeliveredBytes <= caps.hardBytes()))) {
            return null;
        }
        if (row == null || !row.isCut) {
            startSweep(vat);
            observer.connectionCut(mailboxes.nameOf(vat));
            row = connections.editOrAdd(vat, connection, Connection::new);
            row.isCut = true;
            review(vat, connection, row);
        }
        String source = connection == Charge.SESSION
                ? "this client's session"
                : "the connection from vat \"" + mailboxes.nameOf(vat) + "\" to kernel " + connection;
        return Errors.connectionCut(
                source,
                isLinkFull ? "its link's backlog" : "its undelivered messages",
                (isLinkFull ? caps.linkBytes() : caps.hardBytes()) + " bytes");
    }

    /** Counts a send. Returns the charge that its call must carry, which has no bytes unless it is one of the sampled. */
    Charge charge(Actor actor, int kernel, long messageBytes) {
        int connection = actor.connection(kernel);
        long bytes = Window.CALL_BYTES + messageBytes;
        if (roomBytes(actor.vat(), connection, kernel) < 0) {
            actor.debt().add(connection, kernel, bytes, store.timeMillis());
        }
        long number = callNumbers.next(actor.vat(), kernel, links.sent(kernel) + 1);
        long sampledBytes = Window.sample(bytes, caps.softBytes(), number);
        Charge charge = new Charge(store.kernel(), actor.vat(), connection, sampledBytes);
        if (sampledBytes > 0) {
            connections.editOrAdd(actor.vat(), connection, Connection::new).undeliveredBytes += sampledBytes;
        }
        return charge;
    }

    /** Counts an answer that has come for a waiting call, unless its credit could never come. */
    void debit(Frame.Debit debit) {
        Charge charge = debit.charge();
        boolean isCutOff = links.isAbandoned(debit.kernel())
                || (charge.kernel() != store.kernel()
                        && (links.isAbandoned(charge.kernel()) || links.isAbandoned(homes.recorderOf(charge.vat()))));
        if (isCutOff) {
            return;
        }
        if (!homes.isHere(charge.vat())) {
            links.post(homes.kernelOf(charge.vat()), homes.fenceOf(charge.vat()), false)
                    .fill(debit);
        } else if (mailboxes.isOpen(charge.vat())) {
            connections.editOrAdd(charge.vat(), charge.connection(), Connection::new).undeliveredBytes +=
                    charge.bytes();
            links.post(debit.kernel(), Fence.NONE, false).fill(new Frame.Debited(charge));
        }
    }

    /** Takes a delivered call off its connection's count. If the vat has moved, the credit is sent after it. */
    void credit(Charge charge, boolean isBehind) {
        hostCallers.noteCredit(charge);
        if (!homes.isHere(charge.vat()) && !wasLeftHere(charge)) {
            links.post(homes.kernelOf(charge.vat()), homes.fenceOf(charge.vat()), false)
                    .fill(new Frame.Credit(charge, isBehind));
            return;
        }
        Connection row = connections.edit(charge.vat(), charge.connection());
        if (row != null) {
            row.undeliveredBytes -= charge.bytes();
            if (isBehind) {
                row.window.narrow(row.undeliveredBytes, caps.softBytes(), store.timeMillis());
            } else {
                row.window.widen(charge.bytes(), store.timeMillis());
            }
            review(charge.vat(), charge.connection(), row);
        }
    }

    /** The second release moved a vat without its counts. */
    private boolean wasLeftHere(Charge charge) {
        Connection row = connections.peek(charge.vat(), charge.connection());
        return charge.kernel() == store.kernel() && row != null && row.undeliveredBytes >= charge.bytes();
    }

    /** The connections that a vat has a count or a waiter for. */
    public long[] of(long vat) {
        return connections.minors(vat, 0, Integer.MAX_VALUE);
    }

    /** Takes a count and those who wait for room from a vat that is leaving, for {@link #takeOver} at its target. */
    public byte[] handOver(long vat, int connection) {
        Connection row = Objects.requireNonNull(connections.edit(vat, connection));
        Encoder out = new Encoder(64).number(row.undeliveredBytes).flag(row.isCut);
        row.window.write(out);
        takeWaits(row, Integer.MAX_VALUE, out);
        clear(row);
        tell(vat, connection, row);
        return out.finish();
    }

    /** Whether more than {@code most} of a vat's promises wait for room. It reads up to that many keys. */
    public boolean hasMoreWaits(long vat, int most) {
        int left = most;
        for (long connection : of(vat)) {
            Connection row = Objects.requireNonNull(connections.peek(vat, connection));
            left -= waiters.names(row.wantingRoom, 0, left + 1).length;
            if (left < 0) {
                return true;
            }
        }
        return false;
    }

    /** Takes the oldest of a stopped vat's waits for room, for {@link #takeOverWaits} at its target. They go ahead of {@link #handOver}. */
    public byte[] handOverWaits(long vat, int connection, int most) {
        Encoder out = new Encoder();
        takeWaits(Objects.requireNonNull(connections.edit(vat, connection)), most, out);
        return out.finish();
    }

    /** None of them is given room before the vat has arrived. */
    public void takeOverWaits(long vat, int connection, Decoder handedOver) {
        Connection row = connections.editOrAdd(vat, connection, Connection::new);
        while (handedOver.remaining() > 0) {
            waiters.add(row.wantingRoom, handedOver.name());
        }
    }

    /** Tells whoever waits for the present state of any of a vat's connections. */
    public void reviewAll(long vat) {
        for (long each : of(vat)) {
            review(vat, (int) each, Objects.requireNonNull(connections.edit(vat, each)));
        }
    }

    private void takeWaits(Connection row, int most, Encoder out) {
        for (int i = 0; i < most && !row.wantingRoom.isEmpty(); i++) {
            long promise = Objects.requireNonNull(waiters.pop(row.wantingRoom));
            places.awaitAnswer(promise);
            out.name(promise);
        }
    }

    /** Takes the row of a leaving vat's sweep, if it has one. That must reach its target ahead of its connections. */
    public byte @Nullable [] handOverSweep(long vat) {
        byte[] row = sweeps.encoded(new Key(vat, 0));
        sweeps.remove(vat, 0);
        return row;
    }

    /** The vat must have arrived. Its continuations have brought their own waits for a cut. */
    public void takeOver(long vat, int connection, byte[] handedOver) {
        Connection row = connections.editOrAdd(vat, connection, Connection::new);
        Decoder in = new Decoder(handedOver);
        row.undeliveredBytes = in.number();
        row.isCut = in.flag();
        row.window = Window.read(in);
        takeOverWaits(vat, connection, in);
        tell(vat, connection, row);
    }

    /** Stops counting for a vat that has ended, since credits may no longer find it. */
    public void end(long vat) {
        sweeps.remove(vat, 0);
        for (long connection : of(vat)) {
            Connection row = Objects.requireNonNull(connections.edit(vat, connection));
            clear(row);
            tell(vat, (int) connection, row);
        }
    }

    /** Pays a debt off for the time that has passed, and returns how long to wait before trying again, or zero. */
    public long payOff(long vat, Debt debt) {
        if (debt.isPaid() || roomBytes(vat, debt.connection(), debt.kernel()) >= 0) {
            debt.forgive();
            return 0;
        }
        Connection row = connections.peek(vat, debt.connection());
        if (row != null && isNarrow(row) && !row.window.isNewlyNarrow(store.timeMillis())) {
            Objects.requireNonNull(connections.edit(vat, debt.connection()))
                    .window
                    .waited(links.stalledMillis(debt.kernel()), store.timeMillis());
        }
        long pace = pace(vat, debt.connection(), debt.kernel());
        boolean isHeld = !isAhead(vat, debt.connection(), debt.kernel());
        return Math.min(
                debt.pay(pace, store.timeMillis()), isHeld ? Window.HELD_POLL_MILLIS : Window.MOVING_POLL_MILLIS);
    }

    /** See {@link Window#pauseMillis}. */
    public long pauseMillis(long vat, Debt ofTurn) {
        Connection row = connections.peek(vat, ofTurn.connection());
        return row == null
                ? 0
                : Window.pauseMillis(
                        ofTurn.bytes(), row.undeliveredBytes, caps.hardBytes(), caps.slowestBytesPerSecond());
    }

    public boolean isNearCap(long vat, int connection) {
        Connection row = connections.peek(vat, connection);
        return row != null && row.undeliveredBytes > Window.nearCapBytes(caps.hardBytes());
    }

    public boolean isAnyNearCap(long vat) {
        return Arrays.stream(of(vat)).anyMatch(connection -> isNearCap(vat, (int) connection));
    }

    /** Whether a source may go on in spite of a debt. */
    public boolean isSmall(Debt debt) {
        return debt.bytes() * 1000 <= caps.slowestBytesPerSecond() * Window.FREE_DEBT_MILLIS;
    }

    /** What a client that owes nothing may have unsaved. */
    public long allowanceOf(long session) {
        long roomBytes = roomBytes(session, Charge.SESSION, Charge.SESSION);
        long pace = roomBytes < 0 ? pace(session, Charge.SESSION, Charge.SESSION) : caps.slowestBytesPerSecond();
        long pacedBytes = Math.ceilDiv(pace * Window.CLIENT_PACE_MILLIS, 1000);
        return Math.min(Math.max(roomBytes, pacedBytes), Window.MOST_CLIENT_BYTES);
    }

    /** Resolves a place when a connection is down to half of the soft limit, and so is no longer cut. */
    void awaitRoom(long vat, int connection, long promise) {
        Connection row = connections.editOrAdd(vat, connection, Connection::new);
        waiters.add(row.wantingRoom, promise);
        review(vat, connection, row);
    }

    /** Resolves a connection's oldest wait for room, and returns its promise. That is {@link Names#NONE} if there is no wait, or no room. */
    public long giveRoomToOne(long vat, int connection, LongPredicate canUseIt) {
        Connection row = connections.edit(vat, connection);
        if (row == null || row.isCut || row.wantingRoom.isEmpty() || !hasRoom(connection, row)) {
            return Names.NONE;
        }
        long promise = waiters.oldest(row.wantingRoom);
        if (!canUseIt.test(promise)) {
            return Names.NONE;
        }
        giveRoom(Objects.requireNonNull(waiters.pop(row.wantingRoom)));
        return promise;
    }

    /** Gives a vat a notice for a continuation when a connection is cut. */
    public void awaitCut(long vat, int connection, long continuation) {
        Connection row = connections.editOrAdd(vat, connection, Connection::new);
        waiters.add(row.fearingCut, continuation);
        review(vat, connection, row);
    }

    /** A page of the continuations that wait for a connection's cut, from {@code fromId} up. */
    public long[] awaitingCut(long vat, int connection, long fromId) {
        Connection row = connections.peek(vat, connection);
        return row == null ? new long[0] : waiters.names(row.fearingCut, fromId, STEP_WAITERS);
    }

    /** A vat's sweep, if one is under way. */
    public @Nullable Sweep sweepOf(long vat) {
        return sweeps.size() == 0 ? null : sweeps.peek(vat, 0);
    }

    public void advanceSweep(long vat, Sweep sweep) {
        sweeps.put(vat, 0, sweep);
    }

    /** Takes a sweep on to the vat's next connection. After the last, the waits for those that are cut are told. */
    public void sweepPast(long vat, int connection) {
        long[] next = connections.minors(vat, connection + 1L, 1);
        if (next.length > 0) {
            advanceSweep(vat, new Sweep((int) next[0], 0));
            return;
        }
        sweeps.remove(vat, 0);
        reviewAll(vat);
    }

    public void cancelAwaitCut(long vat, int connection, long continuation) {
        Connection row = connections.edit(vat, connection);
        if (row != null && waiters.remove(row.fearingCut, continuation) != null) {
            review(vat, connection, row);
        }
    }

    public void ring(Alarms.Alarm alarm) {
        int connection = (int) alarm.detail();
        // An alarm can outlast its vat.
        Connection row = connections.edit(alarm.vat(), connection);
        if (row != null) {
            row.reviewMillis = 0;
            review(alarm.vat(), connection, row);
        }
    }

    /** The connections that have the most undelivered, among the first {@code examined}. */
    public List<Backlog> backlogs(int examined, int limit) {
        List<Backlog> backlogs = new ArrayList<>();
        for (Key key : connections.keys(new Key(0, 0), new Key(Long.MAX_VALUE, 0), examined)) {
            Connection row = Objects.requireNonNull(connections.peek(key.major(), key.minor()));
            int kernel = key.minor() == Charge.SESSION ? Backlog.ALL_KERNELS : (int) key.minor();
            backlogs.add(new Backlog(
                    mailboxes.nameOf(key.major()),
                    kernel,
                    row.undeliveredBytes,
                    row.undeliveredBytes > caps.softBytes(),
                    row.isCut));
        }
        return backlogs.stream()
                .sorted(Comparator.comparingLong(Backlog::undeliveredBytes).reversed())
                .limit(limit)
                .toList();
    }

    /** Follows a refused send. */
    void startSweep(long vat) {
        if (Arrays.stream(of(vat))
                .anyMatch(each -> !Objects.requireNonNull(connections.peek(vat, each))
                        .fearingCut
                        .isEmpty())) {
            advanceSweep(vat, Sweep.START);
            mailboxes.wake(vat);
        }
    }

    private static void clear(Connection row) {
        row.undeliveredBytes = 0;
        row.isCut = false;
        row.window = new Window();
    }

    /** Resolves a wait for room. Its promise is in the kernel that made it, which the vat may have left. */
    private void giveRoom(long promise) {
        if (Names.maker(promise) == store.kernel()) {
            places.settle(promise, Outcome.Data.NOTHING);
        } else {
            Answer room = new Answer(Outcome.Data.NOTHING, List.of(), Via.NONE);
            links.post(Names.maker(promise), Fence.NONE, true).fill(new Frame.Resolved(promise, promise, room));
        }
    }

    private boolean isLinkClear(int connection) {
        return connection == Charge.SESSION || links.backlogBytes(connection) <= caps.linkBytes() / 2;
    }

    private boolean hasRoom(int connection, Connection row) {
        return isLinkClear(connection) && row.undeliveredBytes <= caps.softBytes() / 2;
    }

    /** What is left of a connection's window. */
    private long roomBytes(long vat, int connection, int kernel) {
        Connection row = connections.peek(vat, connection);
        if (isAheadOfItsOwn(vat, connection, kernel)) {
            return -1;
        }
        return row == null ? caps.softBytes() : row.window.bytes(caps.softBytes()) - row.undeliveredBytes;
    }

    private boolean isNarrow(@Nullable Connection row) {
        return row != null && row.window.bytes(caps.softBytes()) < caps.softBytes();
    }

    /** Bytes a second, for a connection that is past its window. */
    private long pace(long vat, int connection, int kernel) {
        Connection row = connections.peek(vat, connection);
        return row == null || isAhead(vat, connection, kernel)
                ? caps.slowestBytesPerSecond()
                : Window.heldPace(row.undeliveredBytes, caps.softBytes(), caps.slowestBytesPerSecond());
    }

    /** Whether a connection that is past its window waits for something that will catch up by itself. */
    private boolean isAhead(long vat, int connection, int kernel) {
        return isAheadOfItsOwn(vat, connection, kernel) || isNarrow(connections.peek(vat, connection));
    }

    /** Whether a source has a long queue of its own in this kernel: for a link, or of answers to read. */
    private boolean isAheadOfItsOwn(long vat, int connection, int kernel) {
        return mailboxes.isBehindWithAnswers(vat)
                || (connection == Charge.SESSION ? links.isBehind(vat) : links.isBehind(vat, kernel));
    }

    /** As {@link #tell}, unless the vat's waits may be in two kernels. The target tells them, in their order, at the cut. */
    private void review(long vat, int connection, Connection row) {
        if (!isStopped.test(vat) && (row.wantingRoom.isEmpty() || !isAwaited.test(vat))) {
            tell(vat, connection, row);
        }
    }

    /** Tells whoever waits for a connection's present state, and removes its row if that has nothing left to say. */
    private void tell(long vat, int connection, Connection row) {
        if (row.isCut && sweepOf(vat) != null) {
            return;
        }
        boolean isLinkClear = isLinkClear(connection);
        boolean hasRoom = hasRoom(connection, row);
        for (int i = 0; i < STEP_WAITERS && row.isCut && !row.fearingCut.isEmpty(); i++) {
            mailboxes.notice(vat, Objects.requireNonNull(waiters.pop(row.fearingCut)));
        }
        boolean hasMoreToTell = row.isCut && !row.fearingCut.isEmpty();
        row.isCut &= !hasRoom || hasMoreToTell;
        boolean canGive = hasRoom && !row.isCut && !row.wantingRoom.isEmpty();
        boolean isOffered = canGive && mailboxes.offerRoom(vat, connection);
        for (int i = 0; i < STEP_WAITERS && canGive && !isOffered && !row.wantingRoom.isEmpty(); i++) {
            giveRoom(Objects.requireNonNull(waiters.pop(row.wantingRoom)));
        }
        boolean waits = row.isCut || !row.wantingRoom.isEmpty();
        // A credit comes when the count falls, but nothing comes when the link clears. Nor when an offer is turned
        // down.
        boolean needsAlarm = waits && (hasRoom || hasMoreToTell || !isLinkClear);
        boolean keepsWindow = row.undeliveredBytes <= 0 && row.window.isWorthKeeping(store.timeMillis());
        if ((needsAlarm || keepsWindow) && row.reviewMillis == 0) {
            row.reviewMillis =
                    store.timeMillis() + (needsAlarm && isLinkClear && !isOffered ? 1 : Window.HELD_POLL_MILLIS);
            alarms.set(
                    row.reviewMillis,
                    new Alarms.Alarm(Alarms.Kind.CONNECTION, vat, store.fresh(Names.Kind.RECORD), connection));
        }
        if (!waits && row.reviewMillis == 0 && row.undeliveredBytes <= 0 && row.fearingCut.isEmpty()) {
            connections.remove(vat, connection);
        }
    }
}
