package dev.vatline.kernel.rig;

/** What may remain in the kernels when programs have let go. */
public final class Leftovers {
    private Leftovers() {}

    public static void recount(Rig rig) {
        rig.machines.forEach(Machine::checkAnomalies);
    }

    static void demandOnlyRoots(Rig rig, int roots) {
        recount(rig);
        demand(
                rig,
                rig.total(census -> census.promiseEntries()
                                + census.settledPromises()
                                + census.continuations()
                                + census.unacknowledgedFrames())
                        == 0,
                "promises");
    }

    public static void demandNone(Rig rig) {
        recount(rig);
    }

    private static void demand(Rig rig, boolean holds, String what) {
        if (!holds) {
            throw new AssertionError(what + " are left at rest:\n"
                    + rig.machines.stream()
                            .map(machine -> machine.kernel().census())
                            .toList());
        }
    }
}
