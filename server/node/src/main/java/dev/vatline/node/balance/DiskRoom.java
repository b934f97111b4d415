package dev.vatline.node.balance;

import dev.vatline.node.load.DiskReport;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How much of each node's disk will be free once the moves that have been decided are over. */
public final class DiskRoom {
    private final Measurements measurements;

    /** The largest copy of each group. */
    private final Map<Integer, Long> sizes = new HashMap<>();

    /** What each node is still to gain, less what it is to delete. */
    private final Map<Integer, Long> coming = new HashMap<>();

    DiskRoom(List<ReplicaSet> seats, Measurements measurements) {
        this.measurements = measurements;
        measurements.disks.forEach(
                (node, disk) -> disk.replicas().forEach(stored -> coming.merge(node, -stored.bytes(), Long::sum)));
        for (ReplicaSet seat : seats) {
            seat.holders().forEach(node -> sizes.merge(seat.kernel(), storedOn(node, seat), Math::max));
            add(seat, 1);
        }
    }

    public boolean isNearlyFull(int node) {
        return !hasRoom(node, disk(node).marginBytes());
    }

    /** Whether a node is so close to that that it should be given nothing that another can take. */
    public boolean isTight(int node) {
        return !staysRoomy(node, 0);
    }

    /** Whether a node can take a replica that has to move. It needs room for a snapshot beside it. */
    public boolean fits(ReplicaSet seat, int to) {
        return hasRoom(to, 2 * sizeOf(seat));
    }

    /** Whether a node can take a replica and not be tight. The gap to being nearly full keeps a replica from going back and forth. */
    public boolean fitsWell(ReplicaSet seat, int to) {
        return fits(seat, to) && staysRoomy(to, sizeOf(seat));
    }

    /** Whether a move that could be left out may be made. Tight nodes still trade with each other, since they may share a volume. */
    boolean allows(Shift shift) {
        if (!shift.copies()) {
            return isNearlyFull(shift.from()) || !isNearlyFull(shift.to());
        }
        // A group makes one move at a time, and that waits for every replica. So the one that is running out of room
        // goes first.
        if (!isNearlyFull(shift.from()) && shift.seat().replicas().stream().anyMatch(this::isNearlyFull)) {
            return false;
        }
        return fitsWell(shift.seat(), shift.to()) || (isTight(shift.from()) && fits(shift.seat(), shift.to()));
    }

    public long sizeOf(ReplicaSet seat) {
        return sizes.getOrDefault(seat.kernel(), 0L);
    }

    void add(ReplicaSet seat, int sign) {
        for (int node : seat.replicas()) {
            coming.merge(node, sign * (seat.leaving().isEmpty() ? storedOn(node, seat) : sizeOf(seat)), Long::sum);
        }
    }

    private boolean staysRoomy(int node, long bytes) {
        return hasRoom(node, bytes + 2 * disk(node).marginBytes());
    }

    private boolean hasRoom(int node, long bytes) {
        return disk(node).freeBytes() >= bytes + coming.getOrDefault(node, 0L);
    }

    private long storedOn(int node, ReplicaSet seat) {
        return disk(node).replicas().stream()
                .filter(stored -> stored.group() == seat.kernel())
                .mapToLong(DiskReport.Stored::bytes)
                .sum();
    }

    private DiskReport disk(int node) {
        return measurements.disks.getOrDefault(node, DiskReport.NONE);
    }
}
