package dev.vatline.kernel.host;

import dev.vatline.base.Names;
import dev.vatline.kernel.Observer;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.examine.Examination;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.move.Arriving;
import dev.vatline.kernel.move.Emptying;
import dev.vatline.kernel.move.Leaving;
import dev.vatline.kernel.move.MoveWindow;
import dev.vatline.kernel.move.Moving;
import dev.vatline.kernel.move.RowShipping;
import dev.vatline.kernel.move.VatRows;
import dev.vatline.kernel.order.Export;
import dev.vatline.kernel.order.FailureList;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.session.Claims;
import dev.vatline.kernel.session.Clients;
import dev.vatline.kernel.session.Events;
import dev.vatline.kernel.session.IdempotencyKeys;
import dev.vatline.kernel.session.LaneQuestions;
import dev.vatline.kernel.session.OpenCalls;
import dev.vatline.kernel.session.Reports;
import dev.vatline.kernel.session.Requests;
import dev.vatline.kernel.session.SessionRows;
import dev.vatline.kernel.session.Sessions;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Surroundings;
import dev.vatline.kernel.turn.Unanswered;
import dev.vatline.kernel.vat.Continuations;
import dev.vatline.kernel.vat.DiskWaits;
import dev.vatline.kernel.vat.Effects;
import dev.vatline.kernel.vat.Failures;
import dev.vatline.kernel.vat.HeldTurns;
import dev.vatline.kernel.vat.MoveTables;
import dev.vatline.kernel.vat.ObjectStore;
import dev.vatline.kernel.vat.ObjectThrottle;
import dev.vatline.kernel.vat.ParkedTurns;
import dev.vatline.kernel.vat.Parking;
import dev.vatline.kernel.vat.TimeWaits;
import dev.vatline.kernel.vat.Topics;
import dev.vatline.kernel.vat.Turns;
import dev.vatline.kernel.vat.Vat;
import dev.vatline.kernel.vat.VatMeters;
import dev.vatline.kernel.vat.Vats;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The parts that run vats and sessions, wired together over the ordering protocol. */
public final class Hosting {
    private static final int MOST_WAITING_COPIES = 200;

    public final Protocol protocol;
    public final Failures failures;
    public final Parking parking;
    public final HeldTurns heldTurns;
    public final TimeWaits timeWaits;
    public final DiskWaits diskWaits;
    public final Scheduler scheduler;

    public final Clients clients;
    public final Examination.Reader facts;
    public final Breaking breaking;
    public final Decisions decisions;
    public final CycleBreaking cycles;
    public final Moving moving;
    public final MoveWindow window;
    public final Emptying emptying;
    public final VatMeters meters;
    public final Topics topics;
    private final Supplier<Stream<Unanswered>> unanswered;
    private final int self;
    private final Vats vats;
    private final ObjectStore heap;
    private final Turns turns;
    private final Surroundings surroundings;

    /** The audit copies that the host has been given since none waited, and where the last one ends in its inbox. */
    private int givenCopies;

    private long copiesEnd;
    private final Requests requests;

    public Hosting(Store store, Settings settings, RunQueue agenda, Alarms alarms, Programs programs) {
        self = store.kernel();
        surroundings = programs.surroundings();
        vats = new Vats(store, settings, agenda);
        MoveTables moves = new MoveTables(store);
        protocol = new Protocol(
                store, settings, agenda, alarms, vats, this::receiveMove, this::failures, surroundings::isRestored);
        protocol.sending.needsCaller = surroundings::needsCaller;
        protocol.sending.changeIn = surroundings::changeIn;
        protocol.connections.isStopped = moves::isStopped;
        protocol.connections.isAwaited = moves::isAwaited;
        protocol.kinSweep.isMoving = vat -> moves.leaving.has(vat) || moves.arriving.has(vat);
        meters = new VatMeters(store, vats, agenda);
        heap = new ObjectStore(store, settings, moves, protocol.clists, protocol.exports);
        Continuations continuations = new Continuations(store, vats, alarms, protocol);
        failures = new Failures(store, vats, moves, continuations, protocol);
        ParkedTurns parkedTurns = new ParkedTurns(store, vats);
        topics = new Topics(store, vats, heap, protocol, surroundings);
        Effects effects = new Effects(
                store, vats, heap, continuations, parkedTurns, topics, this::startMove, this::openSession, protocol);
        ObjectThrottle pacing = new ObjectThrottle(store, vats, alarms, protocol);
        heldTurns = new HeldTurns(store, vats, continuations, settings.caps().turnBytes());
        diskWaits = new DiskWaits(store, vats, alarms);
        turns = new Turns(
                store,
                settings.caps(),
                programs,
                heap,
                continuations,
                effects,
                heldTurns,
                diskWaits,
                failures,
                pacing,
                moves,
                protocol,
                meters);
        timeWaits = turns.timeWaits;
        parking = new Parking(store, vats, continuations, pacing, turns, heldTurns, parkedTurns, protocol);
        Events events = new Events(
                store,
                protocol.clists,
                protocol.unseen,
                new LaneQuestions(store, vats),
                settings.caps().hardBytes());
        OpenCalls openCalls = new OpenCalls(store, vats, events, new Claims(heap), failures, protocol, turns.idPrefix);
        SessionRows rows = new SessionRows(heap, protocol);
        IdempotencyKeys keys = new IdempotencyKeys(store, alarms.leaps, settings, heap, continuations, protocol);
        Sessions sessions = new Sessions(store, settings, vats, alarms, events, openCalls, rows, keys);
        LongPredicate isHere = object -> {
            Export export = protocol.exports.find(object);
            return export != null && protocol.exports.isHere(object) && vats.isOpen(export.vat());
        };
        unanswered = () -> Stream.concat(
                sessions.unanswered().stream(), surroundings.unanswered(store.timeMillis(), isHere).stream());
        requests = new Requests(
                settings.caps(),
                vats,
                effects,
                sessions,
                events,
                openCalls,
                rows,
                keys,
                turns.heapWaits,
                protocol,
                surroundings);
        clients = new Clients(
                store,
                sessions,
                events,
                requests,
                new Reports(store, settings.caps(), protocol.connections, sessions, events),
                surroundings.hasDirectory());

        facts = new VatFacts(store, settings, protocol.links, sessions, failures, parking, meters);
        turns.residents = new Residents(vats, heap, sessions, protocol.homes);
        breaking = new Breaking(store, vats, pacing, parking, openCalls, continuations.cutWaits, protocol);
        decisions = new Decisions(store);
        cycles = new CycleBreaking(store, vats, moves, heap, protocol.exports, protocol.places);
        Ending ending = new Ending(vats, heap, continuations, pacing, parking, sessions, topics, protocol);
        scheduler = new Scheduler(
                vats,
                heap,
                continuations,
                pacing,
                turns,
                heldTurns,
                parking,
                sessions,
                moves,
                ending,
                new Errands(vats, heap, continuations, pacing, protocol),
                meters,
                protocol);

        VatRows vatRows = new VatRows(store, settings, heap, continuations, parking, failures, protocol);
        RowShipping shipping = new RowShipping(store, vats, vatRows, continuations, pacing, protocol);
        moving = new Moving(
                store.kernel(),
                vats,
                turns,
                moves,
                new Leaving(
                        store, agenda, vats, heldTurns, moves, vatRows, shipping, protocol, surroundings::isRetiring),
                new Arriving(store, vats, moves, vatRows, continuations, parkedTurns, topics, protocol),
                protocol.router,
                vatRows.pageBytes);
        window = new MoveWindow(vats, store.savedSizes, moves, moving);
        emptying = new Emptying(vats, window);
    }

    public void observe(Observer observer) {
        turns.observer = observer;
        requests.observer = observer;
        protocol.connections.observer = observer;
        protocol.traced.observer = observer;
    }

    public void audit(List<Object> entry, boolean isCopy) {
        Value request = turns.requestToAudit(new Vat(Names.systemVat(self), "", "", false), entry, isCopy);
        if (request != null) {
            vats.tellHost(request);
            if (isCopy) {
                givenCopies = waitingCopies() + 1;
                copiesEnd = vats.edit(Names.systemVat(self)).inbox.tail();
            }
        }
    }

    /** Follows the rows' change to version 7. */
    public void finishRaise() {
        Value request = surroundings.requestToFinishRaise();
        if (request != null) {
            protocol.kinSweep.beginRaise();
            vats.tellHost(request);
        }
    }

    public boolean isBehindWithAuditCopies() {
        return waitingCopies() >= MOST_WAITING_COPIES;
    }

    /** It counts too many, until the last has been taken. An emptied inbox uses its indexes again, so its length is the bound. */
    private int waitingCopies() {
        var inbox = vats.edit(Names.systemVat(self)).inbox;
        return inbox.head() < copiesEnd ? (int) Math.min(givenCopies, inbox.length()) : 0;
    }

    private void openSession(Act.OpenSession open) {
        clients.open(open);
    }

    /** The protocol is made before the list, which needs it. */
    private FailureList failures() {
        return failures;
    }

    private void receiveMove(MoveFrame frame) {
        switch (frame) {
            case MoveFrame.Undone undone -> failures.settleUndone(undone);
            default -> moving.receive(frame);
        }
    }

    private void startMove(Act.MoveVat move) {
        moving.start(move);
    }

    /** Of the sessions and services that have calls to answer, those that are stuck and then the oldest. */
    public List<Unanswered> unanswered(int limit) {
        return unanswered
                .get()
                .sorted(Comparator.comparing(Unanswered::isStuck)
                        .thenComparingLong(Unanswered::ageMillis)
                        .reversed())
                .limit(limit)
                .toList();
    }
}
