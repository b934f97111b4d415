package dev.vatline.simulator.random;

import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.oracle.Event;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import dev.vatline.oracle.Step;
import dev.vatline.oracle.program.Actor;
import dev.vatline.oracle.program.Temperament;
import dev.vatline.oracle.program.Troupe;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.simulator.random.Performer.Parcel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Random programs in the real client library. */
final class Outsider extends ApiVoice {
    /** In runs that lose kernels, the vat that meets clients' objects. Nobody passes it on, so no call to it is stranded. */
    static final String REGISTRAR = "registrar";

    private static final Result NOTHING = new Result.Data("");

    final Client client;
    private final Troupe troupe = new Troupe(this, this::export);
    private final SimulatedClient process;
    private final boolean sendsTogether;
    private final Performer acquaintance;
    private final List<Event> events = new ArrayList<>();
    private final List<Ref> newResults = new ArrayList<>();
    private final Set<Ref> watched = new HashSet<>();
    private final Set<Ref> readAtRest = new HashSet<>();

    /** When each reference that first came in an outcome was found there. */
    private final Map<Ref, Long> foundMillis = new HashMap<>();

    private boolean isDying;

    /**
     * @param sendsTogether whether each turn is one request that keeps only the results that it needs
     * @param acquaintance an object in a vat that lasts the whole run
     */
    Outsider(Recorder recorder, SimulatedClient process, boolean sendsTogether, Performer acquaintance) {
        super(recorder);
        this.process = process;
        this.sendsTogether = sendsTogether;
        this.acquaintance = acquaintance;
        client = process.client();
    }

    /** Starts a client that looks up two vats, and whose program then spreads its own object among them. */
    static Outsider join(Recorder recorder, SimulatedClient process, boolean sendsTogether, Setting setting) {
        Client client = process.client();
        List<Performer> vats = List.of(client.lookup("v0", Performer.class), client.lookup("v1", Performer.class));
        Outsider outsider = new Outsider(
                recorder,
                process,
                sendsTogether,
                setting.chores().contains(Chore.ABANDON)
                        ? client.await(client.lookup(REGISTRAR, Performer.class))
                        : vats.getFirst());
        List<Ref> roots = vats.stream().map(client::await).map(outsider::learn).toList();
        Ref root = outsider.export();
        Temperament temperament = setting.temperament();
        // A block of calls cannot ask for room.
        outsider.troupe.add(
                root,
                Actor.firstState(
                        sendsTogether ? temperament.without(Temperament.Habit.BACKPRESSURE) : temperament, false));
        outsider.turn(() -> {
            outsider.note(new Event.Created(root));
            outsider.tell(root, Actor.start("m" + recorder.fresh(), root, roots, outsider::note));
            return NOTHING;
        });
        return outsider;
    }

    /**
     * Does what the garbage collector does in a real process, for resolvers, and returns whether there were any. The world
     * must be quiet, or a copy of one could be on its way here.
     */
    boolean releaseDroppedResolvers() {
        Set<Ref> kept = troupe.kept(Set.of());
        if (!isDying) {
            learnUnreadResults(kept);
        }
        List<Ref> dropped = known.keySet().stream()
                .filter(ref -> !isDying && ref.kind() == Ref.Kind.RESOLVER && !kept.contains(ref))
                .toList();
        dropped.forEach(resolver -> client.release(Objects.requireNonNull(known.remove(resolver))));
        return !dropped.isEmpty();
    }

    /**
     * Takes no more turns, and dies once those that it took are saved. Another process then takes the session over, and
     * gets the calls that were never answered.
     */
    CompletableFuture<?> die(World world) {
        isDying = true;
        recorder.add(new Step(process.toString(), timeMillis(), new Event.Ended(process.toString())));
        return client.saved().thenRun(() -> world.after(Duration.ZERO, process::restart));
    }

    boolean isWaiting() {
        return !isDying && troupe.isWaiting();
    }

    /** A client that is between connections looks idle. With a request to save, the world is not quiet until it is back. */
    void awaitSession() {
        Client latest = process.client();
        latest.kernel();
        Deferred<String> request = latest.newPromise();
        request.resolver().resolve("");
        latest.release(request.promise());
    }

    long dials() {
        return process.host().dials();
    }

    boolean isBetweenConnections() {
        return process.host().openConnections() == 0
                && !process.client().ended().isDone();
    }

    /** Another than {@link #client}, if the process has been replaced. */
    Client latestClient() {
        return process.client();
    }

    /** A resolver may have come in the value of a promise that the program let go without reading it. */
    private void learnUnreadResults(Set<Ref> kept) {
        for (Ref ref : List.copyOf(known.keySet())) {
            if (ref.isPromise()
                    && !kept.contains(ref)
                    && Promise.of(callable(ref)).succeeded()
                    && readAtRest.add(ref)) {
                var _ = outcome(ref);
            }
        }
    }

    private Ref export() {
        Exported object = new Exported();
        Ref ref = learn(client.export(Performer.class, object));
        object.self = ref;
        acquaintance.meet(pack(new Result.Data("", List.of(ref))));
        return ref;
    }

    private Result turn(Supplier<Result> program) {
        List<Result> result = new ArrayList<>();
        Set<Ref> kept = new HashSet<>();
        Supplier<List<Performer>> block = () -> {
            result.add(program.get());
            kept.addAll(troupe.kept(new HashSet<>(result.getFirst().refs())));
            return newResults.stream()
                    .filter(kept::contains)
                    .map(this::callable)
                    .toList();
        };
        var _ = sendsTogether ? client.together(block) : block.get();
        recorder.add(new Step(process.toString(), timeMillis(), List.copyOf(events)));
        for (Event event : events) {
            if (event instanceof Event.Awaited wait) {
                watch(wait);
            }
        }
        events.clear();
        newResults.clear();
        return result.getFirst();
    }

    private void watch(Event.Awaited wait) {
        if (wait.deadlineMillis() != Event.Awaited.NEVER) {
            ringAt(wait.deadlineMillis());
        }
        for (Ref promise : wait.promises()) {
            if (watched.add(promise)) {
                var _ = client.future(callable(promise))
                        .whenComplete((_, _) -> process.loop().execute(this::wakeAll));
            }
        }
        process.loop().execute(this::wakeAll);
    }

    private void ringAt(long deadlineMillis) {
        process.loop().schedule(Math.max(0, deadlineMillis - timeMillis()) * 1_000_000, this::wakeAll);
    }

    private void wakeAll() {
        if (isDying) {
            return;
        }
        for (var due = troupe.nextDue(); due.isPresent(); due = troupe.nextDue()) {
            Runnable program = due.get();
            turn(() -> {
                program.run();
                return NOTHING;
            });
        }
    }

    @Override
    public Ref call(Ref target, Result.Data message) {
        newResults.add(super.call(target, message));
        return newResults.getLast();
    }

    @Override
    Deferred<Parcel> newPromise() {
        return client.newPromise();
    }

    @Override
    Promise<Void> roomFor(Performer reference) {
        return client.room(reference);
    }

    @Override
    public long timeMillis() {
        return process.loop().wallMillis();
    }

    @Override
    public @Nullable Result outcome(Ref ref) {
        int count = known.size();
        Result outcome = super.outcome(ref);
        known.keySet().stream().skip(count).forEach(inner -> foundMillis.put(inner, timeMillis()));
        return outcome;
    }

    /**
     * Outcomes can overtake the calls that wait for a client's thread. So a promise that has just come in an outcome does
     * not count as held for such a call.
     */
    @Override
    public void note(Event event) {
        if (event instanceof Event.Delivered(String message, Ref object, List<Ref> arguments, List<Ref> untold)) {
            List<Ref> held = untold.stream()
                    .filter(promise -> !Objects.equals(foundMillis.get(promise), timeMillis()))
                    .toList();
            events.add(new Event.Delivered(message, object, arguments, held));
        } else {
            events.add(event);
        }
    }

    private final class Exported implements Performer {
        @Nullable
        Ref self;

        @Override
        public Promise<Parcel> perform(Parcel message) {
            if (isDying) {
                List<Event> seen = Actor.glimpse(Objects.requireNonNull(self), unpack(message));
                recorder.add(new Step(process + "-dying", timeMillis(), seen));
                return client.promise(new CompletableFuture<>());
            }
            wakeAll();
            return promiseOf(turn(() -> troupe.deliver(Objects.requireNonNull(self), unpack(message))));
        }

        @Override
        public void hear(Parcel message) {
            var _ = perform(message);
        }

        @Override
        public void meet(Parcel references) {
            unpack(references);
        }

        @Override
        public Promise<Long> time() {
            return Promise.of(timeMillis());
        }

        @Override
        public Promise<Void> knock() {
            return Promise.done();
        }

        @Override
        public void greet(List<Performer> others) {
            others.forEach(other -> other.meet(new Parcel("", List.of())));
        }
    }
}
