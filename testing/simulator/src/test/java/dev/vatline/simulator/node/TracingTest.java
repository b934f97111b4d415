package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.diagnosis.UnfinishedTraces;
import dev.vatline.node.telemetry.Recorder;
import dev.vatline.node.telemetry.TraceId;
import dev.vatline.node.telemetry.TraceSpan;
import dev.vatline.node.telemetry.Tracer;
import dev.vatline.node.telemetry.Vitals;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.simulator.Posts;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TracingTest {
    private static final TraceId TRACE = new TraceId(-1, 2);
    private static final long CALLER_SPAN = 0xab;
    private static final String SAMPLED = "00-" + TRACE + "-00000000000000ab-01";

    interface Hop extends Remote {
        Promise<Void> link(Hop next);

        Hop next();

        Promise<Integer> count();

        Promise<Integer> askNext();

        Promise<Integer> countDown(int left);

        Promise<Void> refuse();

        Promise<Integer> hold();

        Promise<Void> letGo();
    }

    interface HopSteps {
        Promise<Integer> heard(Promise<Integer> answer);
    }

    static final class SavedHop extends Durable<HopSteps> implements Hop, HopSteps {
        private Hop next;
        private Resolver<Integer> held;

        @Override
        public Promise<Integer> hold() {
            Deferred<Integer> deferred = newPromise();
            held = deferred.resolver();
            return deferred.promise();
        }

        @Override
        public Promise<Void> letGo() {
            held.resolve(1);
            return Promise.done();
        }

        @Override
        public Promise<Void> link(Hop next) {
            this.next = next;
            return Promise.done();
        }

        @Override
        public Hop next() {
            return next;
        }

        @Override
        public Promise<Integer> count() {
            return Promise.of(1);
        }

        @Override
        public Promise<Integer> askNext() {
            Promise<Integer> answer = next.count();
            return after(answer).heard(answer);
        }

        @Override
        public Promise<Integer> heard(Promise<Integer> answer) {
            return next.count();
        }

        @Override
        public Promise<Integer> countDown(int left) {
            return left == 0 ? Promise.of(0) : next.countDown(left - 1);
        }

        @Override
        public Promise<Void> refuse() {
            throw new Refusal("no");
        }
    }

    private final World world = World.plan().seed(5).start();
    private final Operator operator = new Operator(world, "east");
    private final Client client = world.client("east");
    private final Hop west = create("west", 3);
    private final Hop south = create("south", 6);

    @BeforeEach
    void link() {
        client.await(west.link(south));
        client.await(south.link(west));
    }

    @Test
    void eachStepOfAChainIsTheChildOfTheOneBefore() {
        client.await(client.traced(
                SAMPLED, () -> client.together(() -> west.next().next().count())));

        List<TraceSpan> spans = spans();
        assertThat(spans).extracting(TraceSpan::method).containsExactly("request", "next", "next", "count");
        assertThat(spans).extracting(TraceSpan::kernel).containsExactly(client.kernel(), 3, 6, 3);
        assertThat(parents(spans))
                .containsExactly(
                        CALLER_SPAN,
                        spans.get(0).id(),
                        spans.get(1).id(),
                        spans.get(2).id());
    }

    @Test
    void aPipelinedCallNamesTheResultThatItWaitedFor() {
        client.await(client.traced(SAMPLED, () -> west.next().next().count()));

        List<TraceSpan> calls = spans().stream()
                .filter(span -> span.kind() == TraceSpan.Kind.CALL)
                .toList();
        assertThat(calls.get(1).via()).contains(calls.get(0).result());
        assertThat(calls.get(2).via()).contains(calls.get(1).result());
    }

    @Test
    void aContinuationIsTheChildOfTheTurnThatSavedItEvenAfterAPowerCut() {
        Promise<Integer> result = client.traced(SAMPLED, west::askNext);
        world.runUntil(() -> world.kernel(3).census().continuations() == 1);
        world.run(Duration.ofMillis(20));
        world.leaderOf(3).losePower();
        client.await(result);

        List<TraceSpan> spans = spans();
        assertThat(spans).extracting(TraceSpan::method).containsExactly("request", "count", "heard", "count");
        assertThat(spans.get(2).kind()).isEqualTo(TraceSpan.Kind.CONTINUATION);
        assertThat(spans.get(2).parent())
                .isEqualTo(spans.get(1).parent())
                .isNotIn(CALLER_SPAN, spans.get(0).id());
        assertThat(spans.get(2).via()).containsExactly(spans.get(1).result());
        assertThat(spans.get(3).parent()).isEqualTo(spans.get(2).id());
    }

    @Test
    void aTurnThatNeverCommitsIsNeverSeen() {
        SimulatedNode leader = world.leaderOf(3);
        List<SimulatedNode> followers = world.nodesIn("west").stream()
                .filter(node -> !node.equals(leader))
                .toList();
        long continuations = world.kernel(3).census().continuations();
        followers.forEach(SimulatedNode::pause);
        Promise<Integer> result = client.traced(SAMPLED, west::askNext);
        world.runUntil(() -> world.kernel(3).census().continuations() > continuations);
        assertThat(spans()).extracting(TraceSpan::method).containsExactly("request");

        followers.forEach(SimulatedNode::resume);
        client.await(result);
        assertThat(spans()).extracting(TraceSpan::method).endsWith("count", "heard", "count");
    }

    @Test
    void aFailureIsNamedAndCounted() {
        assertThatThrownBy(() -> client.await(client.traced(SAMPLED, west::refuse)))
                .hasMessageContaining("no");

        assertThat(spans().getLast().failure()).isEqualTo("Refusal");
        assertThat(vitals().failedTurns()).isEqualTo(1);
    }

    @Test
    void unsampledCallsAreOnlyCounted() {
        Vitals before = vitals();
        client.await(west.countDown(4));
        client.await(client.traced(SAMPLED.replace("-01", "-00"), () -> west.countDown(4)));

        Vitals after = vitals();
        assertThat(after.turns() - before.turns()).isEqualTo(10);
        assertThat(after.requests() - before.requests()).isEqualTo(2);
        assertThat(after.spans()).isZero();
    }

    @Test
    void eachTurnOfAQuietKernelIsTimedHoweverManyItHasRun() {
        for (int call = 0; call < 60; call++) {
            client.await(west.countDown(4));
            world.run(Duration.ofMillis(200));
        }

        assertThat(vitals().methods().stream()
                        .filter(time -> time.method().equals("countDown"))
                        .flatMap(time -> time.counts().stream())
                        .reduce(0L, Long::sum))
                .isEqualTo(300);
    }

    @Test
    void aTraceDoesNotFollowALoopForEver() {
        client.await(west.link(west));
        client.await(client.traced(SAMPLED, () -> west.countDown(Recorder.MAX_DEPTH + 200)));

        assertThat(vitals().spans()).isEqualTo(Recorder.MAX_DEPTH);
    }

    @Test
    void aFloodOfSampledCallsIsThinned() {
        int calls = 3 * Tracer.SPANS_PER_SECOND;
        client.await(client.traced(
                        SAMPLED, () -> Stream.generate(west::count).limit(calls).toList())
                .getLast());

        Vitals vitals = vitals();
        assertThat(vitals.spans() + vitals.skippedSpans()).isEqualTo(2L * calls);
        assertThat(vitals.skippedSpans()).isGreaterThanOrEqualTo(2L * Tracer.SPANS_PER_SECOND);
    }

    @Test
    void anOperatorCanHaveTheNextRequestsTraced() {
        operator.ask(new AdminRequest.Sample());
        for (int call = 0; call < 15; call++) {
            client.await(west.count());
        }

        var requests = (AdminReply.Spans) operator.ask(new AdminRequest.ListTraces());
        assertThat(requests.spans()).extracting(TraceSpan::trace).hasSize(10).doesNotHaveDuplicates();
        assertThat(parents(requests.spans())).containsOnly(0L);
    }

    @Test
    void oneNodeTimesItsRoundTripToAnother() {
        var roundTrip = (AdminReply.RoundTrip) operator.ask(new AdminRequest.Sound(3, 6));

        assertThat(roundTrip.micros()).isBetween(80_000L, 80_100L);
        assertThat(operator.ask(new AdminRequest.Sound(3, 99))).isInstanceOf(AdminReply.Refused.class);
    }

    @Test
    void aTraceIsWholeOnlyIfEveryNodeStillHasAllThatItRecordedSince() {
        client.await(client.traced(SAMPLED, () -> west.next().next().count()));
        long startMicros = spans().getFirst().startMicros();
        assertThat(unheard(startMicros)).isEmpty();

        world.node("west-0").crash();
        world.node("west-0").restart();
        world.run(Duration.ofSeconds(5));
        client.await(client.traced(SAMPLED, west::count));
        world.node("south-0").pause();

        assertThat(unheard(startMicros)).containsExactly("west-0", "south-0");
    }

    @Test
    void aNodeThatIsCutOffDoesNotReportAnOutage() {
        var _ = world.network()
                .partition(
                        List.of(world.node("east-0").host()),
                        world.nodes().stream().skip(1).map(SimulatedNode::host).toList());
        world.run(Duration.ofSeconds(10));

        AdminClient cutOff = world.operator("east").startingAt(List.of(Host.addressOf("east-0")));
        Health health = new Health((AdminReply.Reports) world.await(cutOff.ask(new AdminRequest.Status())));

        assertThat(health.mayBeCutOff()).isTrue();
        assertThat(health.notices()).anyMatch(notice -> notice.contains("the rest may be serving"));
        assertThat(new Operator(world, "west").health().mayBeCutOff()).isFalse();
    }

    @Test
    void aTraceIsUnfinishedUntilItsPromiseResolves() {
        Promise<Integer> held = client.traced(SAMPLED, west::hold);
        world.settle();
        assertThat(unfinished()).containsExactly(TRACE);

        client.await(west.letGo());
        client.await(held);
        assertThat(unfinished()).isEmpty();
    }

    @Test
    void aKeyedCallsTraceEndsThoughItsShardSetATimerToSweepKeys() {
        Posts port = new Posts(client, client.kernel());
        world.await(client.traced(SAMPLED, () -> port.send(port.of("key", "west", "count"))));
        world.run(Duration.ofSeconds(20));

        assertThat(spans()).extracting(TraceSpan::method).contains("count");
        assertThat(unfinished()).isEmpty();
    }

    private Set<TraceId> unfinished() {
        var probe = new dev.vatline.node.diagnosis.Probe(world.operator("east"), world::await, (_, _) -> {});
        return UnfinishedTraces.among(probe, spans());
    }

    private List<String> unheard(long startMicros) {
        return ((AdminReply.Spans) operator.ask(new AdminRequest.ReadTrace(TRACE)))
                .unheard(world.map(), startMicros).stream()
                        .map(ClusterMap.Member::name)
                        .toList();
    }

    private Hop create(String name, int kernel) {
        return client.await(
                client.create(name, Hop.class, Blueprint.of(SavedHop.class).onKernel(kernel)));
    }

    private List<TraceSpan> spans() {
        return ((AdminReply.Spans) operator.ask(new AdminRequest.ReadTrace(TRACE))).spans();
    }

    private Vitals vitals() {
        return operator.status().nodes().stream()
                .map(NodeReport::vitals)
                .reduce(Vitals::plus)
                .orElseThrow();
    }

    private static List<Long> parents(List<TraceSpan> spans) {
        return spans.stream().map(TraceSpan::parent).toList();
    }
}
