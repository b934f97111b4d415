package dev.vatline.simulator.log;

import dev.vatline.log.LogTuning;
import dev.vatline.simulator.machine.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica that was deleted after a move has forgotten as much as a lost disk. The ledger does the asserting. */
final class FormerHolderTest {
    private Group group;

    /** No disk is old, lost or damaged. */
    @Test
    void withOneReplicaANewcomerDoesNotElectACopyThatWasLeftBehind() {
        group = Group.started(1, 1, LogTuning.TINY);
        // The first node is away when its move ends, so it keeps a copy whose voters are itself and the second.
        move(List.of(1), 1, 0);
        group.machine(0).kill();
        move(List.of(2), 2, 1);
        delete(1);
        group.commit(20);

        // A move back to the first node is given to the second instead. The node with the real copy is cut off for a
        // while.
        group.isolate(2);
        group.machine(0).start();
        group.machine(1).start();
        want(List.of(1), List.of(2, 0));
        writeAndHeal();
    }

    /** Waiting for the leaving members is not enough, since answers can arrive before the map that names them. */
    @Test
    void twoReplicasWithAnOldMapDoNotTakeANewcomerForTheVoterThatItOnceWas() {
        group = Group.started(1, 3, LogTuning.TINY);
        long oldVersion = group.mapVersion;
        SimulatedDisk.Image old = group.machine(0).disk.copy();
        group.machine(3).start();
        want(List.of(0, 3, 2), List.of(1));
        group.machine(2).kill();
        group.await("the move", () -> group.machine(0).status().voters().equals(List.of(0, 3)));
        delete(1);
        group.commit(20);

        group.isolate(3);
        group.machine(0).kill();
        group.machine(0).disk.restore(old);
        group.founders.forEach(id -> group.machine(id).start());
        want(List.of(0, 1, 2), List.of(3));
        for (int id : List.of(0, 2)) {
            group.machine(id).replica.wishes().setLeaving(List.of());
            group.machine(id).replica.wishes().setMapVersion(oldVersion);
        }
        group.run(200);
        want(List.of(0, 1, 2), List.of(3));
        writeAndHeal();
    }

    private void move(List<Integer> members, int to, int from) {
        group.machine(to).start();
        want(members, List.of(from));
        group.awaitHealth();
        want(members, List.of());
    }

    private void want(List<Integer> members, List<Integer> leaving) {
        group.want(members);
        group.machines.stream()
                .filter(Machine::isUp)
                .forEach(machine -> machine.replica.wishes().setLeaving(leaving));
    }

    /** As a node does when a move has ended. */
    private void delete(int id) {
        group.machine(id).replica.destroy(0, () -> {});
        group.run(100);
        group.machine(id).kill();
    }

    private void writeAndHeal() {
        group.run(5000);
        group.machines.forEach(Machine::write);
        group.run(1000);
        group.blocked.clear();
        group.awaitHealth();
        group.checkEveryReplica();
    }
}
