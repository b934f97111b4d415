package dev.vatline.kernel.host;

import dev.vatline.base.Names;
import dev.vatline.kernel.Pressure;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Slice;
import dev.vatline.kernel.store.Store;

/** Rings the alarms that are due. A backlog or a crowd of them wakes vats no faster than those run. */
public final class Ringing {
    private static final int STEP_ALARMS = 64;

    /** Alarms that are this late are a backlog, as after an outage. */
    private static final long OVERDUE_MILLIS = 250;

    /** A backlog keeps about this many vats waiting for their turns. */
    private static final int WAITING_TASKS = 256;

    /** A backlog that is this late is more than a failover leaves. It joins the crowd, which later timers pass. */
    private static final long OUTAGE_MILLIS = 5_000;

    private final Store store;
    private final RunQueue agenda;
    private final Alarms alarms;
    private final Scheduler scheduler;
    private boolean areAlarmsBehind;

    /** How many alarms may ring beyond those of a step, since as many have been set while others were overdue. */
    private long owedAlarms;

    /** The timers before this join the crowd. */
    private long outageEndMillis;

    private long tasksSinceStep;
    private boolean hasCrowdTask;

    public Ringing(Store store, RunQueue agenda, Alarms alarms, Scheduler scheduler) {
        this.store = store;
        this.agenda = agenda;
        this.alarms = alarms;
        this.scheduler = scheduler;
    }

    /** Whether another step would have something to ring. */
    public boolean isDue() {
        return isAlarmDue() || isCrowdReady();
    }

    /** Follows each task of the agenda. */
    public void noteTask() {
        tasksSinceStep++;
    }

    /**
     * All vats' alarms are in one queue. So while that is behind, they ring at least as fast as they are set, or one vat's would keep the others' waiting
     * without end. The turns that set more wait meanwhile, since they too stop at a full batch.
     */
    public void startStep(Pressure pressure) {
        owedAlarms = areAlarmsBehind ? owedAlarms + alarms.takeSetCount() : 0;
        boolean isBacklog = agenda.size() >= WAITING_TASKS && alarms.dueMillis() <= store.timeMillis() - OVERDUE_MILLIS;
        int most = isBacklog ? Math.clamp(tasksSinceStep / 2, 1, STEP_ALARMS) : STEP_ALARMS;
        if (isBacklog
                && alarms.dueMillis() >= outageEndMillis
                && alarms.dueMillis() <= store.timeMillis() - OUTAGE_MILLIS) {
            outageEndMillis = store.timeMillis();
        }
        for (int taken = 0, rung = 0; taken < STEP_ALARMS && rung < most && isAlarmDue(); taken++) {
            rung += ringFirst(pressure) ? 1 : 0;
        }
        for (; owedAlarms > 0 && !store.isBatchFull() && isAlarmDue(); owedAlarms--) {
            var _ = ringFirst(pressure);
        }
        areAlarmsBehind = isAlarmDue();
        // Those that other alarms have set carry on work that is meant to go in small steps.
        var _ = alarms.takeSetCount();
        tasksSinceStep = 0;
        scheduleCrowd();
    }

    /** Does the crowd's task. */
    public void ringCrowd(Slice slice, Pressure pressure) {
        for (int rung = 0; !slice.isOver(rung) && alarms.isCrowdDue(); rung++) {
            ring(alarms.takeFromCrowd(), pressure);
        }
        hasCrowdTask = false;
        scheduleCrowd();
    }

    /** Returns false if the first alarm has joined the crowd instead. */
    private boolean ringFirst(Pressure pressure) {
        boolean isOfOutage = alarms.dueMillis() < outageEndMillis;
        Alarms.Alarm alarm = alarms.takeFirst();
        if (isOfOutage && scheduler.continuations().timers.joinCrowd(alarm)) {
            return false;
        }
        ring(alarm, pressure);
        return true;
    }

    private boolean isCrowdReady() {
        return !hasCrowdTask && alarms.isCrowdDue();
    }

    /** The crowd rings as one flow. The vats that it has woken go before its next slice, so few of them wait at once. */
    private void scheduleCrowd() {
        if (isCrowdReady()) {
            hasCrowdTask = true;
            agenda.workFor(RunQueue.flowOf(store.kernel()));
            agenda.add(RunQueue.Kind.CROWD, Names.NONE);
        }
    }

    private void ring(Alarms.Alarm alarm, Pressure pressure) {
        agenda.workFor(alarm.vat());
        scheduler.ring(alarm, new Slice(store, pressure));
        scheduler.protocol().router.endStep();
    }

    private boolean isAlarmDue() {
        return alarms.dueMillis() <= store.timeMillis();
    }
}
