package dev.vatline.runtime.vat;

import dev.vatline.api.Caller;
import dev.vatline.api.Cursor;
import dev.vatline.api.Deferred;
import dev.vatline.api.Directory;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.api.Timer;
import dev.vatline.api.spi.CurrentTurn;
import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.values.NameHandle;
import dev.vatline.values.References;
import dev.vatline.values.Scalar;
import dev.vatline.values.Uuids;
import dev.vatline.values.ValueException;
import dev.vatline.values.Values;
import dev.vatline.values.topic.Batch;
import dev.vatline.values.topic.TopicNames;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What {@link Durable}'s methods do. */
final class TurnServices extends CurrentTurn {
    private static final Instant END_OF_TIME = Instant.ofEpochMilli(Act.Await.NEVER - 1);

    private final TurnScope scope;
    private final Delivery delivery;
    private final Function<TurnScope, Directory> directories;

    TurnServices(TurnScope scope, Function<TurnScope, Directory> directories) {
        this.scope = scope;
        this.delivery = scope.delivery();
        this.directories = directories;
    }

    @Override
    public void constructing(Durable<?> object) {
        scope.constructing(object);
    }

    @Override
    public Instant now() {
        return Instant.ofEpochMilli(delivery.readTime());
    }

    @Override
    public <T extends @Nullable Object> T withDeadline(Instant time, Supplier<T> calls) {
        if (!delivery.keepsLabels()) {
            throw new IllegalStateException("a call's deadline needs cluster version 6");
        }
        long outerMillis = scope.deadlineMillis;
        long millis =
                time.isBefore(Instant.EPOCH) ? 0 : time.isAfter(END_OF_TIME) ? Act.Await.NEVER : time.toEpochMilli();
        scope.deadlineMillis = Math.min(outerMillis, millis);
        try {
            return calls.get();
        } finally {
            scope.deadlineMillis = outerMillis;
        }
    }

    @Override
    public long uniqueId() {
        return delivery.fresh(Names.Kind.RECORD);
    }

    @Override
    public UUID globalId() {
        return Uuids.of(delivery.idPrefix(), uniqueId());
    }

    @Override
    public Caller caller() {
        return Batch.callerOf(delivery.requester()).orElseThrow(Caller.Unknown::new);
    }

    @Override
    public void emit(String topic, Object item) {
        TopicNames.check(topic);
        scope.requireVersionSix("emit");
        Value value = Values.encode(Objects.requireNonNull(item, "cannot emit null"), scope);
        if (value.references().length > 0) {
            throw ValueException.unsupported(
                    "a topic's entry leaves the cluster, so it can have no reference or promise");
        }
        // The entry has the turn's time, which must be confirmed.
        var _ = delivery.readTime();
        scope.add(new Act.Emit(topic, value.bytes()), value.sizeBytes());
    }

    @Override
    public String vatName() {
        return delivery.vatName();
    }

    @Override
    public <T extends @Nullable Object> Deferred<T> newPromise() {
        Act.MakePromise made = scope.makePromise();
        return new Deferred<T>(
                References.<T>promise(scope.handle(made.promise()), Scalar.ANY),
                References.<T>resolver(scope.handle(made.resolver())));
    }

    @Override
    public boolean isLeftBehind(Deferred<?> made) {
        NameHandle promise = References.handleOf(made.promise());
        return promise != null
                && Names.maker(promise.name()) != Names.maker(scope.delivery().fresh(Names.Kind.RECORD));
    }

    @Override
    public Directory directory() {
        return directories.apply(scope);
    }

    @Override
    public <K, V> Table<K, V> table(Durable<?> owner) {
        return new RowTable<>(scope, owner, null);
    }

    @Override
    public <K, V> void putToHandOut(Table<K, V> table, K key, V value) {
        ((RowTable<K, V>) table).putToHandOut(key, value);
    }

    @Override
    public <K, V> List<V> handOut(Table<K, V> table, Cursor range, int limit) {
        delivery.noteHandOut();
        return ((RowTable<K, V>) table).firstValues(range, limit);
    }

    @Override
    public <T extends Remote> T export(Class<T> type, T object) {
        LiveObject live = scope.live(TurnScope.durable(object));
        // This refuses a type that is no remote interface, before the object is given it.
        var _ = References.proxy(scope.handle(live.name()), type);
        return References.proxy(scope.exportAs(live, type), type);
    }

    @Override
    public long nameOf(Durable<?> object) {
        return scope.live(object).name();
    }

    @Override
    @SuppressWarnings("unchecked")
    public <S> S await(
            Durable<S> owner, Collection<? extends Remote> promises, int needed, @Nullable Instant deadline) {
        if (needed < 0 || (needed > promises.size() && (deadline == null || !promises.isEmpty()))) {
            throw new IllegalArgumentException("cannot wait for " + needed + " of " + promises.size() + " promises");
        }
        return (S) step(owner, promises, needed, deadline).recorder();
    }

    @Override
    public <S> Timer schedule(Durable<S> owner, Instant time, Consumer<S> naming) {
        return cancellable(step(owner, List.of(), 1, time), naming);
    }

    @Override
    public <S> Timer whenCut(Durable<S> owner, Remote reference, Consumer<S> naming) {
        long name = mention(reference);
        long fresh = scope.delivery().fresh(Names.Kind.RECORD);
        return cancellable(
                step(owner, fresh, (id, object, message) -> new Act.AwaitCut(id, object, message, name)), naming);
    }

    @Override
    public Promise<Void> room(Remote reference) {
        var act = new Act.AwaitRoom(mention(reference), delivery.fresh(Names.Kind.PROMISE));
        scope.add(act, 0);
        return References.promise(scope.handle(act.promise()), Scalar.VOID);
    }

    @Override
    public void renew(Remote reference) {
        scope.add(new Act.Renew(mention(reference)), 0);
    }

    @Override
    public void cancel(Timer timer) {
        scope.add(new Act.Cancel(scope.timers().stepOf(timer)), 0);
    }

    private Step step(Durable<?> owner, Collection<? extends Remote> promises, int needed, @Nullable Instant deadline) {
        long[] names = new long[promises.size()];
        int named = 0;
        for (Remote promise : promises) {
            NameHandle handle = References.handleOf(Objects.requireNonNull(promise, "cannot wait for null"));
            if (handle != null) {
                names[named++] = scope.mention(handle);
            }
        }
        // What has no name is a local object, or a promise that was made settled.
        int stillNeeded = Math.max(0, needed - (names.length - named));
        long[] awaited = Arrays.copyOf(names, named);
        long deadlineMillis = millis(deadline);
        return step(
                owner,
                scope.delivery().freshStep(awaited, deadlineMillis),
                (id, object, message) -> new Act.Await(id, object, message, awaited, stillNeeded, deadlineMillis));
    }

    private Step step(Durable<?> owner, long id, Step.Wait wait) {
        Step step = new Step(scope, scope.live(owner), id, wait);
        scope.addStep(step);
        return step;
    }

    @SuppressWarnings("unchecked")
    private <S> Timer cancellable(Step step, Consumer<S> naming) {
        naming.accept((S) step.recorder());
        Timer timer = new Timer(delivery.timerOf(step.id()));
        scope.timers().trust(timer);
        return timer;
    }

    private long mention(Remote reference) {
        return scope.mention(References.exported(reference, scope));
    }

    /** Rounded up, so that a step never runs early. A time that has passed is kept, since it gives the step's order. */
    private static long millis(@Nullable Instant deadline) {
        if (deadline == null || deadline.isAfter(END_OF_TIME)) {
            return Act.Await.NEVER;
        }
        return deadline.isBefore(Instant.EPOCH)
                ? 0
                : deadline.plusNanos(TimeUnit.MILLISECONDS.toNanos(1) - 1).toEpochMilli();
    }
}
