package dev.vatline.kernel.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Surroundings;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.wire.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Three kernels, 40 ms apart, whose vats do what a test says. It is for what random programs never reach. */
public final class Script {
    public final Rig rig;

    /** A client of kernel 0. */
    public final Caller client;

    /** The start of each message that had no handler, in the order of their turns. */
    public final List<String> seen = new ArrayList<>();

    private final Map<String, Consumer<Play>> handlers = new HashMap<>();
    private final List<Caller> callers = new ArrayList<>();
    private final Map<String, Integer> vats = new HashMap<>();

    public Script() {
        this(Settings.DEFAULT);
    }

    public Script(Settings settings) {
        this(settings, 3);
    }

    public Script(Settings settings, int kernels) {
        this(settings, kernels, Versions.OF_RELEASE.newest());
    }

    public Script(Settings settings, int kernels, int clusterVersion) {
        this(settings, kernels, clusterVersion, Surroundings.NONE);
    }

    public Script(Settings settings, int kernels, int clusterVersion, Surroundings surroundings) {
        rig = new Rig(1, kernels, Set.of(), settings, clusterVersion, _ -> new Programs() {
            @Override
            public Turn run(Delivery delivery) {
                return Script.this.run(delivery);
            }

            @Override
            public Surroundings surroundings() {
                return surroundings;
            }
        });
        client = caller(0, "main", false);
    }

    public void on(String word, Consumer<Play> handler) {
        handlers.put(word, handler);
    }

    public Kernel kernel(int id) {
        return rig.machines.get(id).kernel();
    }

    public Caller caller(int kernel, String session, boolean lasting) {
        callers.add(new Caller(rig, kernel, session, lasting));
        return callers.getLast();
    }

    /** Makes a vat, and returns its first object, which {@link #client} holds. */
    public long vat(String name, int kernel) {
        vats.put(name, kernel);
        return client.await(client.call(Names.host(kernel), Registry.make(name, "state")))
                .references()[0];
    }

    /** Gives another client a vat's first object. */
    public long find(Caller caller, String name) {
        return caller.await(caller.call(Names.host(vats.get(name)), Registry.find(name)))
                .references()[0];
    }

    public void end(String name) {
        client.await(client.call(Names.host(vats.get(name)), Registry.end(name)));
    }

    /** Starts to move a vat, and returns the promise of its arrival. */
    public long move(long root, int from, int to) {
        return client.call(Names.host(from), Registry.move(root, to));
    }

    public void settle() {
        rig.clock.runFor(1000);
        rig.lull();
    }

    /** Ends every vat and session, and demands that nothing is left. */
    public void finish() {
        settle();
        Leftovers.recount(rig);
        Caller sweeper = caller(0, "sweeper", false);
        vats.forEach((name, kernel) -> sweeper.await(sweeper.call(Names.host(kernel), Registry.end(name))));
        callers.forEach(caller -> caller.line.leave());
        rig.clock.runFor(2 * rig.settings.lastingSessionMillis());
        for (Machine machine : rig.machines) {
            machine.use(kernel -> kernel.failures().forEach(failure -> kernel.dismiss(failure.id())));
        }
        settle();
        Leftovers.demandNone(rig);
    }

    private Turn run(Delivery delivery) {
        byte[] bytes = delivery.message().bytes();
        String start = new String(bytes, 0, Math.min(bytes.length, 24), UTF_8).trim();
        Consumer<Play> handler = handlers.get(start.split(" ", 2)[0]);
        if (handler == null && Names.isHost(delivery.object())) {
            return Registry.run(delivery);
        }
        Play play = new Play(delivery);
        if (handler == null) {
            seen.add(start);
        } else {
            handler.accept(play);
        }
        return play.outcome instanceof Outcome.Failure failure
                ? play.isParked ? Turn.parked(failure) : Turn.failed(failure)
                : new Turn(play.acts, play.outcome).deciding(play.resolver);
    }
}
