package dev.vatline.kernel;

import dev.vatline.base.Rows;
import dev.vatline.base.Versions;
import dev.vatline.kernel.examine.Breakage;
import dev.vatline.kernel.examine.Examination;
import dev.vatline.kernel.examine.Page;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.flow.Costs;
import dev.vatline.kernel.host.Hosting;
import dev.vatline.kernel.host.Ringing;
import dev.vatline.kernel.host.Shortlist;
import dev.vatline.kernel.link.ClockedPackets;
import dev.vatline.kernel.order.CLists;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.order.Repair;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.LostNumbers;
import dev.vatline.kernel.store.Restored;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Slice;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.ParkedTurn;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Unobserved;
import dev.vatline.wire.session.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/** The kernel: takes the agenda's tasks in turn, and decides when what they did is worth a commit. */
final class KernelStateMachine implements Kernel {
    private static final long NEVER = Long.MAX_VALUE;

    /** One call of {@link #work} starts no further task once it has fetched this many rows. */
    private static final int WORK_FETCHES = 1_000;

    private static final int EXAMINED_CONNECTIONS = 10_000;

    private final Settings settings;
    private final Store store;
    private final RunQueue agenda;
    private final Alarms alarms;
    private final Hosting hosting;
    private final Protocol protocol;
    private final ClockedPackets clockedPackets;
    private final Ringing ringing;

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

    KernelStateMachine(int id, Rows rows, Programs programs, Settings settings) {
        this.settings = settings;
        store = new Store(id, rows, settings.rowsInMemory(), settings.blobBytes(), settings.chunkBytes());
        agenda = new RunQueue(store);
        alarms = new Alarms(store);
        hosting = new Hosting(store, settings, agenda, alarms, programs);
        protocol = hosting.protocol;
        clockedPackets = new ClockedPackets(protocol.endClock, protocol.links);
        ringing = new Ringing(store, agenda, alarms, hosting.scheduler);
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
            hosting.heldTurns.resume();
            hosting.timeWaits.resume();
            // The system vat's code is the node's own, and a new leader may have mended it.
            hosting.parking.parkedTurns.retryAll("");
            if (Restored.take(store, protocol.callIds.randomBits())) {
                // The term that its rows name was another cluster's.
                protocol.links.doubt();
                hosting.clients.disownAll();
                protocol.router.endStep();
            }
        }
    }

    @Override
    public void leapTo(long wallMillis, long steadyMillis, long leapMillis) {
        long beforeMillis = store.timeMillis();
        setTime(wallMillis, steadyMillis);
        if (!store.isNew()) {
            alarms.leaps.addFrom(Math.max(beforeMillis, store.timeMillis() - leapMillis));
        }
    }

    @Override
    public void receive(int peer, byte[] packet) {
        take(peer, packet, true);
    }

    @Override
    public void receiveEarly(int peer, byte[] packet) {
        take(peer, packet, false);
    }

    private void take(int peer, byte[] packet, boolean isFinal) {
        long startNanos = pressure.nanos();
        store.noteBytes(packet.length);
        agenda.workFor(RunQueue.flowOf(peer));
        protocol.router.receive(peer, clockedPackets.takeClock(packet), isFinal);
        workNanos += pressure.nanos() - startNanos;
    }

    @Override
    public void routeChanged(int peer) {
        protocol.links.routeChanged(peer);
    }

    @Override
    public boolean inquire(int peer) {
        return protocol.links.inquire(peer);
    }

    @Override
    public void lead(int term, IntPredicate isOverriddenSince, IntPredicate isRestartedSince) {
        if (isOverriddenSince.test(protocol.links.lastTerm())) {
            LostNumbers.skipOverridden(store);
            protocol.links.skipLost(true);
        } else if (!store.isNew() && isRestartedSince.test(protocol.links.lastTerm())) {
            LostNumbers.skipUnwitnessed(store);
            protocol.links.skipLost(false);
        }
        protocol.links.lead(term);
    }

    @Override
    public void clientConnected(long connection, Principal principal, long waitedMillis) {
        hosting.clients.connected(connection, principal, waitedMillis);
    }

    @Override
    public boolean receiveFromClient(long connection, byte[] packet) {
        long startNanos = pressure.nanos();
        store.noteBytes(packet.length);
        agenda.workFor(hosting.clients.flowOf(connection));
        boolean isTaken = hosting.clients.receive(connection, packet);
        workNanos += pressure.nanos() - startNanos;
        return isTaken;
    }

    @Override
    public void clientDisconnected(long connection) {

        hosting.clients.disconnected(connection);
    }

    @Override
    public boolean work(int budget) {
        long startNanos = pressure.nanos();
        hosting.timeWaits.wakeAnswered();
        hosting.diskWaits.wakeFetched();
        hosting.scheduler.turns().pausedVats.wakeResumed();
        ringing.startStep(pressure);
        long lastFetch = store.fetches() + WORK_FETCHES;
        for (int steps = 0; steps < budget && !store.isBatchFull() && store.fetches() < lastFetch; ) {
            int taken = writeHeldPart() + runTask(budget - steps);
            steps += taken;
            if (taken == 0 || pressure.isLate()) {
                break;
            }
        }
        workNanos += pressure.nanos() - startNanos;
        boolean admitsHeavyWork = pressure.admitsHeavyWork();
        return agenda.hasTask(admitsHeavyWork) || (admitsHeavyWork && hosting.heldTurns.isWriting()) || ringing.isDue();
    }

    @Override
    public long millisUntilDue() {
        if (agenda.size() > 0 || hosting.heldTurns.isWriting() || shouldSeal()) {
            return 0;
        }
        long sealMillis = sealMillis();
        long untilSeal = sealMillis == NEVER ? NEVER : sealMillis - steadyMillis;
        long alarmMillis = Math.min(Math.min(alarms.dueMillis(), alarms.crowdDueMillis()), hosting.clients.dueMillis());
        long untilAlarm = alarmMillis == NEVER ? NEVER : alarmMillis - store.timeMillis();
        long untilReview = hosting.scheduler.turns().pausedVats.millisUntilDue();
        return Math.max(0, Math.min(untilSeal, Math.min(untilAlarm, untilReview)));
    }

    @Override
    public boolean shouldSeal() {
        noteLazyChanges();
        return sealMillis() <= steadyMillis || hosting.clients.dueMillis() <= store.timeMillis() || store.isBatchFull();
    }

    @Override
    public long nearestWaiterMillis() {
        return hosting.clients.dueMillis() <= store.timeMillis() ? 0 : protocol.links.nearestDueMillis();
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
        protocol.links.seal(pressure.packetGapMillis(), outputs);
        clockedPackets.addClock(outputs);
        protocol.chainHops.mark(outputs);
        hosting.clients.seal(outputs, pressure);
        protocol.clists.seal();
        agenda.seal();
        alarms.leaps.seal();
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
        protocol.heapClaims.pressure = source;
        hosting.timeWaits.witness = source.timeWitness();
        hosting.diskWaits.heed(source);
        workSinceNanos = source.nanos();
    }

    @Override
    public BusyShare takeBusyShare() {
        long nowNanos = pressure.nanos();
        double nanos = (double) Math.max(1, nowNanos - workSinceNanos);
        BusyShare share = hosting.meters.takeShare(workNanos, nanos);
        workNanos = 0;
        workSinceNanos = nowNanos;
        return share;
    }

    @Override
    public Census census() {
        CLists.Sizes entries = protocol.clists.sizes();
        return new Census(
                countVats(),
                store.size(Space.SESSIONS),
                store.size(Space.EXPORTS),
                store.size(Space.PLACES),
                entries.unresolved(),
                entries.settled(),
                entries.objects(),
                store.size(Space.TICKETS) + store.size(Space.WATCHERS),
                store.size(Space.SEAMS),
                store.size(Space.CONTINUATIONS),
                store.size(Space.INBOXES)
                        + store.size(Space.HELD)
                        + protocol.router.parkedFrames()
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
    public Map<Space, Long> lookups() {
        return store.lookups();
    }

    @Override
    public List<Integer> peersAwaitedInVain() {
        return protocol.links.peersAwaitedInVain();
    }

    @Override
    public List<Integer> stalledPeers(long leastMillis) {
        return protocol.links.stalledPeers(leastMillis);
    }

    @Override
    public List<Backlog> backlogs(int limit) {
        return protocol.connections.backlogs(EXAMINED_CONNECTIONS, limit);
    }

    @Override
    public List<VatLoad> busiestVats(int limit) {
        return hosting.meters.busiest(limit, VatLoad.BY_TIME);
    }

    @Override
    public Workload workload(int limit) {
        return new Workload(
                store.kernel(),
                Stream.of(VatLoad.BY_TIME, VatLoad.BY_CALLS)
                        .flatMap(order -> hosting.meters.busiest(limit, order).stream())
                        .distinct()
                        .toList(),
                hosting.meters.longestInboxes(limit),
                hosting.unanswered(limit),
                hosting.moving.isActive(),
                Optional.of(hosting.topics.lags()).filter(lags -> !lags.isEmpty()),
                protocol.links.longestWait(),
                Optional.of(hosting.meters.microsPerSecond()));
    }

    @Override
    public void askToMove(long vat, int kernel) {
        hosting.window.ask(vat, kernel, steadyMillis);
    }

    @Override
    public boolean hasRoomToMove() {
        if (hosting.window.room() <= 0) {
            hosting.window.review(steadyMillis);
        }
        return hosting.window.room() > 0;
    }

    @Override
    public void askToEmpty(List<Integer> targets) {
        hosting.emptying.askMore(targets, countVats() > 0, steadyMillis);
    }

    @Override
    public boolean isEmptied() {
        return countVats() == 0 && store.size(Space.LEAVING_VATS) + store.size(Space.ARRIVING_VATS) == 0;
    }

    @Override
    public void alias(int kernel, int heir, boolean hasStranded) {
        protocol.aliases.add(kernel, heir, hasStranded);
        protocol.retirement.notePassed(kernel);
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
    public int decideOnce(long decision, IntSupplier work) {
        return hosting.decisions.once(decision, work);
    }

    @Override
    public void audit(String who, String action, String subject, String detail) {
        hosting.audit(List.of(who, action, subject, detail), false);
    }

    @Override
    public void auditCopy(List<Object> entry) {
        hosting.audit(entry, true);
    }

    @Override
    public boolean isBehindWithAuditCopies() {
        return hosting.isBehindWithAuditCopies();
    }

    @Override
    public Page examine(Query query) {
        return query.sieve() == Query.Sieve.STOPS
                ? new Page(store.timeMillis(), hosting.moving.stoppedSince(query.subject()), 0, List.of())
                : Examination.page(store, hosting.facts, new Shortlist(store, hosting.meters).narrow(query));
    }

    @Override
    public boolean hasJustBroken(Breakage order) {
        return hosting.breaking.isLast(order);
    }

    @Override
    public boolean breakPromise(Breakage order) {
        boolean isBroken = hosting.breaking.apply(order);
        protocol.router.endStep();
        return isBroken;
    }

    @Override
    public int collect(long[] objects) {
        int finished = hosting.cycles.empty(objects);
        protocol.router.endStep();
        return finished;
    }

    @Override
    public void abandon(int peer, boolean isRepaired) {
        protocol.repairing.abandon(peer, isRepaired);
    }

    @Override
    public boolean repair(Repair.Batch batch) {
        hosting.moving.hold(batch.holdsMoves());
        return protocol.repairing.apply(batch);
    }

    @Override
    public void raiseVersion(int version) {
        boolean mayHaveOldLanes = store.version() < Versions.V7 && version >= Versions.V7 && !store.isNew();
        store.raiseVersion(version);
        if (mayHaveOldLanes) {
            hosting.finishRaise();
        }
    }

    @Override
    public boolean isRaising() {
        return protocol.kinSweep.isRaising();
    }

    @Override
    public int version() {
        return store.version();
    }

    @Override
    public void rewrite(byte[] key) {
        store.rewrite(key);
    }

    /** Held turns fill memory, so they go ahead of all other heavy work. Returns how many steps that counts as. */
    private int writeHeldPart() {
        if (!hosting.heldTurns.isWriting() || !pressure.admitsHeavyWork()) {
            return 0;
        }
        long costNanos = Costs.nanos(0, hosting.heldTurns.writePart());
        pressure.didHeavyWork(costNanos, costNanos);
        return 1;
    }

    /** Runs the agenda's next task, if there is one. Returns how many steps that counts as. */
    private int runTask(int budget) {
        RunQueue.Task task = agenda.take(pressure.admitsHeavyWork() && !hosting.heldTurns.isWriting());
        if (task == null) {
            return 0;
        }
        Slice slice = new Slice(store, pressure);
        int steps = run(task, budget, slice);
        long elapsedNanos = slice.elapsedNanos();
        hosting.meters.charge(steps, elapsedNanos);
        long costNanos = agenda.finish(slice, elapsedNanos);
        pressure.didHeavyWork(costNanos, Math.min(costNanos, slice.bulkNanos(elapsedNanos)));
        ringing.noteTask();
        return steps;
    }

    /** Returns how many steps the task counts as. */
    private int run(RunQueue.Task task, int budget, Slice slice) {
        int steps = 1;
        switch (task.kind()) {
            case VAT -> steps = hosting.scheduler.run(task.subject(), budget, slice);
            case PLACE -> protocol.forwarding.drain(task.subject(), slice);
            case POSITION, SEAM, POSTPONED, RELAY, REQUEST -> {
                protocol.router.release(task);
                steps = Costs.SLICE_STEPS;
            }
            case ABANDONED_LINK -> {
                protocol.lostFrames.discardSome((int) task.subject());
                steps = Costs.SLICE_STEPS;
            }
            case LOST_POSITIONS, LOST_RELAYS -> {
                protocol.repairing.sweep(task);
                // A page is a whole step's work.
                steps = budget;
            }
            case CROWD -> ringing.ringCrowd(slice, pressure);
            case LINGERING -> protocol.retirement.review((int) task.subject());
        }
        protocol.router.endStep();
        return steps;
    }

    private long sealMillis() {
        return Math.min(Math.min(lazySealMillis, protocol.links.dueMillis()), hosting.moving.dueMillis());
    }

    /** Sessions and hosts have rows among the vats too. */
    private long countVats() {
        return Math.max(0, store.size(Space.VATS) - store.size(Space.SESSIONS) - 1 - protocol.aliases.countHere());
    }

    private void noteLazyChanges() {
        if (hasStarted && lazySealMillis == NEVER && (store.hasChanges() || store.savedSizes.wantsFlush())) {
            lazySealMillis = steadyMillis + settings.lazyMillis();
        }
    }
}
