package dev.vatline.runtime.vat;

import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.values.NameHandle;
import dev.vatline.values.RemoteMethod;
import dev.vatline.values.RemoteType;
import dev.vatline.values.Scope;
import dev.vatline.values.ValueException;
import dev.vatline.values.Values;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A continuation that a turn is saving, and the handle of its result. The result gets a promise only if the turn uses
 * it, so that the failure of a step that nobody waits for is reported as unobserved.
 *
 * <p>Its message is a call's message and a last byte, whose lowest bit says whether the last reference is the result's
 * resolver.
 */
final class Step implements NameHandle, InvocationHandler {
    /** Makes the act that says what the step waits for. */
    interface Wait {
        Act toAct(long id, long object, Value message);
    }

    private static final int HAS_RESOLVER = 1;

    private final TurnScope scope;
    private final LiveObject owner;
    private final RemoteType steps;
    private final long id;
    private final Wait wait;
    private @Nullable Value call;
    private long promise = Names.NONE;
    private long resolver = Names.NONE;

    Step(TurnScope scope, LiveObject owner, long id, Wait wait) {
        RemoteType declared = owner.type().steps();
        if (declared == null) {
            throw ValueException.unsupported(owner.type().type().getSimpleName()
                    + " has no steps: list them in an interface S, implement it, and extend Durable<S>");
        }
        this.scope = scope;
        this.owner = owner;
        this.steps = declared;
        this.id = id;
        this.wait = wait;
    }

    /** The resolver of a delivered step's result, or {@link Names#NONE}. */
    static long resolverOf(Delivery delivery) {
        if (!delivery.isContinuation()) {
            return Names.NONE;
        }
        Value message = delivery.message();
        long[] names = message.references();
        byte[] bytes = message.bytes();
        return (bytes[bytes.length - 1] & HAS_RESOLVER) != 0 ? names[names.length - 1] : Names.NONE;
    }

    /** The message of a step that nobody waits for. */
    static Value withoutResult(Value call) {
        return new Value(Arrays.copyOf(call.bytes(), call.bytes().length + 1), call.references());
    }

    long id() {
        return id;
    }

    /** The object on which the program names the step. */
    Object recorder() {
        return steps.proxy(this);
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, @Nullable Object @Nullable [] arguments) {
        if (call != null || method.getDeclaringClass() == Object.class) {
            throw new IllegalStateException("each wait takes exactly one step, as in after(promise).step(arguments)");
        }
        RemoteMethod step = steps.method(method);
        List<?> given = arguments == null ? List.of() : Arrays.asList(arguments);
        Value message = Values.message(step.name(), given, scope);
        step.requireRoundTrip(given, scope);
        call = message;
        return step.hasResult() ? step.result(this) : null;
    }

    @Override
    public long name() {
        if (promise == Names.NONE) {
            promise = scope.delivery().fresh(Names.Kind.PROMISE);
            resolver = scope.delivery().fresh(Names.Kind.RESOLVER);
            scope.add(new Act.MakePromise(promise, resolver), 0);
        }
        return promise;
    }

    @Override
    public Scope scope() {
        return scope;
    }

    boolean isResultUsed() {
        return promise != Names.NONE;
    }

    /** Takes over the result of the step that returned this one, so that a loop of steps runs in constant space. */
    void inherit(long earlierResolver) {
        resolver = earlierResolver;
    }

    void save() {
        if (call == null) {
            throw new IllegalStateException("a wait names no step: write after(promise).step(arguments)");
        }
        byte[] bytes = withoutResult(call).bytes();
        long[] names = call.references();
        if (resolver != Names.NONE) {
            bytes[bytes.length - 1] |= HAS_RESOLVER;
            names = Arrays.copyOf(names, names.length + 1);
            names[names.length - 1] = resolver;
        }
        Value message = new Value(bytes, names);
        scope.add(wait.toAct(id, owner.name(), message), message.sizeBytes());
    }
}
