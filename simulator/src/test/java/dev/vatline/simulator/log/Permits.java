package dev.vatline.simulator.log;

import dev.vatline.log.raft.Permit;
import dev.vatline.log.raft.Reserve;
import dev.vatline.log.rejoin.DesiredMembers;

/** Stands in for the keepers' list of permits. Questions and answers may be late, and overtake each other. */
final class Permits {
    /** The time between check-ins. */
    private static final long LATEST_NANOS = 3_000_000_000L;

    private final Group group;
    private long register = 1;
    private Permit latest;
    private boolean isInUse;

    Permits(Group group) {
        this.group = group;
    }

    void ask(Permit wanted) {
        later(() -> {
            Reserve reserve = wanted.reserve();
            if (reserve.register() == register
                    && (latest == null || latest.reserve().since().isBehind(reserve.since()))) {
                latest = wanted;
            }
            tellAll();
        });
    }

    void tell(Machine machine) {
        isInUse |= group.keepsReserve;
        if (isInUse && machine.isUp()) {
            DesiredMembers wishes = machine.replica.wishes();
            long toldRegister = register;
            Permit told = latest;
            later(() -> {
                wishes.setRegister(toldRegister);
                if (told != null) {
                    wishes.setPermit(told);
                }
            });
        }
    }

    /** As after an override of the map that loses every permit. */
    void forget() {
        latest = null;
        beginAgain();
        tellAll();
    }

    /** Check-ins repeat the answer, so an overtaken one does not last. */
    private void tellAll() {
        group.machines.forEach(this::tell);
        group.timeline.after(LATEST_NANOS, () -> group.machines.forEach(this::tell));
    }

    private void beginAgain() {
        register++;
    }

    private void later(Runnable task) {
        group.timeline.after(group.random.nextLong(group.random.nextInt(4) == 0 ? LATEST_NANOS : 50_000_000), task);
    }
}
