package dev.vatline.client;

import dev.vatline.api.Failure;
import dev.vatline.api.Remote;
import dev.vatline.platform.Dialer;
import dev.vatline.platform.Loop;
import dev.vatline.values.NameHandle;
import dev.vatline.values.NamesOnly;
import dev.vatline.values.Outcomes;
import dev.vatline.values.RemoteType;
import dev.vatline.values.Scope;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.HostDirectory;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.service.WorkerDesk.Job;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Trace;
import dev.vatline.wire.Value;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A client for a program that speaks for somebody else, such as a gateway. It knows no interfaces, never blocks, and is
 * used only on its loop. References are counted and not collected: the result of a call comes with one copy, which holds
 * the references inside its value, and {@link #keep} takes another.
 */
public final class Relay {
    /** An object of the party that the relay speaks for. */
    public interface Guest extends Remote {
        /** Calls come in order. The references in a message are held until it has been answered. */
        void called(long call, Value message, Consumer<Outcome> answer);

        /** Nothing in the cluster refers to it any more. It must not use the relay before it returns. */
        void collected();
    }

    /** Attempts calls at a service's endpoint. Neither they nor their answers have references. */
    public interface Poster {
        /**
         * Starts an attempt, and never blocks.
         *
         * @param done takes the outcome on any thread, and whether that is final
         */
        Worker.Attempt post(ServicePolicy.Endpoint endpoint, Job job, Value message, BiConsumer<Outcome, Boolean> done);
    }

    private final Loop loop;
    private final Incarnation session;
    private final Lifecycle lifecycle;
    private final HostDirectory directory;

    /**
     * It can be used at once, while it connects. It ends if it has no session within its patience.
     *
     * @param mostPacketBytes what a node will read. A request that comes near it is refused, and the session goes on.
     */
    public Relay(ClientOptions options, Loop loop, Dialer dialer, RandomGenerator random, int mostPacketBytes) {
        var environment = new Environment(loop, dialer, random, new LoopThreads(loop, _ -> {}));
        this.loop = loop;
        session = new Incarnation(options, environment);
        session.scope.isOfRelay = true;
        session.scope.readsForJson = true;
        session.binder.notesPipelines = true;
        // The rest is for the acts around the values, and for earlier requests in the same packet.
        session.binder.mostValueBytes = mostPacketBytes / 4L * 3;
        lifecycle = new Lifecycle(options, environment, session);
        directory = session.scope.directory();
        lifecycle.start();
        lifecycle.limitStart();
    }

    /** Null for a header that is missing or malformed, which the W3C asks receivers to ignore. */
    public static @Nullable Trace trace(@Nullable String traceparent) {
        try {
            return traceparent == null ? null : TraceParent.parse(traceparent);
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    /** Has the maps that it sends dated by the cluster's time, so that a later version of a program can migrate them. */
    public Relay datingBy(LongSupplier clusterMillis) {
        session.scope.jsonClock = clusterMillis;
        return this;
    }

    /** Whether a result that another kernel has committed may be shown before earlier ones that its own kernel has yet to commit. */
    public void showInAnyOrder(boolean isUnordered) {
        session.onLoop(() -> session.showInAnyOrder(isUnordered));
    }

    public Scope scope() {
        return session.scope;
    }

    public FrontDesk frontDesk() {
        return directory.frontDesk();
    }

    /** That of any kernel's host. Requests to different hosts have no order. */
    public FrontDesk frontDesk(int kernel) {
        return new HostDirectory(session.scope, kernel, "").frontDesk();
    }

    /** As {@link Client#together}. */
    public <T extends @Nullable Object> T together(Supplier<T> block) {
        return new Blocks(session.scope).run(null, block);
    }

    /** As {@link Client#traced}. */
    public <T extends @Nullable Object> T traced(@Nullable Trace trace, Supplier<T> block) {
        return session.scope.traced(trace, block);
    }

    /** Serves a service that has an endpoint. */
    public Worker serve(String service, Poster poster, CallMemory memory) {
        var role = new Worker.Role(ServicePolicy.MOST_CONCURRENCY, memory, Worker.Task.POSTS);
        return Worker.start(session, loop, service, role, (job, policy, done) -> {
            if (!job.message().references().isEmpty()) {
                done.report(
                        ClientFailures.notRun(
                                "UnsupportedType", "a call that is posted can have no reference or promise"),
                        List.of(),
                        true);
                return () -> CompletableFuture.completedFuture(null);
            }
            return poster.post(
                    policy.endpoint().orElseThrow(),
                    job,
                    job.message().unpack(session.scope),
                    (outcome, isFinal) -> done.report(outcome, List.of(), isFinal));
        });
    }

    /** It comes with one copy. */
    public NameHandle export(Guest guest) {
        return session.scope.export(new ExportedObject.Target(guest, RemoteType.of(Remote.class)));
    }

    public void keep(NameHandle handle) {
        session.scope.own(handle).claim.borrowed++;
    }

    /** Gives back one copy. Calls that were sent still run. */
    public void drop(NameHandle handle) {
        session.scope.intake.submit(new Work.Drop(session.scope.own(handle)));
    }

    /** Runs a task on the loop once a promise has settled. Tasks run in the order in which their promises did. */
    public void whenSettled(NameHandle promise, Runnable task) {
        later(session.scope.own(promise).whenSettled(), task);
    }

    /** A promise's outcome. Unlike asking the {@link #scope}, this does not count as a look at its failure. */
    public @Nullable Outcome peek(NameHandle promise) {
        return session.scope.own(promise).outcome();
    }

    /**
     * Names of promises that cannot settle before a guest's call is answered. There are none until the cluster has said, which the
     * first use asks it to.
     */
    public List<Long> dependentsOf(long call) {
        return session.dependentsOf(call);
    }

    /** Such names for an unsettled promise, and for those that its call is pipelined on. */
    public LongStream neededBy(NameHandle promise) {
        Held held = session.scope.own(promise);
        return held.isUnsettled()
                ? LongStream.concat(LongStream.of(held.claim.kernelName), LongStream.of(held.pipeline))
                : LongStream.empty();
    }

    /** Whether more may be sent. If not, the task runs once more may. */
    public boolean hasRoom(Runnable task) {
        CompletableFuture<Void> room = session.scope.intake.room();
        if (room != null) {
            later(room, task);
        }
        return room == null;
    }

    /** About the size of what it has sent, and the cluster has not saved. */
    public long unsavedBytes() {
        return session.scope.intake.unsavedBytes();
    }

    /** Has the cluster keep further results and calls, beyond the few megabytes that are under way. */
    public void holdBack(boolean isHeld) {
        session.onLoop(() -> session.holdEvents(isHeld));
    }

    /** Tells when all that was sent is saved or refused: with null, or with why the session ended first. */
    public void whenSaved(Consumer<@Nullable Failure> then) {
        whenSaved(new Caller(), then);
    }

    /** Sends something that has no result, and tells when it is saved: with null, or with why it may not be. */
    public void confirm(Runnable send, Consumer<@Nullable Failure> then) {
        Caller caller = new Caller();
        session.scope.runAs(caller, send);
        whenSaved(caller, then);
    }

    private void whenSaved(Caller caller, Consumer<@Nullable Failure> then) {
        var _ = session.scope
                .whenSaved(caller)
                .whenComplete((_, failure) -> loop.execute(() -> then.accept((Failure) failure)));
    }

    /** As {@link Client#ended}. The tasks of the promises that the end broke run first. */
    public void whenEnded(Consumer<Failure> then) {
        later(session.ended, () -> then.accept(Outcomes.toFailure(session.ended.join())));
    }

    /** Ends the session once all that was sent is saved. */
    public void close() {
        session.onLoop(() -> {
            var _ = session.deliveries.stop();
            lifecycle.giveUpLater();
            session.holdEvents(false);
            session.leave();
        });
    }

    private void later(CompletableFuture<?> event, Runnable task) {
        var _ = event.thenRun(() -> loop.execute(task));
    }

    /** Reads a kept result, as this session would read the call's own. */
    public @Nullable Object read(FrontDesk.Unheld result) {
        return NamesOnly.read(result, session.scope.unclearNames);
    }
}
