package dev.vatline.kernel.host;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.examine.GraphFact;
import dev.vatline.kernel.examine.WaitGraph;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.link.Envelope;
import dev.vatline.kernel.link.FrameScan;
import dev.vatline.kernel.order.GraphRows;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.order.WaitRows;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.UnreadBlob;
import dev.vatline.kernel.vat.Continuation;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Reduces one kernel's rows, as they were at a cut, to what a search for cycles needs. No program's data is left in that. */
public final class GraphScan {
    /** Rows past these are not the kernel's. */
    private static final int SPACES = Space.CODES;

    private final FrameScan frames;

    public GraphScan(int kernel) {
        frames = new FrameScan(kernel);
    }

    /** Takes the next rows, in order. */
    public List<GraphFact> read(List<Rows.Row> rows) {
        return rows.stream()
                .filter(row -> Byte.toUnsignedInt(row.key()[0]) < SPACES)
                .flatMap(row -> Stream.concat(read(row).stream(), waits(row).stream()))
                .toList();
    }

    /** Whether nothing was left unread, once all rows have come. */
    public boolean isComplete() {
        return frames.isComplete();
    }

    /**
     * There is no default, so that a new kind of row has to be judged. It can be passed over only if each object that it
     * could send a message to has a count or a weight for that.
     */
    private List<GraphFact> read(Rows.Row row) {
        Key key = keyOf(row);
        Decoder in = open(row);
        return switch (Space.of(row.key())) {
            case OUTBOXES -> targets(frames.bundle(key, row.value()));
            case BLOBS -> targets(frames.blob(key, row.value()));
            case BLOB_PARTS -> targets(frames.blobPart(key, row.value()));
            case PARKED -> {
                long relayed = frames.relayedObject(open(row));
                yield relayed == Names.NONE ? targets(frames.parked(in)) : List.of(new GraphFact.Alive(relayed));
            }
            case INBOXES ->
                Mail.read(in) instanceof Mail.Delivery(Call call)
                        ? List.of(new GraphFact.Alive(call.target()))
                        : List.of();
            case ENTRIES -> GraphRows.entry(key.major(), in);
            case EXPORTS -> GraphRows.export(key.major(), in);
            case STATES -> mentions(key.minor(), in);
            case OBJECT_ROWS -> mentions(key.major(), in);
            case LEAVING_VATS, ARRIVING_VATS -> List.of(new GraphFact.MovingVat(key.major()));
            case HEADER,
                    AGENDA,
                    ALARMS,
                    CROWDED_ALARMS,
                    LINKS,
                    HEAVY_RUNS,
                    ARRIVALS,
                    OBSTACLES,
                    SEAMS,
                    TICKETS,
                    TABS,
                    LINGERING_SPANS,
                    LINGERING,
                    PLACES,
                    HELD,
                    WATCHERS,
                    VATS,
                    NOTICES,
                    CONTINUATIONS,
                    WAITERS,
                    FAILURES,
                    SESSION_NAMES,
                    EVENTS,
                    OPEN_CALLS,
                    SESSIONS,
                    ENTRY_COUNTS,
                    CONNECTIONS,
                    CONNECTION_WAITERS,
                    PACES,
                    PACED_CALLS,
                    PACED_CONTINUATIONS,
                    PARTINGS,
                    BLOB_COUNTS,
                    PARKED_TURNS,
                    STALLS,
                    STALLED_CALLS,
                    STALLED_STEPS,
                    STALLED_PROMISES,
                    GAPS,
                    SKIPS,
                    OLD_SKIPS,
                    OWNED_FAILURES,
                    BLOB_DRAFTS,
                    TIME_WAITS,
                    CUT_SWEEPS,
                    SAVED_SIZES,
                    SIZE_NOTES,
                    FENCE_NOTES,
                    ABANDONED,
                    STRANDED,
                    UNREPORTED,
                    LAST_REPAIR,
                    KEPT_ANSWERS,
                    LABELS,
                    KIN,
                    OLD_KIN,
                    KIN_SWEEP,
                    ARRIVED_KIN,
                    LANE_QUESTIONS,
                    LAST_LANE_QUESTIONS,
                    UNDONE_CALLS,
                    WHEREABOUTS,
                    DEPARTED_OBJECTS,
                    LEAVING_CHAINS,
                    KEPT_ENTRIES,
                    TIMER_LINES,
                    REDIRECTS,
                    LAST_BREAK,
                    DECISIONS,
                    ALIASES,
                    LINED_TIMERS,
                    PASSED_PROMISES,
                    REQUESTED_NAMES,
                    FOLLOWING_REQUESTS,
                    VATS_AHEAD -> List.of();
        };
    }

    /** A kind of row that is passed over here only hides a deadlock. */
    private static List<GraphFact> waits(Rows.Row row) {
        List<GraphFact> facts = new ArrayList<>(0);
        if (Space.of(row.key()) == Space.CONTINUATIONS) {
            step(keyOf(row).major(), WaitGraph.nodeOf(keyOf(row).minor()), Continuation.read(open(row)), facts);
        } else {
            new WaitRows(facts::add).read(Space.of(row.key()), keyOf(row), open(row));
        }
        return facts;
    }

    /** A host can cancel its steps. */
    private static void step(long vat, Key node, Continuation step, List<GraphFact> facts) {
        if (step.missing == 0 || step.deadlineMillis != Act.Await.NEVER || Names.isSystemVat(vat)) {
            return;
        }
        facts.add(new GraphFact.Step(node, vat, step.missing));
        if (step.impliesEntry) {
            facts.add(new GraphFact.Waits(node, new Key(vat, step.promises[0]), 1));
        }
        for (long name : step.message.references()) {
            if (Names.kind(name) == Names.Kind.RESOLVER) {
                facts.add(new GraphFact.Waits(new Key(vat, name), node, 1));
            }
        }
    }

    private static Key keyOf(Rows.Row row) {
        return Key.of(Arrays.copyOf(row.key(), 1 + 2 * Long.BYTES));
    }

    private static Decoder open(Rows.Row row) {
        return UnreadBlob.open(row.value(), _ -> new byte[0]);
    }

    private static List<GraphFact> targets(List<Envelope> envelopes) {
        return envelopes.stream()
                .mapToLong(envelope -> envelope.frame().target())
                .filter(name -> name != Names.NONE && !Names.isPromise(name))
                .distinct()
                .<GraphFact>mapToObj(GraphFact.Alive::new)
                .toList();
    }

    private static List<GraphFact> mentions(long owner, Decoder in) {
        long[] names = Arrays.stream(Value.read(in).references())
                .filter(name -> Names.isPromise(name) || (Names.kind(name) == Names.Kind.OBJECT && !Names.isHost(name)))
                .toArray();
        return names.length == 0 ? List.of() : List.of(new GraphFact.Mentioned(owner, names));
    }
}
