package dev.vatline.gateway.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.telemetry.TraceId;
import dev.vatline.node.telemetry.TraceSpan;
import dev.vatline.platform.Address;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimelineTest {
    private static final ClusterMap MAP = new ClusterMap(
            "test",
            1,
            0,
            IntStream.range(0, 4)
                    .mapToObj(id -> new Member(id, "n" + id, "eu", new Address("localhost", 1), Standing.ACTIVE))
                    .toList(),
            List.of());

    @Test
    void thePathOfAContinuationGoesThroughTheCallThatItWaitedFor() {
        Timeline timeline = Timeline.of(
                List.of(
                        span(1, 0, TraceSpan.Kind.REQUEST, 0, 0),
                        span(2, 1, TraceSpan.Kind.CALL, 1, 10),
                        span(3, 2, TraceSpan.Kind.CALL, 3, 15),
                        span(4, 2, TraceSpan.Kind.CALL, 2, 50),
                        span(5, 2, TraceSpan.Kind.CONTINUATION, 1, 90, 104L)),
                MAP,
                List.of(),
                true);

        assertThat(timeline.path()).containsExactly(0, 1, 3, 4);
        assertThat(timeline.partial()).isFalse();
        assertThat(timeline.withFloor(Map.of(new Timeline.Leg(0, 1), 16_000L, new Timeline.Leg(1, 2), 76_000L))
                        .floorMicros())
                .containsExactly(0L, 8_000L, 46_000L, 84_000L);
        assertThat(timeline.withFloor(Map.of(new Timeline.Leg(0, 1), 16_000L)).floorMicros())
                .isEmpty();
    }

    @Test
    void aTraceWhoseStartIsGoneSaysSo() {
        Timeline timeline = Timeline.of(
                List.of(span(7, 6, TraceSpan.Kind.CALL, 1, 0), span(8, 7, TraceSpan.Kind.CALL, 1, 2)),
                MAP,
                List.of(),
                true);

        assertThat(timeline.partial()).isTrue();
        assertThat(timeline.withFloor(Map.of()).floorMicros()).containsExactly(0L, 0L);
    }

    @Test
    void aPipelinedCallFollowsTheTurnThatDecidedItsTarget() {
        List<TraceSpan> spans = List.of(
                span(1, 0, TraceSpan.Kind.REQUEST, 0, 0),
                span(2, 1, TraceSpan.Kind.CALL, 1, 10),
                span(3, 1, TraceSpan.Kind.CALL, 2, 20),
                span(4, 1, TraceSpan.Kind.CALL, 3, 30, 102L));

        assertThat(Timeline.of(spans, MAP, List.of(), true).path()).containsExactly(0, 1, 3);
    }

    @Test
    void aTraceEndsWithAParentThatCommittedAfterItsChild() {
        List<TraceSpan> spans = List.of(
                span(1, 0, TraceSpan.Kind.REQUEST, 0, 0),
                committedAfter(300_000, span(2, 1, TraceSpan.Kind.CALL, 1, 193)),
                committedAfter(80_000, span(3, 2, TraceSpan.Kind.CALL, 2, 351)));

        Timeline timeline = Timeline.of(spans, MAP, List.of(), true);

        assertThat(timeline.steps().get(timeline.path().getLast()).endMicros()).isEqualTo(493_000);
    }

    @Test
    void aTraceEndsWithTheLaterTurnOfOneBatchThoughItsTimeWasRoundedDown() {
        List<TraceSpan> spans = List.of(
                committedAfter(5_000, span(1, 0, TraceSpan.Kind.REQUEST, 0, 0)),
                committedAfter(3_999, span(2, 1, TraceSpan.Kind.CALL, 0, 1)));

        assertThat(Timeline.of(spans, MAP, List.of(), true).path()).containsExactly(0, 1);
    }

    private static TraceSpan committedAfter(long micros, TraceSpan span) {
        return new TraceSpan(
                span.trace(),
                span.id(),
                span.parent(),
                span.kind(),
                span.node(),
                span.kernel(),
                span.vat(),
                span.method(),
                span.failure(),
                span.via(),
                span.result(),
                span.sequels(),
                span.startMicros(),
                span.ranMicros(),
                micros);
    }

    /** Its result is the promise {@code 100 + id}. */
    private static TraceSpan span(long id, long parent, TraceSpan.Kind kind, int node, long startMillis, Long... via) {
        return new TraceSpan(
                new TraceId(1, 1),
                id,
                parent,
                kind,
                node,
                node,
                "vat",
                "method",
                "",
                List.of(via),
                100 + id,
                TraceSpan.Sequels.NONE,
                startMillis * 1_000,
                10,
                1_000);
    }
}
