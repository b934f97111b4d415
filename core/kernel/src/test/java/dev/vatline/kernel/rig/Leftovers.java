package dev.vatline.kernel.rig;

import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.Recount;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What may be in the kernels when they are quiet, and what may remain when programs have let go. */
public final class Leftovers {
    /** These have at most one row for each kernel or link, or for each skip of a link. */
    private static final Set<Space> LASTING = EnumSet.of(
            Space.HEADER,
            Space.LINKS,
            Space.ARRIVALS,
            Space.ENTRY_COUNTS,
            Space.VATS,
            Space.LAST_BREAK,
            Space.OLD_SKIPS);

    private static final int SKIPS_OF_A_LINK = 8;

    private Leftovers() {}

    static boolean isAnyonePaced(Rig rig) {
        List<Key> paces = new ArrayList<>();
        rig.machines.forEach(machine -> Space.PACES.forEach(machine.rows, (key, _) -> paces.add(key)));
        return !paces.isEmpty();
    }

    public static void recount(Rig rig) {
        rig.machines.forEach(Machine::checkAnomalies);
        Map<Integer, Rows> rows = new HashMap<>();
        rig.machines.forEach(machine -> rows.put(machine.id, machine.rows));
        List<String> problems = Recount.check(rows);
        if (!problems.isEmpty()) {
            throw new AssertionError("the recount differs: " + String.join("\n", problems));
        }
    }

    /** Vats are still there, but of all their objects only those that the hosts name, and no promise. */
    static void demandOnlyRoots(Rig rig, int roots) {
        recount(rig);
        demand(rig, "promise entries", rig.total(Census::promiseEntries), 0);
        demand(rig, "settled promises", rig.total(Census::settledPromises), 0);
        demand(rig, "continuations", rig.total(Census::continuations), 0);
        demand(rig, "unacknowledged frames", rig.total(Census::unacknowledgedFrames), 0);
        demand(rig, "objects", rig.total(Census::objects), roots);
    }

    public static void demandNone(Rig rig) {
        recount(rig);
        Census empty = new Rig(0, 1, Set.of(), rig.settings, rig.version, _ -> _ -> null)
                .machines
                .getFirst()
                .kernel()
                .census();
        for (Machine machine : rig.machines) {
            List<String> left = rowsOf(machine);
            if (!left.isEmpty() || !machine.kernel().census().equals(empty)) {
                throw new AssertionError("rows are left at the end\n" + left + "\n"
                        + machine.kernel().census());
            }
        }
    }

    private static List<String> rowsOf(Machine machine) {
        List<String> rows = new ArrayList<>();
        for (Space space : EnumSet.complementOf(EnumSet.copyOf(LASTING))) {
            Map<Long, Integer> skipsByPeer = new HashMap<>();
            space.forEach(machine.rows, (key, _) -> {
                boolean isSkip = space == Space.SKIPS || (space == Space.GAPS && key.minor() == 1);
                long peer = space == Space.GAPS ? Position.sender(key.major()) : key.major();
                if (!isSkip || skipsByPeer.merge(peer, 1, Integer::sum) > SKIPS_OF_A_LINK) {
                    rows.add(space + " " + Names.show(key.major())
                            + (key.minor() == 0 ? "" : " " + Names.show(key.minor())));
                }
            });
        }
        return rows;
    }

    private static void demand(Rig rig, String what, long found, long expected) {
        if (found != expected) {
            throw new AssertionError(found + " " + what + " are left at rest, not " + expected
                    + rig.machines.stream()
                            .map(machine -> "\nkernel " + machine.id + ": " + rowsOf(machine))
                            .toList());
        }
    }
}
