package dev.vatline.simulator.random;

import dev.vatline.api.Deferred;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Resolver;
import dev.vatline.base.Names;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import dev.vatline.oracle.program.Voice;
import dev.vatline.simulator.random.Performer.Item;
import dev.vatline.simulator.random.Performer.Parcel;
import dev.vatline.values.NameHandle;
import dev.vatline.values.References;
import dev.vatline.values.Scalar;
import dev.vatline.wire.Outcome;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says what a random program wants through the public programming model, in a vat or in a client. It looks beneath the
 * model only to learn the names of references, and whether a result is data or an object.
 */
abstract class ApiVoice implements Voice {
    /** Marks the name that a client has for something that it made, which others know by another. */
    private static final String ALIAS = "'";

    final Recorder recorder;

    /** The proxy or resolver for each reference that has been seen. */
    final Map<Ref, Object> known = new LinkedHashMap<>();

    ApiVoice(Recorder recorder) {
        this.recorder = recorder;
    }

    abstract Deferred<Parcel> newPromise();

    abstract Promise<Void> roomFor(Performer reference);

    @Override
    public Ref room(Ref ref) {
        return learn(roomFor(callable(ref)).as(Performer.class));
    }

    @Override
    public long fresh() {
        return recorder.fresh();
    }

    @Override
    public Ref call(Ref target, Result.Data message) {
        return learn(callable(target).perform(pack(message)).as(Performer.class));
    }

    @Override
    public void tell(Ref target, Result.Data message) {
        callable(target).hear(pack(message));
    }

    @Override
    public Pair makePromise() {
        Deferred<Parcel> made = newPromise();
        return new Pair(learn(made.promise().as(Performer.class)), learn(made.resolver()));
    }

    @Override
    public void resolve(Ref resolver, Result result) {
        switch (result) {
            case Result.Data data -> resolver(resolver).resolve(pack(data));
            case Result.Reference _ -> resolver(resolver).forward(promiseOf(result));
            case Result.Failure failure -> resolver(resolver).reject(new Refusal(failure.cause()));
        }
    }

    @Override
    public @Nullable Result outcome(Ref ref) {
        Promise<Performer> promise = Promise.of(callable(ref));
        if (!promise.isSettled()) {
            return null;
        }
        NameHandle handle = handleOf(promise);
        // Its value may be of either type, and a view that declares the wrong one has failed.
        Failure failure = References.promise(handle, Scalar.VOID).failure().orElse(null);
        if (failure != null) {
            return new Result.Failure(
                    Result.Certainty.valueOf(failure.certainty().name()), failure.message());
        }
        Outcome outcome = handle.scope().outcome(handle);
        if (Outcome.Data.NOTHING.equals(outcome)) {
            return new Result.Data("");
        }
        return outcome instanceof Outcome.Reference
                ? new Result.Reference(learn(promise.get()))
                : unpack(References.<Parcel>promise(handle, Parcel.class).get());
    }

    /** What a method returns for this result. For a failure, it throws. */
    @SuppressWarnings("unchecked")
    Promise<Parcel> promiseOf(Result result) {
        return switch (result) {
            case Result.Data data -> Promise.of(pack(data));
            case Result.Reference(Ref ref) -> (Promise<Parcel>) (Promise<?>) Promise.of(callable(ref));
            case Result.Failure failure -> throw new Refusal(failure.cause());
        };
    }

    Parcel pack(Result.Data data) {
        return new Parcel(
                data.text(),
                data.refs().stream()
                        .map(ref -> ref.kind() == Ref.Kind.RESOLVER
                                ? new Item(ref.name(), null, resolver(ref))
                                : new Item(ref.name(), callable(ref), null))
                        .toList());
    }

    Result.Data unpack(Parcel parcel) {
        return new Result.Data(
                parcel.text(), parcel.items().stream().map(this::unpack).toList());
    }

    private Ref unpack(Item item) {
        Object reference = Objects.requireNonNull(item.callable() == null ? item.resolver() : item.callable());
        Ref ref = learn(reference);
        if (item.name().endsWith(ALIAS) && !ref.name().endsWith(ALIAS) && !mayStandIn(ref)) {
            recorder.match(new Ref(ref.kind(), item.name()), ref);
        }
        return ref;
    }

    /** A stranded reference, or a promise whose outcome was lost, arrives as a new, broken promise. */
    private boolean mayStandIn(Ref ref) {
        return ref.isPromise()
                && Promise.of(callable(ref))
                        .failure()
                        .filter(failure -> Set.of("Stranded", "Abandoned").contains(failure.type()))
                        .isPresent();
    }

    Ref learn(Object reference) {
        long name = handleOf(reference).name();
        Ref ref = new Ref(Ref.Kind.valueOf(Names.kind(name).name()), Names.show(name) + (name < 0 ? ALIAS : ""));
        known.put(ref, reference);
        return ref;
    }

    Performer callable(Ref ref) {
        return (Performer) Objects.requireNonNull(known.get(ref), ref.name());
    }

    @SuppressWarnings("unchecked")
    private Resolver<Parcel> resolver(Ref ref) {
        return (Resolver<Parcel>) Objects.requireNonNull(known.get(ref), ref.name());
    }

    private static NameHandle handleOf(Object reference) {
        return Objects.requireNonNull(References.handleOf(reference));
    }
}
