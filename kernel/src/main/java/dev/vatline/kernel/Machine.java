package dev.vatline.kernel;

import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.examine.Breakage;
import dev.vatline.kernel.examine.Examination;
import dev.vatline.kernel.examine.Page;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.order.CLists;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.order.Repair;
import dev.vatline.kernel.store.Agenda;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.Restored;
import dev.vatline.kernel.store.Slice;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.ParkedTurn;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Unobserved;
import dev.vatline.kernel.vat.Hosting;
import dev.vatline.wire.session.Principal;
import java.util.ArrayList;
import java.util.List;

/** The kernel: takes the agenda's tasks in turn, and decides when what they did is worth a commit. */
final class Machine implements Kernel {
    private static final long NEVER = Long.MAX_VALUE;

    private static final int STEP_ALARMS = 64;
    private static final int EXAMINED_CONNECTIONS = 10_000;

    private final Settings settings;
    private final Store store;
    private final Agenda agenda;
    private final Alarms alarms;
    private final Hosting hosting;
    private final Protocol protocol;

    private Pressure pressure = Pressure.NONE;

    /** The time spent on packets, tasks and seals since {@link #workSinceNanos}. */
    private long workNanos;

    private long workSinceNanos;
    private boolean hasStarted;
    private long steadyMillis;
    private long aheadSinceMillis;
    private long aheadFromMillis;

    /** When the changes that nothing waits for are committed all the same. */
    private long lazySealMillis = NEVER;

    Machine(int id, Rows rows, Programs programs, Settings settings) {
        this.settings = settings;
        store = new Store(id, rows, settings.rowsInMemory(), settings.blobBytes());
        agenda = new Agenda(store);
        alarms = new Alarms(store);
        hosting = new Hosting(store, settings, agenda, alarms, programs);
        protocol = hosting.protocol;
    }

    @Override
    public void setTime(long wallMillis, long steadyMillis) {
        noteLazyChanges();
        this.steadyMillis = steadyMillis;
        // When the wall clock is behind the kernel's time, that runs at half speed: timers still fire, and the two
        // meet.
        if (!hasStarted || wallMillis >= store.timeMillis()) {
            aheadSinceMillis = steadyMillis;
            aheadFromMillis = Math.max(wallMillis, store.timeMillis());
        }
        store.advanceTime(aheadFromMillis + (steadyMillis - aheadSinceMillis) / 2);
        protocol.links.setTime(steadyMillis);
        hosting.moving.setTime(steadyMillis);
        hosting.meters.setTime(steadyMillis);
        if (!hasStarted) {
            hasStarted = true;
            protocol.links.resume();
            // Programs on the class path are upgraded by restarting their nodes.
            hosting.parking.parkedTurns.retryAll("");
            if (Restored.take(store)) {
                hosting.clients.disownAll();
                protocol.router.endStep();
            }
        }
    }

    @Override
    public void receive(int peer, byte[] packet) {
        long startNanos = pressure.nanos();
        store.noteBytes(packet.length);
        // No vat has serial number zero.
        agenda.workFor(Names.of(Math.floorMod(peer, Names.MAX_KERNELS), 0, Names.Kind.RECORD));
        protocol.router.receive(peer, packet);
        workNanos += pressure.nanos() - startNanos;
    }

    @Override
    public void routeChanged(int peer) {
        protocol.links.routeChanged(peer);
    }

    @Override
    public void clientConnected(long connection, Principal principal) {
        hosting.clients.connected(connection, principal);
    }

    @Override
    public void receiveFromClient(long connection, byte[] packet) {
        long startNanos = pressure.nanos();
        store.noteBytes(packet.length);
        agenda.workFor(hosting.clients.flowOf(connection));
        hosting.clients.receive(connection, packet);
        workNanos += pressure.nanos() - startNanos;
    }

    @Override
    public void clientDisconnected(long connection) {

        hosting.clients.disconnected(connection);
    }

    @Override
    public boolean work(int budget) {
        long startNanos = pressure.nanos();
        for (int rung = 0; rung < STEP_ALARMS && alarms.dueMillis() <= store.timeMillis(); rung++) {
            Alarms.Alarm alarm = alarms.takeFirst();
            agenda.workFor(alarm.vat());
            hosting.scheduler.ring(alarm, new Slice(store, pressure));
            protocol.router.endStep();
        }
        for (int steps = 0; steps < budget && !store.isBatchFull(); ) {
            Agenda.Task task = agenda.take(pressure.admitsHeavyWork());
            if (task == null) {
                break;
            }
            Slice slice = new Slice(store, pressure);
            steps += run(task, budget - steps, slice);
            pressure.didHeavyWork(agenda.finish(slice));
            if (pressure.isLate()) {
                break;
            }
        }
        workNanos += pressure.nanos() - startNanos;
        return agenda.hasTask(pressure.admitsHeavyWork()) || alarms.dueMillis() <= store.timeMillis();
    }

    @Override
    public long millisUntilDue() {
        if (agenda.size() > 0 || shouldSeal()) {
            return 0;
        }
        long sealMillis = sealMillis();
        long untilSeal = sealMillis == NEVER ? NEVER : sealMillis - steadyMillis;
        long alarmMillis = Math.min(alarms.dueMillis(), hosting.clients.dueMillis());
        long untilAlarm = alarmMillis == NEVER ? NEVER : alarmMillis - store.timeMillis();
        return Math.max(0, Math.min(untilSeal, untilAlarm));
    }

    @Override
    public boolean shouldSeal() {
        noteLazyChanges();
        return sealMillis() <= steadyMillis || hosting.clients.dueMillis() <= store.timeMillis() || store.isBatchFull();
    }

    @Override
    public boolean isLinkBehind() {
        return protocol.links.isAnyBehind();
    }

    @Override
    public boolean isBatchFull() {
        return store.isBatchFull();
    }

    @Override
    public List<Output> seal() {
        long startNanos = pressure.nanos();
        List<Output> outputs = new ArrayList<>();
        hosting.moving.seal(pressure);
        protocol.links.seal(outputs);
        hosting.clients.seal(outputs, pressure);
        protocol.clists.seal();
        hosting.seal();
        store.flush();
        lazySealMillis = NEVER;
        workNanos += pressure.nanos() - startNanos;
        return outputs;
    }

    @Override
    public void observe(Observer observer) {
        hosting.observe(observer);
    }

    @Override
    public void heed(Pressure source) {
        pressure = source;
        workSinceNanos = source.nanos();
    }

    @Override
    public BusyShare takeBusyShare() {
        long nowNanos = pressure.nanos();
        double nanos = (double) Math.max(1, nowNanos - workSinceNanos);
        BusyShare share = new BusyShare(workNanos / nanos, hosting.meters.takeNanos() / nanos);
        workNanos = 0;
        workSinceNanos = nowNanos;
        return share;
    }

    @Override
    public Census census() {
        CLists.Sizes entries = protocol.clists.sizes();
        long sessions = store.size(Space.SESSIONS);
        return new Census(
                store.size(Space.VATS) - sessions - 1,
                sessions,
                store.size(Space.EXPORTS),
                store.size(Space.PLACES),
                entries.unresolved(),
                entries.settled(),
                entries.objects(),
                store.size(Space.TICKETS),
                store.size(Space.SEAMS),
                store.size(Space.CONTINUATIONS),
                store.size(Space.INBOXES)
                        + store.size(Space.HELD)
                        + store.size(Space.PARKED)
                        + store.size(Space.OPEN_CALLS)
                        + store.size(Space.STALLED_CALLS)
                        + store.size(Space.PACED_CALLS),
                protocol.links.unacknowledgedFrames(),
                store.size(Space.FAILURES),
                store.size(Space.PARKED_TURNS),
                store.size(Space.STALLED_CALLS) + store.size(Space.STALLED_STEPS),
                protocol.router.anomalies());
    }

    @Override
    public List<Backlog> backlogs(int limit) {
        return protocol.connections.backlogs(EXAMINED_CONNECTIONS, limit);
    }

    @Override
    public List<VatLoad> busiestVats(int limit) {
        return hosting.meters.busiest(limit);
    }

    @Override
    public void askToMove(long vat, int kernel) {
        hosting.moving.ask(vat, kernel);
    }

    @Override
    public List<VatMove> moves() {
        return hosting.moving.list();
    }

    @Override
    public List<VatMove> takeDepartures() {
        return hosting.moving.takeDepartures();
    }

    @Override
    public List<Unobserved> failures() {
        return hosting.failures.list();
    }

    @Override
    public List<ParkedTurn> parkedTurns() {
        return hosting.parking.list();
    }

    @Override
    public boolean retry(long id) {
        return hosting.failures.retry(id) || hosting.parking.parkedTurns.retry(id);
    }

    @Override
    public boolean fail(long parkedTurn, String reason) {
        return hosting.parking.parkedTurns.fail(parkedTurn, reason);
    }

    @Override
    public boolean dismiss(long failure) {
        boolean wasThere = hosting.failures.dismiss(failure);
        protocol.router.endStep();
        return wasThere;
    }

    @Override
    public Page examine(Query query) {
        return Examination.page(store, hosting.facts, query);
    }

    @Override
    public boolean breakPromise(Breakage order) {
        boolean isBroken = hosting.breaking.apply(order);
        protocol.router.endStep();
        return isBroken;
    }

    @Override
    public void abandon(int peer, boolean isRepaired) {
        protocol.repairing.abandon(peer, isRepaired);
    }

    @Override
    public boolean repair(Repair.Batch batch) {
        return protocol.repairing.apply(batch);
    }

    /** Returns how many steps the task counts as. */
    private int run(Agenda.Task task, int budget, Slice slice) {
        int steps = 1;
        switch (task.kind()) {
            case VAT -> {
                hosting.lookahead.beforeSlice(task.subject());
                steps = hosting.scheduler.run(task.subject(), budget, slice);
                hosting.meters.charge(task.subject(), slice.elapsedNanos());
            }
            case PLACE -> protocol.forwarding.drain(task.subject(), slice);
            case POSITION, SEAM, POSTPONED, RELAY -> protocol.router.release(task);
            case ABANDONED_LINK -> protocol.lostFrames.discardSome((int) task.subject());
            case LINGERING -> protocol.retirement.review((int) task.subject());
        }
        protocol.router.endStep();
        return steps;
    }

    private long sealMillis() {
        return Math.min(Math.min(lazySealMillis, protocol.links.dueMillis()), hosting.moving.dueMillis());
    }

    private void noteLazyChanges() {
        if (hasStarted && lazySealMillis == NEVER && (store.hasChanges() || !store.savedSizes.isComplete())) {
            lazySealMillis = steadyMillis + settings.lazyMillis();
        }
    }
}
