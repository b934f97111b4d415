package dev.vatline.simulator.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Decide.Action;
import dev.vatline.node.admin.Health;
import dev.vatline.node.diagnosis.Breaker;
import dev.vatline.node.diagnosis.Explanation;
import dev.vatline.node.diagnosis.Incident;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.Wait;
import dev.vatline.node.diagnosis.Why;
import dev.vatline.simulator.World;
import dev.vatline.values.References;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A fault in a program loses no work: its turn is parked or its failure is listed, and an operator can see and end that. */
class UnfinishedWorkTest {
    private static final Caps CAPS = Caps.DEFAULT.forHeap(128 << 20, 1);

    /** What a step does. */
    enum Ending {
        REFUSES,
        RETHROWS_A_FAILURE,
        RETURNS_A_FAILURE,
        THROWS,
        OVERFLOWS,
        RETURNS_TOO_MUCH,
        SAVES_TOO_MUCH,
        RETURNS_WHAT_CANNOT_BE_SENT
    }

    interface Worker extends Remote {
        Promise<Object> stepwise(Ending ending);

        void stepAlone(Ending ending);

        Promise<Object> now(Ending ending);

        /** Its step throws before {@code until}. */
        Promise<Long> pay(long cents, Instant until);

        Promise<Long> held();

        Promise<Long> echoLater(Promise<Long> number);

        void watch(Worker other);

        Worker colleague();

        Worker colleagueFrom(Instant time);

        void feed(Sink sink, int count);
    }

    interface Sink extends Remote {
        void take(int number);
    }

    interface WorkerSteps {
        Promise<Object> end(Ending ending);

        Promise<Long> echo(Promise<Long> number);

        Promise<Long> settle(long cents, Instant until);
    }

    static final class Hand extends Durable<WorkerSteps> implements Worker, WorkerSteps {
        private long held;
        private byte[] load = {};

        @Override
        public Promise<Object> stepwise(Ending ending) {
            return later().end(ending);
        }

        @Override
        public Promise<Long> echoLater(Promise<Long> number) {
            return after(number).echo(number);
        }

        @Override
        public Promise<Long> echo(Promise<Long> number) {
            return Promise.of(number.get());
        }

        @Override
        public void stepAlone(Ending ending) {
            var _ = later().end(ending);
        }

        @Override
        public Promise<Object> now(Ending ending) {
            return end(ending);
        }

        @Override
        public Promise<Object> end(Ending ending) {
            return switch (ending) {
                case REFUSES -> throw new Refusal("no");
                case RETHROWS_A_FAILURE ->
                    Promise.of(Promise.failed(new Refusal("no")).get());
                case RETURNS_A_FAILURE -> Promise.failed(new Refusal("no"));
                case THROWS -> throw new IllegalStateException("oops");
                case OVERFLOWS -> throw new StackOverflowError();
                case RETURNS_TOO_MUCH -> Promise.of(new byte[CAPS.valueBytes() + 1]);
                case SAVES_TOO_MUCH -> {
                    load = new byte[CAPS.valueBytes() + 1];
                    yield Promise.of(load.length);
                }
                case RETURNS_WHAT_CANNOT_BE_SENT -> Promise.of(new Object());
            };
        }

        @Override
        public Promise<Long> pay(long cents, Instant until) {
            held += cents;
            return later().settle(cents, until);
        }

        @Override
        public Promise<Long> settle(long cents, Instant until) {
            held -= cents;
            if (now().isBefore(until)) {
                throw new IllegalStateException("too early");
            }
            return Promise.of(cents);
        }

        @Override
        public Promise<Long> held() {
            return Promise.of(held);
        }

        @Override
        public void watch(Worker other) {
            var _ = after(other).end(Ending.THROWS);
        }

        @Override
        public Worker colleague() {
            return new Hand();
        }

        @Override
        public Worker colleagueFrom(Instant time) {
            if (now().isBefore(time)) {
                throw new Refusal("too early");
            }
            return export(Worker.class, this);
        }

        @Override
        public void feed(Sink sink, int count) {
            IntStream.range(0, count).forEach(sink::take);
        }
    }

    private final World world =
            World.plan().regions("east").settings(Settings.DEFAULT.with(CAPS)).start();
    private final Client client = world.client("east");
    private final Worker worker = client.await(client.create("worker", Worker.class, Blueprint.of(Hand.class)));

    @ParameterizedTest
    @EnumSource(names = {"REFUSES", "RETHROWS_A_FAILURE", "RETURNS_A_FAILURE"})
    void aDeliberateFailureSettlesAStepAndIsListedIfNobodyWaits(Ending ending) {
        Promise<Object> result = worker.stepwise(ending);
        world.settle();
        assertThat(result.failure().orElseThrow().message()).isEqualTo("no");
        assertThat(waitingWork()).isEmpty();

        for (Runnable unwatched : List.<Runnable>of(
                () -> worker.stepAlone(ending),
                () -> client.together(() -> List.of(worker.stepwise(ending)).subList(0, 0)),
                () -> client.together(() -> List.of(worker.now(ending)).subList(0, 0)))) {
            unwatched.run();
            world.settle();
            assertThat(failures().list(10).oldest())
                    .extracting(Incident::message)
                    .containsExactly("no");
            assertThat(failures().decideAll(Action.DISMISS, "")).isOne();
        }
        client.close();
        world.assertTablesEmpty();
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"REFUSES", "RETHROWS_A_FAILURE", "RETURNS_A_FAILURE"})
    void anythingElseParksAStepUntilAnOperatorFailsItButOnlyFailsACall(Ending ending) {
        Promise<Object> call = worker.now(ending);
        Promise<Object> step = worker.stepwise(ending);
        world.skip(Duration.ofMinutes(5));
        Failure cause = call.failure().orElseThrow();
        assertThat(step.isSettled()).isFalse();
        assertThat(parked().list(10).oldest())
                .extracting(Incident::vat, Incident::type)
                .containsExactly(tuple("worker", cause.type()));

        assertThat(parked().decideAll(Action.FAIL, "given up")).isOne();
        world.settle();
        assertThat(step.failure().orElseThrow())
                .extracting(Failure::type, Failure::certainty)
                .containsExactly("FailedByOperator", Failure.Certainty.THREW);
        client.close();
        world.assertTablesEmpty();
    }

    @Test
    void statusAndWhyShowAParkedStepAndARetryFinishesAllTheWorkBehindIt() {
        Instant mended = world.now().plusSeconds(60);
        List<Promise<Long>> payments = IntStream.range(0, 20)
                .mapToObj(cents -> worker.pay(cents, mended))
                .toList();
        Promise<Long> broken = worker.held();
        world.run(Duration.ofSeconds(5));
        world.nodeOf("worker").destroy();
        world.run(Duration.ofSeconds(10));

        assertThat(waitingWork()).singleElement().asString().startsWith("parked turns: 1, with 20 more waiting");
        String id = parked().list(1).oldest().getFirst().id();
        for (Promise<Long> payment : List.of(payments.getFirst(), payments.getLast())) {
            Explanation why = Why.explain(probe(), Office.name(payment));
            assertThat(Office.kinds(why)).endsWith(Wait.Kind.STALLED, Wait.Kind.PARKED);
            assertThat(Office.text(why)).contains("IllegalStateException: too early", "WorkerSteps.settle", id);
        }
        Breaker.breakPromise(probe(), Office.name(broken), "impatient");

        world.skip(Duration.ofSeconds(60));
        assertThat(parked().decide(Action.RETRY, new long[] {Incident.parse(id)}, ""))
                .isOne();
        assertThat(client.await(worker.held())).isZero();
        assertThat(payments).allMatch(Promise::succeeded);
        assertThat(broken.failure().orElseThrow().type()).isEqualTo("BrokenByOperator");
        assertThat(waitingWork()).isEmpty();
    }

    @Test
    void theTestKitNamesAParkedTurn() {
        worker.stepAlone(Ending.THROWS);
        assertThatThrownBy(world::assertTablesEmpty).hasMessageContaining("parked by IllegalStateException: oops");
        assertThatThrownBy(() -> client.await(worker.held()))
                .hasMessageContaining("parked by IllegalStateException: oops");
    }

    @Test
    void whyNamesAStepThatIsParkedAlone() {
        Deferred<String> text = client.newPromise();
        text.resolver().resolve("five");
        Promise<?> result = References.call(worker, "echoLater", List.of(text.promise()));
        world.run(Duration.ofSeconds(5));

        Explanation why = Why.explain(probe(), Office.name(result));

        assertThat(Office.kinds(why)).endsWith(Wait.Kind.CONTINUATION, Wait.Kind.PARKED);
        assertThat(Office.text(why))
                .contains(
                        "parked alone",
                        "WrongType",
                        parked().list(1).oldest().getFirst().id());
    }

    @Test
    void aNewLeaderRunsTheParkedTurnsOfItsClassPathAgain() {
        Promise<Long> payment = worker.pay(5, world.now().plusSeconds(10));
        world.skip(Duration.ofSeconds(20));
        assertThat(payment.isSettled()).isFalse();
        world.nodeOf("worker").destroy();
        assertThat(client.await(payment)).isEqualTo(5);
    }

    @Test
    void whyFollowsACallThatWaitsForAnotherObjectsStep() {
        Worker colleague = client.await(worker.colleague());
        Deferred<Worker> gate = client.newPromise();
        Worker promised = gate.promise().as(Worker.class);
        worker.watch(promised);
        Promise<Long> through = promised.held();
        world.settle();
        gate.resolver().resolve(colleague);
        world.run(Duration.ofSeconds(5));

        assertThat(Office.kinds(Why.explain(probe(), Office.name(through))))
                .endsWith(Wait.Kind.STALLED, Wait.Kind.STALLED, Wait.Kind.PARKED);
        parked().decideAll(Action.FAIL, "given up");
        assertThat(client.await(through)).isZero();
    }

    @Test
    void everyOneWayCallThatAClientsObjectFailedIsSentAgainInOrder() {
        List<Integer> taken = new ArrayList<>();
        boolean[] isDown = {true};
        worker.feed(
                client.export(Sink.class, number -> {
                    if (isDown[0]) {
                        throw new IllegalStateException("down");
                    }
                    taken.add(number);
                }),
                8000);
        world.settle();
        assertThat(waitingWork()).singleElement().asString().startsWith("failures that nobody observed: 8000");
        assertThat(failures().decideAll(Action.RETRY, "")).isEqualTo(8000);
        world.settle();
        world.leaderOf(client.kernel()).destroy();
        world.run(Duration.ofSeconds(10));
        assertThat(failures().list(1).total()).isEqualTo(8000);

        isDown[0] = false;
        assertThat(new Incidents(probe(), Space.FAILURES, null, "Another").decideAll(Action.RETRY, ""))
                .isZero();
        assertThat(failures().decideAll(Action.RETRY, "")).isEqualTo(8000);
        world.runUntil(() -> taken.size() == 8000);
        assertThat(taken).isEqualTo(IntStream.range(0, 8000).boxed().toList());
        assertThat(waitingWork()).isEmpty();
    }

    @Test
    void aChainWhoseFirstCallFailedIsSentAgainWhole() {
        Instant mended = world.now().plusSeconds(10);
        List<Integer> taken = new ArrayList<>();
        Sink sink = client.export(Sink.class, taken::add);
        client.together(() -> {
            worker.colleagueFrom(mended).feed(sink, 2);
            return List.of();
        });
        world.skip(Duration.ofSeconds(20));
        assertThat(failures().decideAll(Action.RETRY, "")).isOne();
        world.settle();
        assertThat(taken).containsExactly(0, 1);
        client.close();
        world.assertTablesEmpty();
    }

    private Probe probe() {
        return new Probe(world.operator("east"), world::await, (_, _) -> {});
    }

    private Incidents parked() {
        return new Incidents(probe(), Space.PARKED_TURNS, null, null);
    }

    private Incidents failures() {
        return new Incidents(probe(), Space.FAILURES, null, null);
    }

    private List<String> waitingWork() {
        AdminReply reports = world.await(world.operator("east").ask(new AdminRequest.Status()));
        return new Health((AdminReply.Reports) reports).waitingWork();
    }
}
