package dev.vatline.kernel.vat;

import dev.vatline.base.CallId;
import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.kernel.order.Actor;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.store.Invariant;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.turn.Lag;
import dev.vatline.kernel.turn.Surroundings;
import dev.vatline.kernel.turn.TopicLog;
import dev.vatline.kernel.turn.TopicReader;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.kernel.vat.TopicRows.Head;
import dev.vatline.kernel.vat.TopicRows.Pointer;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.ReadPosition;
import dev.vatline.wire.Requester;
import dev.vatline.wire.TopicEntry;
import dev.vatline.wire.TurnNote;
import dev.vatline.wire.Value;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What vats emit, until every subscriber has passed it. A vat's entries are rows of its own, so they count toward its quota and move
 * with it. For each topic, the kernel has a log of pointers to them, in which each subscriber has a position.
 *
 * <p>Always true:
 *
 * <ul>
 *   <li>A vat's entries of a topic have consecutive numbers, and only the oldest is ever deleted.
 *   <li>Each entry of a vat that is here has exactly one valid pointer, and those are in the entries' order.
 *   <li>An entry is deleted only when its valid pointer is before every subscriber's position, and there is a subscriber.
 *   <li>No vat that is here has lost an entry by a newer list of subscribers than the log's edition.
 *   <li>A vat that has entries keeps its own row, even once it has ended.
 * </ul>
 */
public final class Topics implements TopicReader {
    /** A move's last step visits each. */
    static final int MOST_IN_A_VAT = 100;

    /** That are in use. Every report of the lags visits each. */
    static final int MOST_IN_A_KERNEL = 1000;

    /** One step reads no more, or only one entry if that is larger. */
    private static final int STEP_BYTES = 256 << 10;

    private static final byte[] HISTORY_TABLE = TurnNote.TABLE.getBytes(StandardCharsets.UTF_8);
    private static final byte[] HISTORY_ENTRIES = TopicRows.startOfEntries(TurnNote.TOPIC);

    private final Store store;
    private final Vats vats;
    private final Protocol protocol;
    private final Surroundings surroundings;
    private final TopicRows rows;

    public Topics(Store store, Vats vats, ObjectStore heap, Protocol protocol, Surroundings surroundings) {
        this.store = store;
        this.vats = vats;
        this.protocol = protocol;
        this.surroundings = surroundings;
        rows = new TopicRows(heap, store.kernel());
    }

    /** Why a turn may not begin the topics that it would, or null. */
    public Outcome.@Nullable Failure check(long vat, List<Act> acts) {
        Set<String> begun = null;
        for (int i = 0; i < acts.size(); i++) {
            if (acts.get(i) instanceof Act.Emit emit && begins(vat, emit.topic())) {
                begun = begun == null ? new HashSet<>() : begun;
                begun.add(emit.topic());
            }
        }
        return begun == null ? null : checkBegun(vat, begun);
    }

    private boolean begins(long vat, String topic) {
        Head head = rows.head(vat, topic);
        return head == null || (head.isEmpty() && !log(topic).isInUse());
    }

    private Outcome.@Nullable Failure checkBegun(long vat, Set<String> begun) {
        Set<String> own = rows.heads(vat).keySet();
        long newToVat = begun.stream().filter(topic -> !own.contains(topic)).count();
        if (newToVat > 0 && own.size() + newToVat > MOST_IN_A_VAT) {
            return Errors.overLimit("the number of a vat's topics", own.size() + newToVat, MOST_IN_A_VAT);
        }
        long newHere = begun.stream().filter(topic -> !log(topic).isInUse()).count();
        long ofKernel = newHere == 0 ? 0 : rows.logsInUse().size() + newHere;
        return ofKernel > MOST_IN_A_KERNEL
                ? Errors.overLimit("the number of topics", ofKernel, MOST_IN_A_KERNEL)
                : null;
    }

    public void emit(Actor actor, String topic, byte[] item) {
        emit(actor.vat(), actor.requester(), timeOf(actor.vat()), topic, item);
    }

    /** Returns the name in the entry's id. */
    long emit(long vat, @Nullable Requester requester, long timeMillis, String topic, byte[] item) {
        TopicLog log = log(topic);
        Head head = Objects.requireNonNullElse(rows.head(vat, topic), new Head(1, 1, log.end(), 0));
        var id = new CallId(protocol.callIds.randomBits(), store.fresh(Names.Kind.OBJECT));
        rows.put(vat, topic, new TopicEntry("", head.next(), id, timeMillis, requester, item));
        rows.put(vat, topic, new Head(head.first(), head.next() + 1, head.since(), head.edition()));
        append(topic, log, new Pointer(log.end(), 1, vat, head.next(), timeOf(vat)));
        return id.name();
    }

    private long timeOf(long vat) {
        return protocol.homes.timeOf(vat, store.timeMillis());
    }

    /** Leaves a note of a turn that is in a story, even if it failed. No quota refuses that. Returns its name, or {@link Names#NONE}. */
    public long record(Vat vat, Actor actor, boolean isStep, Value message, Turn turn) {
        if (!actor.isRecorded()) {
            return Names.NONE;
        }
        TurnNote note = TurnNote.of(vat.program, actor.digest, isStep, message, outcomeOf(turn));
        return emit(vat.id, actor.requester(), timeOf(vat.id), TurnNote.TOPIC, note.encode());
    }

    /** Whether a row has recorded turns, which take a right of their own to read. */
    public static boolean isOfHistory(long owner, byte[] key) {
        byte[] start = Names.isHost(owner) ? HISTORY_TABLE : HISTORY_ENTRIES;
        return (Names.kind(owner) == Names.Kind.RECORD || Names.isHost(owner))
                && Arrays.equals(key, 0, Math.min(key.length, start.length), start, 0, start.length);
    }

    /** A step that has a result gives it to a resolver, or leaves that to a later step. */
    private static Outcome outcomeOf(Turn turn) {
        if (turn.resolver() == Names.NONE || turn.outcome() instanceof Outcome.Failure) {
            return turn.outcome();
        }
        for (Act act : turn.acts()) {
            if (act instanceof Act.Resolve resolve && resolve.resolver() == turn.resolver()) {
                return resolve.outcome();
            }
        }
        return new Outcome.Reference(Names.beside(turn.resolver(), -1, Names.Kind.PROMISE));
    }

    /** Offers all that a vat has brought. Some subscribers may have had it, but none has had a later entry without it. */
    public void arrive(long vat) {
        rows.heads(vat).forEach((topic, head) -> {
            TopicLog log = log(topic).withEditionAtLeast(head.edition());
            rows.put(vat, topic, new Head(head.first(), head.next(), log.end(), head.edition()));
            if (!head.isEmpty()) {
                long timeMillis = rows.entry(vat, "", topic, head.first()).timeMillis();
                append(topic, log, new Pointer(log.end(), head.next() - head.first(), vat, head.first(), timeMillis));
            } else if (log.edition() > log(topic).edition()) {
                save(topic, log);
            }
        });
    }

    /** Deletes an ending vat's heads, and returns true. If it still has entries, it is woken once a topic's last has gone. */
    public boolean release(long vat) {
        Map<String, Head> heads = rows.heads(vat);
        boolean isDrained = heads.values().stream().allMatch(Head::isEmpty);
        if (isDrained) {
            heads.keySet().forEach(topic -> rows.removeHead(vat, topic));
        }
        return isDrained;
    }

    @Override
    public TopicLog log(String topic) {
        return Objects.requireNonNullElse(rows.log(topic), TopicLog.NEW);
    }

    @Override
    public Page read(String topic, long from, int most) {
        List<TopicEntry> entries = new ArrayList<>();
        List<String> programs = new ArrayList<>();
        long next = from;
        long bytes = 0;
        for (Pointer pointer : rows.pointers(topic, from, MOST_ENTRIES)) {
            if (validHead(topic, pointer) == null) {
                next = pointer.end();
            }
            for (; next < pointer.end(); next++) {
                if (entries.size() == most || bytes >= STEP_BYTES) {
                    return new Page(entries, programs, next);
                }
                TopicEntry entry = rows.entry(pointer.vat(), vats.nameOf(pointer.vat()), topic, pointer.numberAt(next));
                entries.add(entry);
                programs.add(vats.programOf(pointer.vat()));
                bytes += entry.length();
            }
        }
        return new Page(entries, programs, next);
    }

    /** Saves the subscribers' positions, and deletes some of what they have all passed. If more is left, the host is told again. */
    public void pass(Act.PassEntries act) {
        TopicLog log = log(act.topic()).withEditionAtLeast(act.edition());
        long least = act.positions().values().stream()
                .mapToLong(ReadPosition::next)
                .min()
                .orElse(log.start());
        if (least < log.start() || least > log.end()) {
            throw Invariant.broken("a subscriber's position " + least + " is outside " + log);
        }
        long start = least == log.start() ? least : trim(act.topic(), log.start(), least, log.edition());
        save(act.topic(), new TopicLog(start, log.end(), act.positions(), log.edition(), act.wakesHost()));
        if (start < least) {
            tellHost(act.topic());
        }
    }

    /** Of each subscriber of each topic that is in use here. */
    public List<Lag> lags() {
        List<Lag> lags = new ArrayList<>();
        rows.logsInUse().forEach((topic, log) -> {
            for (String subscriber :
                    log.positions().isEmpty() ? Set.of("") : log.positions().keySet()) {
                ReadPosition at = log.positionOf(subscriber);
                long ageMillis = at.next() == log.end()
                        ? 0
                        : store.timeMillis()
                                - rows.pointers(topic, at.next(), 1).getFirst().timeMillis();
                lags.add(new Lag(topic, subscriber, log.end() - at.next(), Math.max(0, ageMillis), at.trouble()));
            }
        });
        return lags;
    }

    private void save(String topic, TopicLog log) {
        if (log.isInUse() || store.version() < Versions.V7) {
            rows.put(topic, log);
        } else {
            rows.putIdle(topic, log);
        }
    }

    /** Returns how far it got. */
    private long trim(String topic, long from, long to, long edition) {
        long limit = Math.min(to, from + MOST_ENTRIES);
        long next = from;
        for (Pointer pointer : rows.pointers(topic, from, (int) (limit - from))) {
            if (next >= limit) {
                break;
            }
            Head head = validHead(topic, pointer);
            long end = Math.min(head == null ? to : limit, pointer.end());
            if (head != null) {
                removeEntries(topic, pointer.vat(), head, pointer.numberAt(next), pointer.numberAt(end), edition);
            }
            if (end == pointer.end()) {
                rows.remove(topic, pointer);
            }
            next = end;
        }
        return next;
    }

    private void removeEntries(String topic, long vat, Head head, long from, long to, long edition) {
        if (from != head.first()) {
            throw Invariant.broken("entry " + from + " of " + topic + " is not the oldest in " + head);
        }
        for (long number = from; number < to; number++) {
            rows.removeEntry(vat, topic, number);
        }
        rows.put(vat, topic, new Head(to, head.next(), head.since(), edition));
        if (to == head.next() && !vats.isOpen(vat)) {
            vats.wake(vat);
        }
    }

    /** Null if the pointer's vat has left since. The rows of a vat that is not here are only a copy. */
    private @Nullable Head validHead(String topic, Pointer pointer) {
        Head head = vats.has(pointer.vat()) ? rows.head(pointer.vat(), topic) : null;
        return head != null && head.since() <= pointer.position() ? head : null;
    }

    private void append(String topic, TopicLog log, Pointer pointer) {
        rows.put(topic, pointer);
        rows.put(topic, new TopicLog(log.start(), pointer.end(), log.positions(), log.edition(), false));
        if (log.wakesHost()) {
            tellHost(topic);
        }
    }

    private void tellHost(String topic) {
        Value request = surroundings.requestToOffer(topic);
        if (request != null) {
            vats.tellHost(request);
        }
    }
}
