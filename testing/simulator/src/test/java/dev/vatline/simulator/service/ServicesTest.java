package dev.vatline.simulator.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.client.Worker;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.service.Service;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.service.WorkerDesk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServicesTest {
    interface Tally extends Remote {
        Promise<Long> add(long amount);
    }

    interface Screening extends Remote {
        Promise<String> check(String what);

        Tally choose(Tally offered);

        Promise<Integer> measure(List<Promise<byte[]>> values);

        void note(String what);
    }

    interface Front extends Remote {
        Promise<String> pass(String what);

        Promise<Long> pipeline();
    }

    static final class Counter extends Durable<Void> implements Tally {
        private long total;

        @Override
        public Promise<Long> add(long amount) {
            total += amount;
            return Promise.of(total);
        }
    }

    static final class Office extends Durable<Void> implements Front {
        private final Screening screening = directory().service(NAME, Screening.class, "office");

        @Override
        public Promise<String> pass(String what) {
            return screening.check(what);
        }

        @Override
        public Promise<Long> pipeline() {
            return screening.choose(new Counter()).add(5);
        }
    }

    interface Link extends Remote {
        Link next();
    }

    interface Gate extends Remote {
        /** Lets the call go, and tells the certainty of its failure. */
        Promise<String> open();
    }

    interface GateSteps {
        Promise<String> tell();
    }

    static final class GatedCaller extends Durable<GateSteps> implements Gate, GateSteps {
        private final Deferred<Screening> target = newPromise();
        private final Promise<String> result =
                target.promise().as(Screening.class).check("payment");

        @Override
        public Promise<String> open() {
            target.resolver().resolve(directory().lookup(NAME, Screening.class));
            return after(result).tell();
        }

        @Override
        public Promise<String> tell() {
            return Promise.of(
                    result.failure().map(failure -> failure.certainty().name()).orElse("none"));
        }
    }

    private record Attempt(String what, UUID id, long millis) {}

    private static final String NAME = "screening";
    private static final ServicePolicy POLICY = ServicePolicy.DEFAULT;
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final List<Attempt> attempts = new ArrayList<>();
    private World world = World.plan().regions("east").start();
    private Client client = world.client("east");

    @Test
    void aVatPipelinesBehindAWorkersAnswerAndNothingIsLeft() {
        world.createService(NAME, POLICY);
        Client process = world.client("east");
        Worker worker = serve(process, Promise::of);
        Front front = office();
        assertThat(client.await(front.pipeline())).isEqualTo(5);
        assertThat(client.await(front.pass("a"))).isEqualTo("a");
        assertThat(client.await(client.lookup(NAME, Screening.class).check("b")))
                .isEqualTo("b");

        process.close();
        world.await(worker.ended());
        client.await(client.end(NAME));
        client.close();
        world.assertTablesEmpty();
        assertThat(world.census().failures()).isZero();
    }

    @Test
    void aLaneWaitsForItsFirstAnswerWhileOthersRunUpToTheConcurrency() {
        world.createService(NAME, POLICY.withConcurrency(2));
        Client process = world.client("east");
        var first = new CompletableFuture<String>();
        serve(process, what -> process.promise(what.equals("a1") ? first : new CompletableFuture<>()));
        List<Promise<String>> results = Stream.of("a1", "a2", "b1", "c1")
                .map(what -> lane(what.substring(0, 1)).check(what))
                .toList();
        world.run(SECOND.multipliedBy(10));
        assertThat(attempts).extracting(Attempt::what).containsExactly("a1", "b1");

        first.complete("done");
        assertThat(client.await(results.getFirst())).isEqualTo("done");
        world.run(SECOND);
        assertThat(attempts).extracting(Attempt::what).containsExactly("a1", "b1", "a2");
    }

    @Test
    void aDeadWorkersCallGoesToAnotherWithinTwoSecondsUnderTheSameKey() {
        world.createService(NAME, POLICY);
        Promise<String> result = lane("a").check("a");
        SimulatedClient doomed = takeAndHold();
        serve(world.client("east"), Promise::of);
        world.run(SECOND.multipliedBy(3));
        doomed.crash();
        assertThat(client.await(result, SECOND.multipliedBy(2))).isEqualTo("a");
        assertThat(attempts).hasSize(2).extracting(Attempt::id).containsOnly(attempts.getFirst().id);
    }

    @Test
    void anExceptionIsRetriedEverLaterAndARefusalIsAnAnswer() {
        world.createService(NAME, POLICY.withAttempts(4).withDelays(SECOND, SECOND.multipliedBy(3)));
        serve(world.client("east"), what -> {
            throw what.equals("bad") ? new Refusal("no") : new IllegalStateException("down");
        });
        assertThat(failureOf(lane("a").check("a"))).isEqualTo("UNKNOWN ServiceGaveUp");
        assertThat(attempts)
                .extracting(it -> (it.millis - attempts.getFirst().millis + 500) / 1000)
                .containsExactly(0L, 1L, 3L, 6L);
        assertThat(failureOf(lane("a").check("bad"))).isEqualTo("THREW Refusal");
        assertThat(failureOf(client.service(NAME, Tally.class, "a").add(1))).isEqualTo("NOT_RUN UnknownMethod");
        assertThat(attempts).hasSize(5);
    }

    @Test
    void onlyACallThatNoWorkerWasGivenFailsAsNotRun() {
        world.createService(NAME, POLICY.givingUpAfter(SECOND.multipliedBy(5)));
        Front front = client.await(office());
        Promise<String> taken = lane("a").check("taken");
        Promise<String> behind = lane("a").check("behind");
        takeAndHold().crash();
        assertThat(failureOf(front.pass("its caller ran"))).isEqualTo("THREW ServiceGaveUp");
        assertThat(failureOf(taken)).isEqualTo("UNKNOWN ServiceGaveUp");
        assertThat(failureOf(behind)).isEqualTo("NOT_RUN ServiceGaveUp");

        lane("a").note("nobody waits for this");
        world.run(SECOND.multipliedBy(6));
        assertThat(world.census().failures()).isOne();
    }

    @Test
    void anAttemptThatNeverEndsTimesOut() {
        world.createService(NAME, POLICY.withTimeout(SECOND).withAttempts(2));
        Promise<String> result = lane("a").check("a");
        takeAndHold();
        assertThatThrownBy(() -> client.await(result))
                .hasMessageContainingAll("attempt 2 ended with Timeout", "outcome unknown");
    }

    @Test
    void whatIsTooLargeOrFindsTheBacklogFullFailsAlone() {
        world.createService(NAME, POLICY.withBacklogBytes(1000));
        assertThat(failureOf(lane("a").check("x".repeat(5 << 20)))).isEqualTo("NOT_RUN TooLarge");
        Promise<String> large = lane("a").check("x".repeat(3 << 20));
        assertThat(failureOf(lane("a").check("y"))).isEqualTo("NOT_RUN ServiceFull");
        serve(world.client("east"), what -> Promise.of(what + what));
        assertThat(failureOf(large)).isEqualTo("THREW TooLarge");
        assertThat(client.await(client.renewService(NAME, Screening.class, "a").check("y")))
                .isEqualTo("yy");
    }

    @Test
    void aCallWhosePromisesOutgrowAMessageWhileItWaitsIsStillServed() {
        world.createService(NAME, POLICY);
        List<Deferred<byte[]>> parts =
                Stream.generate(() -> client.newPromise(byte[].class)).limit(5).toList();
        Promise<Integer> count =
                lane("a").measure(parts.stream().map(Deferred::promise).toList());
        world.run(SECOND);
        parts.forEach(part -> part.resolver().resolve(new byte[7 << 20]));
        world.run(SECOND.multipliedBy(20));
        serve(world.client("east"), Promise::of);
        assertThat(client.await(count)).isEqualTo(5);
    }

    @Test
    void statusNamesAServiceWithNoWorkerWhoseReferencesOutlastAnySession() {
        world.createService(NAME, POLICY);
        Front front = client.await(office());
        world.skip(Duration.ofDays(8));
        Promise<String> result = front.pass("a");
        world.run(SECOND.multipliedBy(6));
        world.leaderOf(kernel()).crash();
        world.run(SECOND.multipliedBy(5));
        assertThat(waitingWork())
                .singleElement()
                .asString()
                .matches(
                        "calls that the service screening has not answered: 1, the oldest for 1\\d s, because no worker takes its calls");
        world.skip(Duration.ofHours(1));
        world.settle();
        serve(world.client("east"), Promise::of);
        assertThat(client.await(result)).isEqualTo("a");
        world.run(SECOND);
        assertThat(waitingWork()).isEmpty();
    }

    @Test
    void aRestoredCallKeepsItsKeyAndIsNeverSaidNotToHaveRun(@TempDir Path folder) {
        world.createService(NAME, POLICY);
        lane("a").note("first");
        var _ = lane("a").check("second");
        world.run(SECOND);
        Client named = world.clientProcess("named", "east", options -> options.named("n"))
                .client();
        Promise<String> _ = named.once(
                "key", () -> named.service(NAME, Screening.class, "a").check("third"));
        world.run(SECOND);
        Restore backup = Backups.take(world, folder);
        serve(world.client("east"), Promise::of);
        world.settle();
        List<Attempt> before = List.copyOf(attempts);
        attempts.clear();

        world = World.plan().seed(2).regions("east").restoring(backup).start();
        client = world.clientProcess("named", "east", options -> options.named("n"))
                .client();
        takeAndHold();
        world.run(SECOND);
        assertThat(attempts).extracting(Attempt::id).containsExactly(before.get(0).id, before.get(1).id);
        client.await(client.frontDesk().configureService(NAME, POLICY.givingUpAfter(SECOND)));
        assertThat(failureOf(client.once("key", () -> lane("a").check("third"))))
                .isEqualTo("UNKNOWN ServiceGaveUp");
        assertThat(attempts).extracting(Attempt::what).doesNotContain("third");
    }

    @Test
    void aServiceWhoseKernelIsRetiredGoesOnWithoutRepeatingACall() {
        world.createService(NAME, POLICY);
        Client process = world.client("east");
        var answer = new CompletableFuture<String>();
        serve(process, _ -> process.promise(answer));
        Promise<String> result = lane("a").check("a");
        int first = kernel();
        assertThat(world.await(world.operator("east")
                        .ask(new AdminRequest.Amend(new MetadataChange.Retire(List.of(first), "")))))
                .isInstanceOf(AdminReply.Done.class);
        world.run(SECOND.multipliedBy(20));
        assertThat(kernel()).isNotEqualTo(first);
        answer.complete("done");
        assertThat(client.await(result)).isEqualTo("done");
        assertThat(attempts).hasSize(1);
    }

    @Test
    void endingAServiceFailsItsCallsAndEndsItsWorkers() {
        world.createService(NAME, POLICY);
        Client process = world.client("east");
        Worker worker = serve(process, _ -> process.promise(new CompletableFuture<>()));
        Promise<String> result = lane("a").check("a");
        world.run(SECOND);
        client.await(client.end(NAME));
        assertThat(failureOf(result)).startsWith("UNKNOWN");
        assertThatThrownBy(() -> world.await(worker.ended())).hasCauseInstanceOf(Failure.class);
        assertThat(client.await(client.frontDesk().services())).isEmpty();
    }

    @Test
    void statusForgetsAServiceThatHasEnded() {
        world.createService(NAME, POLICY);
        var _ = lane("a").check("a");
        world.run(SECOND.multipliedBy(6));
        assertThat(waitingWork()).hasSize(1);
        client.await(client.end(NAME));
        assertThat(waitingWork()).isEmpty();
    }

    @Test
    void aStoppedWorkerAnswersWhatItHasAndTakesNoMore() {
        world.createService(NAME, POLICY);
        Client process = world.client("east");
        var answer = new CompletableFuture<String>();
        Worker worker = serve(process, _ -> process.promise(answer));
        Promise<String> first = lane("a").check("first");
        var _ = lane("a").check("second");
        world.run(SECOND);
        world.after(SECOND.multipliedBy(5), () -> answer.complete("done"));
        world.await(worker.stop());
        assertThat(client.await(first)).isEqualTo("done");
        assertThat(attempts).hasSize(1);
    }

    @Test
    void callingServingAndConfiguringAreSeparateRights() {
        world.createService(NAME, POLICY);
        Client caller = clientWith("caller", "*");
        Client server = clientWith("server", "serve:screen*");
        assertThatThrownBy(() -> world.await(serve(caller, Promise::of).ended()))
                .hasMessageContaining("may not serve");
        assertThatThrownBy(() -> server.await(server.lookup(NAME, Screening.class)))
                .hasMessageContaining("NotAllowed");
        for (Client each : List.of(caller, server)) {
            assertThat(failureOf(each.frontDesk().configureService(NAME, POLICY)))
                    .endsWith("NotAllowed");
            assertThat(failureOf(each.frontDesk().createService("other", POLICY, Optional.empty())))
                    .endsWith("NotAllowed");
        }
        serve(server, Promise::of);
        assertThat(caller.await(caller.lookup(NAME, Screening.class).check("a")))
                .isEqualTo("a");
        Blueprint any = Blueprint.of(Counter.class);
        for (Service found :
                List.of(caller.lookup(NAME, Service.class), client.getOrCreate(NAME, Service.class, any))) {
            assertThat(failureOf(found.configure(POLICY))).isEqualTo("NOT_RUN UnknownMethod");
        }
    }

    @Test
    void aTokenThatListsItsMethodsCanServe() {
        world.createService(NAME, POLICY);
        serve(clientWith(new Grant("server", List.of(), List.of(Grant.SERVE + NAME), List.of("check"))), Promise::of);

        Promise<String> answer = client.lookup(NAME, Screening.class).check("a");

        assertThat(world.runUntil(answer::isSettled, Duration.ofSeconds(10))).isTrue();
        assertThat(answer.get()).isEqualTo("a");
    }

    @Test
    void aWorkersMessageGetsNoCallPastAListOfMethods() {
        world.createService(NAME, POLICY);
        Client caller = clientWith(new Grant("caller", List.of(), List.of(NAME), List.of("check")));
        Client both = clientWith(new Grant("both", List.of(), List.of(NAME, Grant.SERVE + "other"), List.of("check")));

        Promise<?> asCaller = caller.lookup(NAME, WorkerDesk.class).exchange(List.of(), 1, false);
        Promise<?> asWorker = both.lookup(NAME, WorkerDesk.class).exchange(List.of(), 1, false);
        world.run(SECOND.multipliedBy(5));

        assertThat(asCaller.failure().map(Failure::type)).contains("NotAllowed");
        assertThat(asWorker.failure().map(Failure::type)).contains("UnknownMethod");
    }

    @Test
    void aRestartedClientsKeyedCallGetsItsFirstAnswerHoweverItHoldsTheLane() {
        world.createService(NAME, POLICY);
        serve(world.client("east"), what -> Promise.of(what + attempts.size()));
        SimulatedClient process = world.clientProcess("named", "east", options -> options.named("n"));
        for (int run = 0; run < 2; run++) {
            client = process.client();
            Screening found = client.lookup(NAME, Screening.class);
            Screening object = client.await(client.lookup(NAME, Screening.class));
            Screening lane = lane("a");
            Tally passed = client.service(NAME, Tally.class, "passed");
            assertThat(client.await(client.once("found", () -> found.check("a"))))
                    .isEqualTo("a1");
            assertThat(client.await(client.once("object", () -> object.check("b"))))
                    .isEqualTo("b2");
            assertThat(client.await(client.once("lane", () -> lane.check("c")))).isEqualTo("c3");
            assertThat(failureOf(
                            Promise.of(client.once("argument", () -> lane("a").choose(passed)))))
                    .isEqualTo("none");

            Screening other = lane("b");
            assertThat(failureOf(client.once("lane", () -> other.check("c")))).isEqualTo("UNKNOWN KeyReused");
            process.restart();
        }
        assertThat(attempts).hasSize(3);
    }

    @Test
    void aFullBacklogBreaksTheReferenceSoThatNoLaterCallRunsInThePlaceOfTheRefusedOne() {
        world.createService(NAME, POLICY.withBacklogBytes(1000));
        Client process = world.client("east");
        serve(process, Promise::of);
        Client other = world.client("east");
        Screening bystander = other.await(other.service(NAME, Screening.class, "a"));
        Screening second = client.await(lane("a"));
        Screening flooded = client.await(client.renewService(NAME, Screening.class, "a"));
        List<Promise<String>> results = new ArrayList<>();
        for (int number = 0; number < 200; number++) {
            results.add(flooded.check("" + number));
            world.run(Duration.ofNanos(200_000));
        }
        world.settle();

        int ran = attempts.size();
        assertThat(results.subList(0, ran)).isNotEmpty().allMatch(Promise::succeeded);
        assertThat(results.subList(ran, 200)).map(this::failureOf).containsOnly("NOT_RUN ServiceFull");
        assertThat(failureOf(flooded.check("late"))).isEqualTo("NOT_RUN ServiceFull");
        assertThat(other.await(bystander.check("b"))).isEqualTo("b");
        assertThat(failureOf(second.check("on its other reference"))).isEqualTo("NOT_RUN ServiceFull");
        assertThat(failureOf(lane("a").check("asked again"))).isEqualTo("NOT_RUN ServiceFull");
        assertThat(client.await(client.renewService(NAME, Screening.class, "a").check("c")))
                .isEqualTo("c");
    }

    @Test
    void aChangeOfThePolicyReachesCallsThatRest() {
        Duration hour = Duration.ofHours(1);
        world.createService(NAME, POLICY.withDelays(hour, hour));
        serve(world.client("east"), _ -> {
            throw new IllegalStateException("down");
        });
        Promise<String> result = lane("a").check("a");
        world.run(SECOND);
        configure(POLICY.withDelays(SECOND.multipliedBy(10), SECOND.multipliedBy(10)));
        world.run(SECOND.multipliedBy(11));
        assertThat(attempts).hasSize(2);

        configure(POLICY.withDelays(hour, hour));
        world.run(SECOND.multipliedBy(30));
        configure(POLICY.withDelays(hour, hour).withAttempts(2));
        assertThat(world.runUntil(result::isSettled, SECOND)).isTrue();
        assertThat(failureOf(result)).isEqualTo("UNKNOWN ServiceGaveUp");
        assertThat(attempts).hasSize(2);
    }

    @Test
    void aCallThatHadNotReachedItsServiceAtTheBackupIsNeverSaidNotToHaveRun(@TempDir Path folder) {
        restoreACallThatIsOnItsWay(folder);
        configure(POLICY.givingUpAfter(SECOND).withBacklogBytes(1));
        Promise<String> certainty = client.lookup("gate", Gate.class).open();
        assertThat(client.await(certainty)).isEqualTo("UNKNOWN");

        lane("a").note("fills the backlog");
        assertThat(failureOf(lane("b").check("sent again"))).isEqualTo("UNKNOWN ServiceFull");
    }

    @Test
    void aCallThatHadNotReachedItsServiceAtTheBackupKeepsItsKey(@TempDir Path folder) {
        restoreACallThatIsOnItsWay(folder);
        serve(world.client("east"), Promise::of);
        client.await(client.lookup("gate", Gate.class).open());
        assertThat(attempts.get(1).id).isEqualTo(attempts.get(0).id);
    }

    @Test
    void oneCallersReferencesToALaneKeepItsOrder() {
        world.createService(NAME, POLICY);
        serve(world.client("east"), Promise::of);
        Screening kept = client.await(lane("a"));
        List.of(lane("a").check("first"), kept.check("second")).forEach(client::await);
        assertThat(attempts).extracting(Attempt::what).containsExactly("first", "second");
    }

    @Test
    void eachMessageOfAChainHasAKeyOfItsOwn() {
        world.createService(NAME, POLICY);
        Client process = world.client("east");
        List<UUID> keys = new ArrayList<>();
        process.serve(NAME, Link.class, () -> {
            keys.add(process.callId());
            return process.service(NAME, Link.class, "next");
        });
        Link first = client.lookup(NAME, Link.class);
        client.together(() -> List.of(first.next().next().next(), first.next())).forEach(client::await);
        assertThat(keys).hasSize(4).doesNotHaveDuplicates();
    }

    @Test
    void anAttemptThatWasGivenUpDoesNotEndAfterALaterCallOfItsLane() {
        checkTheOrderAfterAnAttemptOf(3);
    }

    @Test
    void aLaneWaitsForARunningAttemptThatANewPolicyGivesUp() {
        world.createService(NAME, POLICY.withTimeout(SECOND));
        Client process = world.client("east");
        serve(process, what -> what.equals("endless") ? process.promise(new CompletableFuture<>()) : Promise.of(what));
        var _ = lane("a").check("endless");
        Promise<String> next = lane("a").check("next");
        world.run(SECOND.multipliedBy(3));

        configure(POLICY.withTimeout(SECOND).withAttempts(1));

        assertThat(world.runUntil(next::isSettled, SECOND.multipliedBy(10))).isFalse();
        assertThat(client.await(next, SECOND.multipliedBy(60))).isEqualTo("next");
    }

    @Test
    void aLaneWaitsAMinuteForAnAttemptThatNeverEndsThoughItsLeaderChanges() {
        world.createService(NAME, POLICY.withTimeout(SECOND).withAttempts(1));
        Promise<String> next = callBehindAnEndlessAttempt(world.client("east"));
        world.leaderOf(kernel()).crash();
        assertThat(client.await(lane("b").check("other"))).isEqualTo("other");
        assertThat(world.runUntil(next::isSettled, SECOND.multipliedBy(40))).isFalse();
        assertThat(waitingWork()).singleElement().asString().contains("an attempt that still runs");
        assertThat(client.await(next, SECOND.multipliedBy(25))).isEqualTo("next");
    }

    @Test
    void aLaneDoesNotWaitForTheAttemptOfADeadWorker() {
        world.createService(NAME, POLICY.withTimeout(SECOND).withAttempts(2));
        SimulatedClient doomed = world.clientProcess("doomed", "east");
        Promise<String> next = callBehindAnEndlessAttempt(doomed.client());
        doomed.crash();
        serve(world.client("east"), Promise::of);
        assertThat(client.await(next, SECOND.multipliedBy(2))).isEqualTo("next");
    }

    private Promise<String> callBehindAnEndlessAttempt(Client process) {
        serve(process, what -> what.equals("endless") ? process.promise(new CompletableFuture<>()) : Promise.of(what));
        assertThat(failureOf(lane("a").check("endless"))).isEqualTo("UNKNOWN ServiceGaveUp");
        return lane("a").check("next");
    }

    private void checkTheOrderAfterAnAttemptOf(int seconds) {
        world.createService(NAME, POLICY.withTimeout(SECOND).withAttempts(1));
        Client process = world.client("east");
        List<String> effects = new ArrayList<>();
        serve(process, what -> {
            var done = new CompletableFuture<String>();
            world.after(SECOND.multipliedBy(what.equals("slow") ? seconds : 0), () -> {
                effects.add(what);
                done.complete(what);
            });
            return process.promise(done);
        });
        Screening lane = lane("a");
        List.of(lane.check("slow"), lane.check("later")).forEach(this::failureOf);
        world.run(SECOND.multipliedBy(seconds + 2));
        assertThat(effects).last().isEqualTo("later");
    }

    /** The old cluster makes the call after the backup. */
    private void restoreACallThatIsOnItsWay(Path folder) {
        world.createService(NAME, POLICY);
        Gate gate = client.await(client.create("gate", Gate.class, Blueprint.of(GatedCaller.class)));
        Restore backup = Backups.take(world, folder);
        serve(world.client("east"), Promise::of);
        client.await(gate.open());
        world = World.plan().seed(2).regions("east").restoring(backup).start();
        client = world.client("east");
    }

    private void configure(ServicePolicy policy) {
        client.await(client.frontDesk().configureService(NAME, policy));
    }

    private Client clientWith(String name, String pattern) {
        return clientWith(new Grant(name, false, List.of(pattern)));
    }

    private Client clientWith(Grant grant) {
        String name = grant.holder();
        var token = new Token(name, Tokens.digest(name), grant);
        world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Issue(token))));
        return world.clientProcess(name, "east", options -> options.withToken(name))
                .client();
    }

    private SimulatedClient takeAndHold() {
        SimulatedClient process = world.clientProcess("holder", "east");
        serve(process.client(), _ -> process.client().promise(new CompletableFuture<>()));
        world.runUntil(() -> !attempts.isEmpty());
        return process;
    }

    private Worker serve(Client process, Function<String, Promise<String>> method) {
        return process.serve(NAME, Screening.class, new Screening() {
            @Override
            public Promise<String> check(String what) {
                note(what);
                return method.apply(what);
            }

            @Override
            public Tally choose(Tally offered) {
                return offered;
            }

            @Override
            public Promise<Integer> measure(List<Promise<byte[]>> values) {
                return Promise.of(values.size());
            }

            @Override
            public void note(String what) {
                attempts.add(new Attempt(what, process.callId(), world.now().toEpochMilli()));
            }
        });
    }

    private Front office() {
        return client.create("office", Front.class, Blueprint.of(Office.class));
    }

    private Screening lane(String lane) {
        return client.service(NAME, Screening.class, lane);
    }

    private int kernel() {
        return client.await(client.list(NAME, "", 1)).getFirst().kernel();
    }

    private String failureOf(Promise<?> result) {
        world.runUntil(result::isSettled);
        return result.failure()
                .map(failure -> failure.certainty() + " " + failure.type())
                .orElse("none");
    }

    private List<String> waitingWork() {
        return new Health(
                        (AdminReply.Reports) world.await(world.operator("east").ask(new AdminRequest.Status())))
                .waitingWork();
    }
}
