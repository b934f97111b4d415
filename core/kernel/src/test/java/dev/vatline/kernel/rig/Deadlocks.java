package dev.vatline.kernel.rig;

import dev.vatline.kernel.examine.Longs;
import dev.vatline.kernel.examine.WaitGraph;
import dev.vatline.kernel.host.GraphScan;
import dev.vatline.kernel.store.Space;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The search for deadlocks, on the rows that all kernels have sealed. */
public final class Deadlocks {
    private Deadlocks() {}

    public static Map<Long, Integer> find(Rig rig) {
        WaitGraph graph = new WaitGraph(Longs.Pages.IN_HEAP);
        for (Machine machine : rig.machines) {
            GraphScan scan = new GraphScan(machine.id);
            for (Space space : Space.values()) {
                byte[] end = {(byte) (space.code() + 1)};
                scan.read(machine.rows.scan(new byte[] {space.code()}, end, Integer.MAX_VALUE, false))
                        .forEach(fact -> graph.add(machine.id, fact));
            }
        }
        SortedMap<Long, Integer> found = new TreeMap<>();
        graph.findDeadlocked((home, promise) -> found.put(promise, home));
        return found;
    }

    /** Returns how many promises it broke. */
    public static int breakAll(Rig rig) {
        Map<Long, Integer> found = find(rig);
        found.forEach((promise, id) -> rig.machines.get(id).use(kernel -> kernel.collect(new long[] {promise})));
        return found.size();
    }
}
