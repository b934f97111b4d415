package dev.vatline.kernel.vat;

import dev.vatline.kernel.Observer;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.examine.Examination;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.order.FailureList;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.store.Agenda;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;

/** The parts that run vats and sessions, wired together over the ordering protocol. */
public final class Hosting {
    public final Protocol protocol;
    public final Failures failures;
    public final Parking parking;
    public final Scheduler scheduler;
    public final Lookahead lookahead;
    public final Clients clients;
    public final Examination.Reader facts;
    public final Breaking breaking;
    public final Moving moving;
    public final VatMeters meters;
    private final Heap heap;
    private final Turns turns;
    private final Requests requests;

    public Hosting(Store store, Settings settings, Agenda agenda, Alarms alarms, Programs programs) {
        Vats vats = new Vats(store, settings, agenda);
        MoveTables moves = new MoveTables(store);
        protocol = new Protocol(store, settings, agenda, alarms, vats, this::receiveMove, new LateFailureList());
        meters = new VatMeters(vats);
        heap = new Heap(store, settings, moves, protocol.clists, protocol.exports);
        Continuations continuations = new Continuations(store, vats, alarms, protocol);
        failures = new Failures(store, vats, moves, continuations, protocol);
        ParkedTurns parkedTurns = new ParkedTurns(store, vats);
        Effects effects = new Effects(store, vats, heap, continuations, parkedTurns, this::startMove, protocol);
        Pacing pacing = new Pacing(store, vats, alarms, protocol);
        turns = new Turns(
                store,
                settings.caps(),
                programs,
                heap,
                continuations,
                effects,
                failures,
                pacing,
                moves,
                protocol,
                meters);
        parking = new Parking(store, vats, continuations, pacing, turns, parkedTurns, protocol);
        Events events = new Events(store, protocol.clists, protocol.unseen);
        OpenCalls openCalls = new OpenCalls(store, vats, events, failures, protocol);
        SessionRows rows = new SessionRows(heap);
        IdempotencyKeys keys = new IdempotencyKeys(store, settings, heap, continuations, protocol);
        Sessions sessions = new Sessions(store, settings, vats, alarms, events, openCalls, rows, keys);
        requests = new Requests(
                store.kernel(), settings.caps(), vats, effects, sessions, events, openCalls, rows, keys, protocol);
        clients = new Clients(
                sessions,
                events,
                requests,
                new Reports(store, settings.caps(), protocol.connections, sessions, events));

        facts = new VatFacts(store, settings, protocol.links, sessions, failures, parking, meters);
        turns.residents = new Residents(vats, heap, sessions, protocol.homes);
        breaking = new Breaking(vats, pacing, parking, openCalls, protocol);
        lookahead = new Lookahead(vats, heap, continuations, protocol.clists);
        scheduler = new Scheduler(vats, heap, continuations, pacing, turns, parking, sessions, moves, protocol);

        VatRows vatRows = new VatRows(store, settings, heap, continuations, parking, protocol);
        RowShipping shipping = new RowShipping(store, vats, vatRows, continuations, pacing, protocol);
        moving = new Moving(
                store.kernel(),
                vats,
                turns,
                moves,
                new Leaving(store, agenda, vats, moves, vatRows, shipping, protocol),
                new Arriving(store, vats, moves, vatRows, continuations, parkedTurns, protocol),
                protocol.router,
                vatRows.pageBytes);
    }

    public void observe(Observer observer) {
        turns.observer = observer;
        requests.observer = observer;
    }

    /** Comes before each flush. */
    public void seal() {
        heap.countMore();
    }

    /** The protocol is made before the list, which needs it. */
    private final class LateFailureList implements FailureList {
        @Override
        public void add(Outcome.Failure failure) {
            failures.record(failure);
        }

        @Override
        public boolean addUndoneCall(long promise) {
            return failures.recordUndone(promise);
        }

        @Override
        public void dropUndoneCall(long promise) {
            failures.dropUndone(promise);
        }
    }

    private void receiveMove(MoveFrame frame) {
        if (frame instanceof MoveFrame.Undone undone) {
            failures.settleUndone(undone);
        } else {
            moving.receive(frame);
        }
    }

    private void startMove(Act.MoveVat move) {
        moving.start(move);
    }
}
