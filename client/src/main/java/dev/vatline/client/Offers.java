package dev.vatline.client;

import dev.vatline.api.Deferred;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.base.Names;
import dev.vatline.values.NameHandle;
import dev.vatline.values.References;
import dev.vatline.values.RemoteType;
import java.lang.reflect.Proxy;
import java.lang.reflect.Type;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Makes the objects and promises that a client offers to the cluster, and lets go of what it holds. */
final class Offers {
    /** Each earlier process may have left an object one more label. This many fit in a request, however long they are. */
    private static final int REQUEST_LABELS = 256;

    private final LastingIdentities<AtomicLong> stages = new LastingIdentities<>();
    private final Incarnation session;
    private final ClientScope scope;
    private final ProgramWaits waits;

    Offers(Incarnation session, ProgramWaits waits) {
        this.session = session;
        this.scope = session.scope;
        this.waits = waits;
    }

    <R extends Remote> R export(Class<R> type, R object) {
        NameHandle known = References.handleOf(object);
        if (known != null
                && object instanceof Proxy
                && RemoteType.exportedBy(object.getClass()).offersMoreThan(type)) {
            throw new IllegalArgumentException(
                    "a reference cannot be narrowed: export an object that passes calls on to it");
        }
        return References.proxy(known == null ? scope.export(target(type, object)) : scope.own(known), type);
    }

    <R extends Remote> R publish(String label, Class<R> type, R object) {
        if (References.handleOf(object) != null) {
            throw new IllegalArgumentException("publish takes an object of this process, not a reference");
        }
        waits.stall(session.ready);
        SequencedMap<String, ExportedObject> labelled = scope.exports.publish(label, target(type, object));
        labelled.entrySet().stream()
                .gather(Gatherers.windowFixed(REQUEST_LABELS))
                .forEach(lot -> {
                    Draft draft = new Draft(scope.caller());
                    lot.forEach(each ->
                            draft.add(new Draft.Offer(each.getValue().handleOrNew(scope.holdings), each.getKey())));
                    scope.submit(draft);
                });
        return References.proxy(labelled.firstEntry().getValue().handleOrNew(scope.holdings), type);
    }

    <T extends @Nullable Object> Deferred<T> newPromise(@Nullable Type type) {
        return newPromise(type, new OwnPromise(new AtomicLong(Names.NONE), scope.caller()));
    }

    private <T extends @Nullable Object> Deferred<T> newPromise(@Nullable Type type, OwnPromise own) {
        Held promise = scope.holdings.make(Names.Kind.PROMISE);
        Held resolver = scope.holdings.make(Names.Kind.RESOLVER);
        promise.own = own;
        resolver.own = promise.own;
        promise.resolverName = resolver.name();
        Deferred<T> deferred = References.deferred(promise, resolver, type);
        if (scope.caller().block == null) {
            scope.pace();
        }
        scope.submit(new Draft(scope.caller()).add(new Draft.MakePromise(promise, resolver)));
        return deferred;
    }

    <T extends @Nullable Object> Promise<T> promise(CompletionStage<T> stage) {
        Deferred<T> deferred = newPromise(null, new OwnPromise(stages.of(stage, new AtomicLong(Names.NONE)), null));
        CompletableFuture<Void> decided = new CompletableFuture<>();
        Held promise = scope.own(Objects.requireNonNull(References.handleOf(deferred.promise())));
        promise.decided = decided;
        Held resolver = scope.own(Objects.requireNonNull(References.handleOf(deferred.resolver())));
        resolver.isOfStage = true;
        Runnable finish = () -> {
            scope.intake.submit(new Work.Release(resolver));
            decided.complete(null);
        };
        var _ = stage.whenComplete((value, error) -> {
            promise.stageError = error == null ? null : cause(error);
            decide(deferred.resolver(), value, error);
            Draft block = scope.caller().block;
            if (block == null) {
                finish.run();
                return;
            }
            // The decision has become a step of the block in which the stage completed, and that may yet throw or be a
            // repeat.
            int index = block.steps.size() - 1;
            Draft.Step decision = block.steps.get(index);
            block.runAfterBlock(() -> {
                if (block.once != null || index >= block.steps.size() || !decision.equals(block.steps.get(index))) {
                    decide(deferred.resolver(), value, error);
                }
                finish.run();
            });
        });
        return deferred.promise();
    }

    private <T extends @Nullable Object> void decide(Resolver<T> resolver, T value, @Nullable Throwable error) {
        try {
            if (error == null) {
                resolver.resolve(value);
            } else {
                resolver.reject(Failure.of(cause(error), scope.origin()));
            }
        } catch (RuntimeException notAValue) {
            resolver.reject(notAValue);
        }
    }

    Promise<Void> room(Remote reference) {
        waits.refuseInBlock("room");
        NameHandle handle = References.handleOf(reference);
        if (handle == null) {
            return Promise.done();
        }
        Held promise = scope.holdings.make(Names.Kind.PROMISE);
        promise.shared = false;
        promise.isRoom = true;
        Caller caller = scope.caller();
        scope.submit(new Draft(caller).add(new Draft.AwaitRoom(scope.usable(handle, caller), promise)));
        return References.promise(promise, Void.class);
    }

    <T extends @Nullable Object> Promise<T> resultOf(String key, Type type) {
        waits.refuseInBlock("resultOf");
        Held result = scope.holdings.make(Names.Kind.PROMISE);
        result.shared = false;
        result.isKeyed = true;
        Promise<T> promise = References.promise(result, type);
        scope.pace();
        scope.submit(new Draft(scope.caller()).add(new Draft.ReadKey(key, result)));
        return promise;
    }

    void release(Object reference) {
        waits.refuseInBlock("release");
        NameHandle handle = References.handleOf(reference);
        if (handle == null) {
            ExportedObject own = scope.exports.find(reference);
            handle = own == null ? null : own.handle();
        }
        if (handle == null) {
            return;
        }
        Held held = scope.own(handle);
        if ((held.export == null || !held.export.isPublished()) && held.markReleased()) {
            scope.intake.submit(new Work.Release(held));
        }
    }

    private static Throwable cause(Throwable error) {
        return error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    }

    static ExportedObject.Target target(Class<? extends Remote> type, Remote object) {
        if (!type.isInterface()) {
            throw new IllegalArgumentException(type.getName() + " is not an interface");
        }
        return new ExportedObject.Target(object, RemoteType.of(type));
    }
}
