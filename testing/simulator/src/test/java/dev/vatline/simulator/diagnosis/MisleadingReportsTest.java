package dev.vatline.simulator.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.diagnosis.BacklogSites;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.UnfinishedTraces;
import dev.vatline.node.telemetry.TraceId;
import dev.vatline.node.telemetry.TraceSpan;
import dev.vatline.simulator.Shards;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the tools say about where something waits. */
class MisleadingReportsTest {
    private final Office office = new Office();
    private final World world = office.world;

    @Test
    void aTraceIsUnfinishedWhileItsOneWayCallRestsBehindAParkedTurn() {
        checkAOneWayCallBehindAParkedTurn(UnfinishedTraces::among);
    }

    @Test
    void theListShowsATraceAsUnfinishedWhileItsOneWayCallRests() {
        checkAOneWayCallBehindAParkedTurn(UnfinishedTraces::skim);
    }

    private void checkAOneWayCallBehindAParkedTurn(BiFunction<Probe, List<TraceSpan>, Set<TraceId>> search) {
        TraceId trace = new TraceId(1, 2);
        // She has nothing to answer, so the step throws.
        office.carol.answerAfter(office.ann.ping());
        office.pause();
        office.client.traced("00-" + trace + "-00000000000000ab-01", () -> {
            office.bob.tell(office.carol, 5);
            return office.bob;
        });
        office.pause();

        var spans = office.ask(new AdminRequest.ReadTrace(trace))
                .expect(AdminReply.Spans.class)
                .spans();
        assertThat(search.apply(office.probe(), spans))
                .containsExactly(spans.getFirst().trace());
    }

    @Test
    void aBacklogNamesTheKernelWhereItsCallsWait() {
        Desk near = office.ann.dam();
        var _ = office.bob.flood(near, 500);
        office.pause();
        office.ann.open(office.carol.dam());
        office.pause();

        assertThat(sitesOfBacklogIn(1)).containsExactly("kernel 2");
    }

    @Test
    void aBacklogNamesTheDeadLinkOnWhichItsForwardedCallsWait() {
        var _ = office.bob.flood(office.ann.dam(), 500);
        office.pause();
        var _ = office.part(0, 2);
        office.ann.open(office.carol);
        office.pause();

        assertThat(sitesOfBacklogIn(1)).contains("link 0 to 2");
    }

    @Test
    void aClientsBacklogNamesTheKernelWhereItsCallsWait() {
        Desk dam = office.carol.dam();
        IntStream.range(0, 500).forEach(_ -> dam.take(new byte[4096]));
        office.pause();

        assertThat(sitesOfBacklogIn(0)).containsExactly("kernel 2");
    }

    private List<String> sitesOfBacklogIn(int kernel) {
        return BacklogSites.skim(office.probe())
                .of(world.kernel(kernel).backlogs(1).getFirst());
    }

    @Test
    void aMoveDoesNotBlameItsTargetForAnOutageOfTheKernelWithItsName() {
        int shard = 1;
        int target = 2;
        String name = IntStream.range(0, 100)
                .mapToObj(number -> "mover-" + number)
                .filter(each -> Shards.numberOf(each, world) == shard)
                .findFirst()
                .orElseThrow();
        List<String> failures = new ArrayList<>();
        for (int millis = 0; millis < 400; millis += 40) {
            Office other = new Office();
            other.client.await(other.client.create(
                    name, Desk.class, Blueprint.of(Clerk.class).onKernel(0)));
            Promise<?> move = other.client.frontDesk().move(Move.to(name, target, Move.Authority.FORCED));
            other.world.run(Duration.ofMillis(millis));
            other.world.leaderOf(shard).crash();
            other.world.run(Duration.ofMinutes(3));
            other.world.heal();
            other.world.runUntil(move::isSettled);
            move.failure().map(Failure::message).ifPresent(failures::add);
        }

        assertThat(failures).noneMatch(message -> message.contains("kernel " + target + " does not answer"));
    }
}
