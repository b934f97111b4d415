package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How entries and packets travel among six replicas. Members 0 and 3 are in one region, 1 and 4 in the next, and 0 leads. */
class SixInThreeRegionsTest {
    private static final int BATCHES = 100;

    private final Group group = new Group(1, 6, 6, LogTuning.DEFAULT);
    private int crossings;

    @BeforeEach
    void start() {
        group.dealToRegions(3);
        group.machines.forEach(Machine::start);
        group.machines.forEach(machine -> machine.replica.wishes().setPreferredLeader(0));
        group.machines.forEach(machine -> machine.replica.wishes().setSuccession(List.of(0, 3, 1)));
        group.awaitHealth();
        write();
    }

    @Test
    void eachEntryCrossesToEachOtherRegionOnce() {
        group.tap = (link, packet) -> {
            if (link.getFirst() % 3 != link.getLast() % 3) {
                crossings += entriesIn(Packets.decode(packet));
            }
        };
        long first = group.leader().status().lastIndex();

        write();
        group.run(1000);

        long last = group.leader().status().lastIndex();
        assertThat(crossings).isEqualTo(2 * (last - first));
        assertThat(group.machines).allMatch(machine -> machine.status().lastIndex() == last);
    }

    @ParameterizedTest(name = "member {0}")
    @ValueSource(ints = {1, 3, 4})
    void followersStillReleasePacketsInBothOtherRegionsWithout(int dead) {
        group.machine(dead).losePower();
        write();

        assertThat(List.of(1, 2)).allMatch(region -> group.leader().leadership.releaserFor(region) % 3 == region);
        long before = group.ledger.releasedElsewhere;
        write();
        assertThat(group.ledger.releasedElsewhere - before).isGreaterThan(BATCHES / 2);
        assertThat(group.leaderships).isEqualTo(1);
    }

    @Test
    void aDeadLeadersNeighbourTakesOverFromALeaderElsewhere() {
        group.isolate(3);
        group.machine(0).losePower();
        group.await("a leader elsewhere", () -> group.leader() != null);
        group.blocked.clear();

        group.await("the neighbour's lead", () -> group.leader() == group.machine(3));
    }

    @Test
    void aLeaderStopsExpectingAHandoverOnceItsSuccessorIsAbsent() {
        Machine leader = group.leader();
        Machine successor = group.machine(3);
        group.tap = (_, packet) -> {
            if (Packets.decode(packet) instanceof Message.TakeOver) {
                group.timeline.after(0, successor::losePower);
            }
        };
        leader.replica.wishes().setPreferredLeader(successor.id);
        group.await("the request to take over", () -> !successor.isUp());

        write();
        assertThat(leader.leadership.mayBeHandingOver()).isTrue();

        write();
        assertThat(leader.status().voters()).contains(successor.id);
        assertThat(leader.leadership.mayBeHandingOver()).isFalse();
    }

    @Test
    void aCutBetweenNeighboursIsNotTriedAgainWithEntriesUntilItHasHealed() {
        group.blocked.addAll(List.of(List.of(1, 4), List.of(4, 1)));
        write();
        group.tap = (link, packet) -> {
            Message message = Packets.decode(packet);
            if (List.of(1, 4).containsAll(link)) {
                crossings += message instanceof Message.RoutedRelease ? 1 : entriesIn(message);
            }
        };

        for (int round = 0; round < 15; round++) {
            write();
        }
        assertThat(crossings).isZero();

        group.blocked.clear();
        write();
        assertThat(crossings).isPositive();
    }

    @ParameterizedTest(name = "from {0} to {1}")
    @CsvSource({"1, 4", "4, 1"})
    void noPacketIsSentIntoACutOfOneDirectionBetweenNeighbours(int from, int to) {
        group.blocked.add(List.of(from, to));
        write();
        group.tap = (link, packet) -> {
            if (link.equals(List.of(from, to)) && Packets.decode(packet) instanceof Message.RoutedRelease) {
                crossings++;
            }
        };
        long before = group.ledger.releasedElsewhere;

        write();

        assertThat(crossings).isZero();
        assertThat(group.ledger.releasedElsewhere - before).isGreaterThan(BATCHES / 2);
    }

    private void write() {
        for (int batch = 0; batch < BATCHES; batch++) {
            group.leader().write();
            group.run(20);
        }
    }

    private static int entriesIn(Message message) {
        return switch (message) {
            case Message.Append append -> append.entries().size();
            case Message.SharedAppend shared -> entriesIn(shared.append());
            case Message.ForwardedAppend forwarded -> entriesIn(forwarded.append());
            default -> 0;
        };
    }
}
