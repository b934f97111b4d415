package dev.vatline.simulator;

import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.client.Waiter;
import dev.vatline.platform.Loop;
import dev.vatline.simulator.machine.SimulatedProcess;
import dev.vatline.simulator.network.Host;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A machine outside the cluster that runs the real {@link Client}. */
public final class SimulatedClient {
    /** Ends the program's wait in a client whose process has been killed. */
    public static final class Died extends IllegalStateException {
        private Died(String process) {
            super("the process of the client " + process + " has been killed");
        }
    }

    private final Host host;
    private final ClientOptions options;
    private final Supplier<SimulatedProcess> processes;
    private final RandomGenerator random;
    private final Waiter waiter;
    private final Trace trace;
    private SimulatedProcess process;
    private Loop loop;
    private Client client;
    private CompletableFuture<?> ended;
    private CompletableFuture<?> saved = CompletableFuture.completedFuture(null);

    SimulatedClient(Host host, ClientOptions options, Engine engine, Calendar calendar, Waiter waiter) {
        this.host = host;
        this.options = options;
        this.processes = calendar::newProcess;
        this.random = engine.newRandom();
        this.waiter = waiter;
        this.trace = engine.trace();
        launch();
    }

    /** The client of the latest process. */
    public Client client() {
        return client;
    }

    public Host host() {
        return host;
    }

    /** The loop of the latest process. Tasks on it die with that process. */
    public Loop loop() {
        return loop;
    }

    /** Whether the latest process has been killed. */
    public boolean isDead() {
        return process.isDead();
    }

    /** Kills the process. Its session stays until it expires, or until a later process takes it over by name. */
    public void crash() {
        trace.note(this + " crashes");
        process.kill();
        host.processDied();
    }

    /** Starts a new process with the same options, after killing any old one. */
    public Client restart() {
        if (!process.isDead()) {
            crash();
        }
        trace.note(this + " restarts");
        launch();
        return client;
    }

    @Override
    public String toString() {
        return host.name();
    }

    /** Whether what had been sent by the time of the last question is still not saved. */
    boolean isBusy() {
        if (process.isDead() || ended.isDone()) {
            return false;
        }
        if (!saved.isDone()) {
            return true;
        }
        saved = client.saved();
        return false;
    }

    private void launch() {
        process = processes.get();
        loop = process.newLoop();
        SimulatedProcess own = process;
        client = Client.open(options, loop, host, random, done -> {
            waiter.waitUntil(() -> done.getAsBoolean() || own.isDead());
            if (!done.getAsBoolean()) {
                throw new Died(host.name());
            }
        });
        ended = client.ended();
        saved = client.saved();
    }
}
