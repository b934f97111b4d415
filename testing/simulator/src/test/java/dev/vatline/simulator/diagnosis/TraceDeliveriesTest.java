package dev.vatline.simulator.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.telemetry.TraceId;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A trace is finished only when each call that it sent has been delivered or rejected. */
class TraceDeliveriesTest {
    private static final TraceId TRACE = new TraceId(1, 2);
    private static final AdminRequest READ = new AdminRequest.ReadTrace(TRACE);

    private final Office office = new Office();

    @Test
    void noReadingCallsATraceFinishedBeforeItHasItsLastSpan() {
        // The one-way calls go from kernel 1 to a promise in 0, and on to 2.
        Desk dam = office.ann.dam();
        office.pause();
        List<CompletableFuture<AdminReply>> readings = new ArrayList<>();
        var operator = office.world.operator("south");
        trace(() -> {
            var _ = office.bob.flood(dam, 2);
        });
        for (int millis = 0; millis < 600; millis += 5) {
            if (millis == 200) {
                office.ann.open(office.carol);
            }
            readings.add(operator.ask(READ));
            office.world.run(Duration.ofMillis(5));
        }

        List<AdminReply.Spans> traces = readings.stream()
                .map(reading -> office.world.await(reading).expect(AdminReply.Spans.class))
                .filter(reply -> !reply.spans().isEmpty())
                .toList();
        assertThat(traces).anyMatch(reply -> !reply.hasEveryDelivery(TRACE));
        assertThat(traces)
                .filteredOn(reply -> reply.hasEveryDelivery(TRACE))
                .isNotEmpty()
                .allSatisfy(reply -> assertThat(reply.spans()).hasSize(4));
    }

    @Test
    void aOneWayCallOnADeadLinkKeepsItsTraceOpenUntilItArrives() {
        var cut = office.part(1, 2);
        trace(() -> {
            var _ = office.bob.flood(office.carol, 1);
        });
        assertFinished(false);

        cut.mend();
        office.pause();
        assertFinished(true);
    }

    @Test
    void aFailedCallThatMayBeRetriedKeepsItsTraceOpen() {
        // She has nothing to answer, so the call throws.
        trace(() -> office.bob.tell(office.carol, 5));
        assertFinished(false);
    }

    @Test
    void aChainFinishes() {
        trace(() -> {
            var _ = office.bob.chain(office.carol);
        });
        assertFinished(true);
    }

    @Test
    void aClientsLongChainOnALookupFinishes() {
        trace(() -> {
            var _ = office.client.together(() ->
                    office.client.lookup("bob", Desk.class).self().self().self().chain(office.carol));
        });
        assertFinished(true);
    }

    @Test
    void aCallBehindABacklogKeepsOnlyItsOwnTraceOpen() {
        Desk dam = office.ann.dam();
        var _ = office.bob.flood(dam, 500);
        trace(() -> {
            var _ = office.bob.flood(office.carol, 1);
        });
        assertFinished(true);

        trace(() -> office.bob.tell(dam, 5));
        assertFinished(false);
    }

    @Test
    void aTimerKeepsItsTraceOpenThroughAMoveUntilItFires() {
        trace(() -> {
            var _ = office.bob.sleep();
        });
        assertFinished(false);
        office.client.await(office.client.frontDesk().move(Move.to("bob", 2, Move.Authority.FORCED)));
        assertFinished(false);

        office.world.skip(Duration.ofDays(3));
        office.world.run(Duration.ofMinutes(1));
        assertFinished(true);
    }

    @Test
    void callsThatAreRejectedWithNoSpanFinishTheirTrace() {
        Desk dam = office.ann.dam();
        trace(() -> {
            var _ = office.bob.chain(dam);
        });
        assertFinished(false);

        office.client.await(office.client.end("ann"));
        assertFinished(true);
    }

    @Test
    void aCallThatAClientAnswersFinishesItsTrace() {
        CompletableFuture<Long> answer = new CompletableFuture<>();
        Desk slow = office.slowDesk(office.client, answer);
        trace(() -> {
            var _ = office.bob.poke(slow);
        });
        office.pause();

        answer.complete(1L);
        assertFinished(true);
    }

    @Test
    void aTraceIsNotCalledFinishedIfANodeDoesNotCountCalls() {
        var earlier = new AdminReply.Spans(List.of(), List.of(), Optional.empty());

        assertThat(AdminReply.Spans.merge(READ, List.of(office.ask(READ), earlier))
                        .hasEveryDelivery(TRACE))
                .isFalse();
    }

    private void trace(Runnable calls) {
        office.client.traced("00-" + TRACE + "-00000000000000ab-01", () -> {
            calls.run();
            return office.bob;
        });
    }

    private void assertFinished(boolean isFinished) {
        office.pause();
        assertThat(Stream.of(READ, new AdminRequest.OutlineTraces(List.of(TRACE))))
                .map(request -> office.world
                        .await(office.world.operator("east").ask(request))
                        .expect(AdminReply.Spans.class))
                .allSatisfy(reply -> {
                    assertThat(reply.spans()).isNotEmpty();
                    assertThat(reply.hasEveryDelivery(TRACE)).isEqualTo(isFinished);
                });
    }
}
