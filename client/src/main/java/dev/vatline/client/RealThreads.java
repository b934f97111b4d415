package dev.vatline.client;

import dev.vatline.platform.Dialer;
import dev.vatline.platform.inject.Injection;
import dev.vatline.platform.netty.NettyLoop;
import dev.vatline.platform.netty.NettyNetwork;
import dev.vatline.platform.tls.Tls;
import dev.vatline.values.Outcomes;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The threads of a client in a real process. None of the program's code runs on its loop. */
final class RealThreads implements Environment.Threads {
    private final NettyLoop loop;

    private final Executor callbacks = new CallbackThread();

    private final ExecutorService objects = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("vatline-client-objects").daemon().factory());

    private RealThreads(NettyLoop loop) {
        this.loop = loop;
    }

    static Environment environment(ClientOptions options) {
        Path authority = options.authority();
        if (authority == null) {
            throw new IllegalArgumentException("a client needs the file of the cluster's certificate authority");
        }
        Tls tls = Tls.forClient(authority);
        Path conditions = options.conditions();
        Injection injection = conditions == null
                ? null
                : new Injection(conditions, ClientFailures.ORIGIN, Objects.requireNonNullElse(options.region(), ""));
        Dialer dialer = new NettyNetwork(tls, injection, null, FreshAddresses.unlessChosen());
        NettyLoop loop = NettyLoop.start("vatline-client");
        return new Environment(loop, dialer, new SecureRandom(), new RealThreads(loop));
    }

    @Override
    public Executor callbacks() {
        return callbacks;
    }

    @Override
    public Executor objects() {
        return objects;
    }

    @Override
    public Runnable start(Runnable task) {
        return Thread.startVirtualThread(task)::interrupt;
    }

    @Override
    public void block(CompletableFuture<?> done) {
        try {
            done.get();
        } catch (ExecutionException _) {
            // The caller reads the failure from the future.
        } catch (InterruptedException _) {
            throw interrupted();
        }
    }

    @Override
    public void blockUninterruptibly(CompletableFuture<?> done) {
        var _ = done.exceptionally(_ -> null).join();
    }

    /** Later callbacks go ahead of one that waits for a future, and not of one that waits for a latch. */
    @Override
    public void stall(CompletableFuture<?> done) {
        if (done.isDone()) {
            return;
        }
        var latch = new CountDownLatch(1);
        var _ = done.whenComplete((_, _) -> latch.countDown());
        try {
            latch.await();
        } catch (InterruptedException _) {
            throw interrupted();
        }
    }

    private static RuntimeException interrupted() {
        Thread.currentThread().interrupt();
        return Outcomes.toFailure(ClientFailures.unknown("Interrupted", "the thread was interrupted while it waited"));
    }

    @Override
    public boolean mayPace() {
        return true;
    }

    @Override
    public boolean collects() {
        return true;
    }

    @Override
    public void shutDown() {
        objects.shutdown();
        Thread.ofVirtual().start(loop::close);
    }
}
