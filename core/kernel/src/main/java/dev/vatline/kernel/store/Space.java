package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The storage schema: every kind of row, by the first byte of its key. Two big-endian numbers follow that byte, unless
 * it says otherwise here.
 */
public enum Space {
    /** No more key. The format's version, the next serial number, the time, the last blob's number, and each table's size. See also {@link Restored}, {@link SavedSizes} and {@link Leaps}. */
    HEADER(0),

    /** (flow, index): a task that was left at a seal. */
    AGENDA(2),
    /** (deadline, id): what to do then. */
    ALARMS(3),
    /** (peer, 0): how far the link to it has got. */
    LINKS(4),
    /** (peer, first sequence number): frames that it has not acknowledged. */
    OUTBOXES(5),
    /** (peer, 0): how far the link from it has got. */
    ARRIVALS(6),
    /** (position, 0): a frame at the gate, or a lot of postponed ones. */
    PARKED(7),
    /** (position, 0), (seam, 1) or (postponed position, 2): the latest frame that was parked for it. (0, 5): how many follow the first of a lot. */
    OBSTACLES(8),
    /** (ticket, 0): a seam. */
    SEAMS(9),
    /** (holder, name): a c-list entry, unless the step that awaits it implies it. */
    ENTRIES(10),
    /** (ticket, 0): who waits for its answer. */
    TICKETS(11),
    /** (peer, 0): where its lingering entries start and end. */
    LINGERING_SPANS(12),
    /** (peer, index): an entry that waits for frames to pass there. */
    LINGERING(13),
    /** (promise, 0): a place. */
    PLACES(14),
    /** (promise, index): a frame that waits in a place. */
    HELD(15),
    /** (roster, ticket): a place's watchers after its first. */
    WATCHERS(16),
    /** (object or resolver, 0): its vat and its count. A place can imply its resolver's. */
    EXPORTS(17),
    /** (vat, 0): a vat or a session. */
    VATS(18),
    /** (vat, index): mail. */
    INBOXES(19),
    /** (vat, index): continuations to run, and promises to tell of. */
    NOTICES(20),
    /** (vat, object): its fields. */
    STATES(21),
    /** An object, a session, or a vat with topics; then the row's own key: a value. */
    OBJECT_ROWS(22),
    /** (vat, id): a saved message. */
    CONTINUATIONS(23),
    /** (roster, continuation): an entry's waiters after its first. */
    WAITERS(24),
    /** (0, id): a failure that nobody observed. */
    FAILURES(25),
    /** A principal and a session's name: the session's vat. */
    SESSION_NAMES(26),
    /** (session, number): an event that the client has not acknowledged. */
    EVENTS(27),
    /** (session, call): a call that the client has not answered. */
    OPEN_CALLS(28),
    /** (session, 0): its incarnation, leases and windows. */
    SESSIONS(29),
    /** (0, 0): how many c-list entries there are of each kind. */
    ENTRY_COUNTS(30),
    /** (vat, connection): its undelivered bytes, and who waits for it. */
    CONNECTIONS(31),
    /** (roster, name): a connection's waiters after its first. */
    CONNECTION_WAITERS(32),
    /** (vat, object): its debt, while it is paced. */
    PACES(33),
    /** (object, index): a call that waits for a paced object. */
    PACED_CALLS(34),
    /** (object, index): a continuation that waits for a paced object. */
    PACED_CONTINUATIONS(35),
    /** (hash of a session's name and incarnation, 0): why its client was cut. */
    PARTINGS(36),
    /** (number, 0): a large array, which rows of tables mention by its number. See {@link Blobs}. */
    BLOBS(37),
    /** (number, 0): how many times they mention it. */
    BLOB_COUNTS(38),
    /** (0, id): a turn that a fault in its program has stopped. */
    PARKED_TURNS(39),
    /** (vat, object): where the queues of what must follow a parked turn start and end. */
    STALLS(40),
    /** (object, index): a call in a stall. */
    STALLED_CALLS(41),
    /** (object, or step that is parked alone; index): a continuation in a stall. */
    STALLED_STEPS(42),
    /** (vat, promise): how many continuations in stalls awaited it. Beside a broken one: the object that waits for them. */
    STALLED_PROMISES(43),
    /** (last position, 0 to 2): the first of a stretch of positions that have not arrived though a later one has, or that were skipped. */
    GAPS(44),
    /** (vat, 0): how much it has saved. See {@link SavedSizes} and {@link StepCounts}. */
    SAVED_SIZES(47),
    /** (kernel, 0): an abandoned kernel, and whether frames still wait for its lost ones. */
    ABANDONED(48),
    /** (home, position): a frame that followed a lost one. */
    STRANDED(49),
    /** (peer, 0): its first stranded frame that it may not have been told of. */
    UNREPORTED(50),
    /** (0, 0): the id of the last batch of repairs. */
    LAST_REPAIR(51),
    /** (promise, whether it outlasts the place): the failure of a call that was undone, until its result's holder has looked or let go. */
    UNDONE_CALLS(52),
    /** (vat, 0): where a vat that has moved is, or was sent from here. */
    WHEREABOUTS(53),
    /** (object, 0): the vat of an object that was made here and has left. */
    DEPARTED_OBJECTS(54),
    /** (vat, 0): a move from this kernel. */
    LEAVING_VATS(55),
    /** (vat, id): a continuation of a leaving vat that keeps a chain with promises in it. */
    LEAVING_CHAINS(56),
    /** (vat, 0): a move to this kernel. */
    ARRIVING_VATS(57),
    /** (vat, name): an entry that stays until its vat's move has settled. */
    KEPT_ENTRIES(58),
    /** (object, 0): where an object was found, after the way there had been abandoned. */
    REDIRECTS(60),
    /** (0, 0): the last order to break a promise that was carried out. */
    LAST_BREAK(61),
    /** (kernel, 0): the kernel that this number stands for. */
    ALIASES(62),
    /** (number, index): a part of a blob that is stored in parts. */
    BLOB_PARTS(67),
    /** (number, 0): a blob that is being written or waits to be mentioned. See {@link BlobDraft}. */
    BLOB_DRAFTS(68),
    /** (vat, 0): a vat that came with a version of its program to which this kernel had yet to switch. */
    VATS_AHEAD(69),
    /** (tab, 0): what a call that is here owes for answers that came after it was sent. */
    TABS(70),
    /** (0, 0): what operators' latest decisions on parked turns and failures came to. */
    DECISIONS(71),

    /** (vat, 0): a vat that waits for the time to be confirmed. */
    TIME_WAITS(72),
    /** (index, 0): the saved sizes of the vats that one batch changed. See {@link SizeRows}. */
    SIZE_NOTES(73),

    /** (vat, 0): the connection and the id of the next wait to look at, since one of its connections was cut. */
    CUT_SWEEPS(74),
    /** (peer, index): a stretch of its unacknowledged frames that is a heavy flow's. */
    HEAVY_RUNS(75),
    /** (vat or object, 0): the start, the length and the alarm of its line of timers. */
    TIMER_LINES(76),
    /** A vat or an object, a deadline, when it was set and an id: a timer in that line. */
    LINED_TIMERS(77),
    /** (hash of a name, 0): the requests about it that wait at the gate. */
    REQUESTED_NAMES(78),
    /** (position, 0): the requests that this one follows. */
    FOLLOWING_REQUESTS(79),
    /** (id, 0): some entries of promises that vats were given in the last seconds. */
    PASSED_PROMISES(80),
    /** (vat, result): an outcome that was on its way to an abandoned kernel, until the next repair. */
    KEPT_ANSWERS(81),
    /** (peer, last sequence number): one of the latest stretches that this kernel has skipped on the link to it. */
    SKIPS(82),
    /** (vat, hash of a failure): the id of the listed failure that keeps no call, and moves with that vat. */
    OWNED_FAILURES(83),
    /** (vat, first half of a label): the entry that has it. From version 6 on. */
    LABELS(84),
    /** (sender and receiver, last sequence number): the first of an earlier stretch that was skipped on that link. From version 6 on. */
    OLD_SKIPS(85),
    /** (deadline, id): the alarm of a line of timers, for a time that is crowded. From version 6 on. */
    CROWDED_ALARMS(86),
    /** (vat, first half of a label): its entry of that kin that was called last. From version 6 on. */
    KIN(87),
    /** (number, this kernel): the fences that one batch's sends left, which their entries' rows lack. From version 6 on. */
    FENCE_NOTES(88),
    /** (object, 0): the kin of one that was made before version 6. From version 7 on. */
    OLD_KIN(89),
    /** (0, 0) until the raise to version 7 is over, and (1, 0): the next entry to look at for such objects. */
    KIN_SWEEP(90),
    /** (vat, object): an entry that came with a moving vat, and has yet to join its kin. From version 7 on. */
    ARRIVED_KIN(91),
    /** (session, promise): a request for a lane, until its answer is told. From version 7 on. */
    LANE_QUESTIONS(92),
    /** (session, hash of a lane): the last of those for that lane. From version 7 on. */
    LAST_LANE_QUESTIONS(93);

    /** One more than the highest code. The code of a space that has gone is never used again. */
    public static final int CODES = values()[values().length - 1].code + 1;

    private static final @Nullable Space[] BY_CODE = new Space[CODES];

    static {
        for (Space space : values()) {
            BY_CODE[space.code] = space;
        }
    }

    private final byte code;

    Space(int code) {
        this.code = (byte) code;
    }

    public static Space of(byte[] key) {
        return Objects.requireNonNull(BY_CODE[key[0]]);
    }

    public byte code() {
        return code;
    }

    /** Reads a whole space at once, for a check of a small cluster. A key that is shorter or longer is made to fit. */
    public void forEach(Rows rows, BiConsumer<Key, Decoder> action) {
        for (Rows.Row row : rowsIn(rows)) {
            Decoder in = Blobs.open(rows, row.value(), _ -> {});
            action.accept(Key.of(Arrays.copyOf(row.key(), 1 + 2 * Long.BYTES)), in);
        }
    }

    /** The whole space, as it is stored. */
    public List<Rows.Row> rowsIn(Rows rows) {
        byte[] end = new byte[1 + Long.BYTES];
        Arrays.fill(end, (byte) 0xFF);
        end[0] = code;
        return rows.scan(new byte[] {code}, end, Integer.MAX_VALUE, false);
    }
}
