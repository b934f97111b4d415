package dev.vatline.client;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Directory;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Limits;
import dev.vatline.platform.Dialer;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.values.Outcomes;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.HostDirectory;
import dev.vatline.values.service.LaneName;
import dev.vatline.values.topic.Subscriber;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A vat outside the cluster. Calls on its references return at once, and their results can be called and passed before
 * they exist:
 *
 * {@snippet :
 * try (Client client = Client.connect(options)) {
 *     Bank bank = client.lookup("oslo", Bank.class);
 *     Account ann = bank.open("ann"), bob = bank.open("bob"); // nothing has waited yet
 *     ann.deposit(500);
 *     long left = client.await(ann.pay(bob, 200));
 * }
 * }
 *
 * <p>Any thread can use a client and its references. When a node fails, the client finds the next leader by itself, and
 * no call is lost, repeated or reordered. When too much is waiting to be saved, a call blocks until there is room.
 */
public final class Client implements Directory, AutoCloseable {
    private final Incarnation session;
    private final Lifecycle lifecycle;
    private final Loop loop;
    private final Supplier<Relay> secondSessions;
    private final Environment environment;
    private final ProgramWaits waits;
    private final Blocks blocks;
    private final Offers offers;
    private final Lanes lanes;
    private final HostDirectory directory;

    private Client(ClientOptions options, Environment environment) {
        session = new Incarnation(options, environment);
        loop = environment.loop();
        this.environment = environment;
        lifecycle = new Lifecycle(options, environment, session);
        secondSessions = () -> new Relay(
                options.named(null).onKernel(session.route.kernel()),
                environment.loop(),
                environment.dialer(),
                environment.random(),
                Limits.PACKET_BYTES);
        waits = new ProgramWaits(session, environment);
        blocks = new Blocks(session.scope);
        offers = new Offers(session, waits);
        lanes = new Lanes(session.scope);
        directory = session.scope.directory();
        lifecycle.start();
    }

    /**
     * Connects over TLS, and waits until the session has started.
     *
     * @throws Failure if the cluster refuses the client, or does not answer within its {@linkplain
     *     ClientOptions#patience patience}
     */
    public static Client connect(ClientOptions options) {
        NettyVersion.require(Client.class.getClassLoader());
        Client client = new Client(options, RealThreads.environment(options));
        client.lifecycle.limitStart();
        try {
            client.waits.stall(client.session.ready);
        } catch (Failure failure) {
            client.abort();
            throw failure;
        }
        return client;
    }

    /**
     * A client with no threads of its own, whose every step can be reproduced. It can be used at once, while it
     * connects. Callbacks and exported objects run on the loop, and only {@link #release} and {@link #close} release
     * references.
     */
    public static Client open(ClientOptions options, Loop loop, Dialer dialer, RandomGenerator random, Waiter waiter) {
        return new Client(options, new Environment(loop, dialer, random, new LoopThreads(loop, waiter)));
    }

    @Override
    public <T extends Remote> T lookup(String name, Class<T> type) {
        return new Lookup(name, "", null).ask(() -> directory.lookup(name, type), session.scope);
    }

    @Override
    public <T extends Remote> T service(String name, Class<T> type, String lane) {
        return lane(name, type, lane, false);
    }

    @Override
    public <T extends Remote> T renewService(String name, Class<T> type, String lane) {
        return lane(name, type, lane, true);
    }

    private <T extends Remote> T lane(String name, Class<T> type, String lane, boolean renews) {
        Supplier<T> question = () -> directory.service(name, type, lane);
        return new Lookup(name, lane, lanes.join(new LaneName(name, lane), renews, question))
                .ask(question, session.scope);
    }

    @Override
    public <T extends Remote> T create(String name, Class<T> type, Blueprint blueprint) {
        return directory.create(name, type, blueprint);
    }

    @Override
    public <T extends Remote> T getOrCreate(String name, Class<T> type, Blueprint blueprint) {
        return directory.getOrCreate(name, type, blueprint);
    }

    @Override
    public Promise<List<Entry>> list(String prefix, String after, int limit) {
        return directory.list(prefix, after, limit);
    }

    @Override
    public Promise<Void> end(String name) {
        return directory.end(name);
    }

    /**
     * Waits for a promise's value.
     *
     * @throws Failure if the promise fails
     */
    public <T extends @Nullable Object> T await(Promise<T> promise) {
        return waits.await(promise, null);
    }

    /** Waits for the object that a reference stands for. Calling it needs no such wait. */
    public <R extends Remote> R await(R reference) {
        return waits.await(Promise.of(reference), null);
    }

    /** Gives up with a {@link Failure} of type {@code Timeout}. That cancels nothing: the promise can be awaited again. */
    public <T extends @Nullable Object> T await(Promise<T> promise, Duration timeout) {
        return waits.await(promise, timeout);
    }

    /** As {@link #await(Promise, Duration)}, for a reference. */
    public <R extends Remote> R await(R reference, Duration timeout) {
        return waits.await(Promise.of(reference), timeout);
    }

    /**
     * A promise as a future. Futures complete on one thread, in the order in which their promises settled. A slow
     * callback delays later callbacks, and nothing else.
     */
    public <T extends @Nullable Object> CompletableFuture<T> future(Promise<T> promise) {
        return waits.future(promise);
    }

    /** As {@link #future(Promise)}, for a reference. */
    public <R extends Remote> CompletableFuture<R> future(R reference) {
        return waits.future(Promise.of(reference));
    }

    /**
     * Completes when everything sent so far is saved, and so will run whatever happens to this process. It fails if the
     * session ends first, or if a request that this thread made since it last asked was refused. It also fails once, with
     * {@code NotSaved}, for another thread's refused send with no result, unless that thread has been told.
     */
    public CompletableFuture<Void> saved() {
        CompletableFuture<Void> saved = waits.whenSaved();
        return waits.forProgram(saved, saved::join);
    }

    /** Waits for {@link #saved}. */
    public void awaitSaved() {
        waits.stall(waits.whenSaved());
    }

    /**
     * Resolves when this client has less than half of the cluster's soft limit under way, that is, sent and not yet
     * delivered. A producer that waits for it between batches, each under the other half, is never slowed or cut for what
     * it has under way. It still goes no faster than its receiver, and shares the cap between two kernels.
     */
    public Promise<Void> room(Remote reference) {
        return offers.room(reference);
    }

    /**
     * Sends the calls that a block makes as one request: all are saved, or none. Only the result that the block returns
     * is kept (or the results, if it returns a collection). The others still carry their calls, and their failures, but
     * cannot be used after the block. That makes them cheap: {@code together(() -> bank.via("a").via("b").audit())}
     * travels as one frame. If the block throws, nothing is sent.
     */
    public <T extends @Nullable Object> T together(Supplier<T> block) {
        return blocks.run(null, block);
    }

    /**
     * As {@link #together}, unless the session has already seen the key. Then the calls are skipped, and the result is
     * that of the first request. In a {@linkplain ClientOptions#named lasting session} this makes it safe for a restarted
     * process to send again whatever it is not sure of. If the first request had other targets, methods or arguments, the
     * result fails with {@code KeyReused}. That is {@code UNKNOWN} if the two cannot be compared, as with another process's
     * unpublished objects and undecided promises.
     *
     * <p>It first waits until the promises from outside the block have settled, and later callbacks wait with it. Those promises
     * must not depend on the block, or on what this thread does next. It does not wait for the result.
     *
     * @throws Failure of type {@code Timeout} if that wait takes five minutes. This attempt has then sent nothing.
     * @throws IllegalStateException if it would wait for a promise that this thread has made and not decided
     */
    public <R extends Remote> R once(String key, Supplier<R> block) {
        return once(key, OnceWait.USUAL_TIMEOUT, block);
    }

    /** As {@link #once(String, Supplier)}, with another limit on its wait for promises. */
    public <R extends Remote> R once(String key, Duration timeout, Supplier<R> block) {
        ClientOptions.checkKey("an idempotency key", key);
        return blocks.run(
                new Blocks.Key(key, draft -> new OnceWait(session, environment, draft, timeout).run()), block);
    }

    /**
     * The result of the first request that had a key, whatever that request was. It sends no call. It fails with {@code NoSuchKey} if
     * the session does not have the key, and needs cluster version 6.
     */
    public <T> Promise<T> resultOf(String key, Class<T> type) {
        ClientOptions.checkKey("an idempotency key", key);
        return offers.resultOf(key, type);
    }

    /** As {@link #resultOf(String, Class)}, for a generic type. */
    public <T extends @Nullable Object> Promise<T> resultOf(String key, TypeToken<T> type) {
        ClientOptions.checkKey("an idempotency key", key);
        return offers.resultOf(key, type.type);
    }

    /** Makes the block's calls, and all that they cause, part of the trace that a W3C {@code traceparent} names. */
    public <T extends @Nullable Object> T traced(String traceparent, Supplier<T> block) {
        return session.scope.traced(TraceParent.parse(traceparent), block);
    }

    /**
     * A reference to an object in this process. An object with one remote interface can also just be passed. All calls
     * on a client's objects run on one thread, in order. The references break when this client ends.
     */
    public <R extends Remote> R export(Class<R> type, R object) {
        return offers.export(type, object);
    }

    /**
     * Exports an object under a label. In a {@linkplain ClientOptions#named lasting session} its references outlive this
     * process: calls wait in the cluster until the next process publishes an object under the label. That one gets every
     * unanswered call again, in order and with the same {@link #callId}.
     */
    public <R extends Remote> R publish(String label, Class<R> type, R object) {
        ClientOptions.checkKey("a label", label);
        return offers.publish(label, type, object);
    }

    /** As {@link #serve(String, Class, Remote, int)}, with up to 16 calls at once. */
    public <R extends Remote> Worker serve(String service, Class<R> type, R object) {
        return serve(service, type, object, Worker.USUAL_ROOM);
    }

    /**
     * Makes this process one of a service's workers. Each call runs on a virtual thread of its own, and may be repeated with the same
     * {@link #callId}. What the method returns is the answer, and so is a {@code Refusal} or a {@link Failure} that it throws. After any
     * other exception the call is attempted again.
     */
    public <R extends Remote> Worker serve(String service, Class<R> type, R object, int atOnce) {
        if (atOnce < 1) {
            throw new IllegalArgumentException("a worker must take at least one call at once");
        }
        return startWorker(service, type, object, Worker.Role.ofProgram(atOnce, Worker.Task.SERVES));
    }

    private <R extends Remote> Worker startWorker(String service, Class<R> type, R object, Worker.Role role) {
        var attempts = new MethodAttempts(session, environment.threads(), Offers.target(type, object));
        return Worker.start(session, loop, service, role, attempts)
                .vouchedForBy(new SecondLine(loop, service, secondSessions));
    }

    /**
     * Makes this process a reader for a service that subscribes to topics. The handler gets batches, several at once if they are from
     * different kernels. Returning acknowledges a batch, and after any exception it comes again. See docs/develop/events.md.
     */
    public <T> Worker subscribe(String service, Class<T> type, EventHandler<T> handler) {
        Subscriber reader = batch -> {
            try {
                handler.handle(batch.events(type, session.scope));
                return Promise.done();
            } catch (Exception error) {
                throw new IllegalStateException("a batch of " + batch.topic() + " was not taken: " + error, error);
            }
        };
        return startWorker(
                service, Subscriber.class, reader, Worker.Role.ofProgram(Worker.USUAL_ROOM, Worker.Task.READS));
    }

    /** In an exported or a worker's method, the id of its call. It is the same on every delivery, and no other call has it, even in another restore. */
    public UUID callId() {
        UUID call = session.scope.caller().call;
        if (call == null) {
            throw new IllegalStateException("this thread is not running a method of one of this client's objects");
        }
        return call;
    }

    /**
     * In a worker's method, the lane of its call and its place there. An attempt that was given up can still be running when later
     * calls of its lane are. Store the highest number with each change, and refuse a lower one.
     */
    public LanePosition lanePosition() {
        LanePosition position = session.scope.caller().position;
        if (position == null) {
            throw new IllegalStateException(
                    "this thread is not running a worker's method, or a node of release 0.5.0 leads the service");
        }
        return position;
    }

    /**
     * A promise that can be passed on now, and decided later. It breaks if this client ends first. Its type is that of the
     * parameter as which its resolver is first passed. Until then the resolver is refused in a blueprint or a result.
     */
    public <T extends @Nullable Object> Deferred<T> newPromise() {
        return offers.newPromise(null);
    }

    /** As {@link #newPromise()}, with a stated type, so that its resolver can go anywhere. */
    public <T> Deferred<T> newPromise(Class<T> type) {
        return offers.newPromise(type);
    }

    /** As {@link #newPromise(Class)}, for a generic type. */
    public <T extends @Nullable Object> Deferred<T> newPromise(TypeToken<T> type) {
        return offers.newPromise(type.type);
    }

    /**
     * A promise that settles as the stage does. When an exported method returns it, the call stays unanswered until
     * then, and so is delivered again if this process dies.
     */
    public <T extends @Nullable Object> Promise<T> promise(CompletionStage<T> stage) {
        return offers.promise(stage);
    }

    /**
     * Lets go of a reference, promise or resolver now, without waiting for the garbage collector. It cannot be used
     * again, and neither can the references that only its value brought. Calls that were sent still run.
     */
    public void release(Object reference) {
        offers.release(reference);
    }

    /** For tools that deploy programs and administer vats. */
    public FrontDesk frontDesk() {
        return directory.frontDesk();
    }

    /** For tools that print results as JSON. From now on, a time that is read as plain data always has its seconds. */
    public void readForJson() {
        session.scope.readsForJson = true;
    }

    /** The kernel that has this client's session. */
    public int kernel() {
        waits.stall(session.ready);
        return session.route.kernel();
    }

    /** The cluster's nodes and kernels, as this client last heard. */
    public ClusterMap clusterMap() {
        waits.stall(session.ready);
        return session.route.map();
    }

    /**
     * Completes with the reason when this client is over: it was closed, refused or cut, or its session expired or was
     * taken over. Its unsettled promises have then failed with their outcome unknown, and later calls do not run.
     */
    public CompletableFuture<Failure> ended() {
        return waits.forProgram(session.ended, () -> Outcomes.toFailure(session.ended.join()));
    }

    /**
     * Waits until everything sent is saved, and then releases all that this client holds. It does not wait for results,
     * and an interrupt does not cut it short.
     *
     * @throws Failure the first time, if a send is not known to be saved: its {@linkplain ClientOptions#patience patience}
     *     ran out, the session ended first, or a send with no result was refused and {@link #saved} has not said so
     */
    @Override
    public void close() {
        lifecycle.close(session.scope.caller().call != null);
    }

    /** Stops without a word to the cluster, as a crash would. The session stays until it expires or is taken over. */
    public void abort() {
        lifecycle.abort();
    }
}
