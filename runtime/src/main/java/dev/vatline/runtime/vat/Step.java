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
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * A continuation that a turn is saving, and the handle of its result. The result gets a promise only if the turn uses
 * it, so that the failure of a step that nobody waits for is reported as unobserved.
 *
 * <p>Its message is a call's message and a last byte of flags. They say whether the last reference is the result's
 * resolver, whether the four bytes before them are the {@linkplain TurnScope#soleVersion version} that saved it, and whether
 * it is given the result of a call that its own vat made.
 */
final class Step implements NameHandle, InvocationHandler {
    /** Makes the act that says what the step waits for. */
    interface Wait {
        Act toAct(long id, long object, Value message);
    }

    private static final int HAS_RESOLVER = 1;
    private static final int HAS_VERSION = 2;
    private static final int HAS_OWN_RESULT = 4;

    private final TurnScope scope;
    private final LiveObject owner;
    private final RemoteType steps;
    private final long id;
    private final Wait wait;
    private @Nullable Value call;
    private long promise = Names.NONE;
    private long resolver = Names.NONE;

    Step(TurnScope scope, LiveObject owner, Wait wait) {
        RemoteType declared = owner.type().steps();
        if (declared == null) {
            throw ValueException.unsupported(owner.type().type().getSimpleName()
                    + " has no steps: list them in an interface S, implement it, and extend Durable<S>");
        }
        this.scope = scope;
        this.owner = owner;
        this.steps = declared;
        this.id = scope.delivery().fresh(Names.Kind.RECORD);
        this.wait = wait;
    }

    /** The resolver of a delivered step's result, or {@link Names#NONE}. */
    static long resolverOf(Delivery delivery) {
        if (!delivery.isContinuation()) {
            return Names.NONE;
        }
        Value message = delivery.message();
        long[] names = message.references();
        return has(message.bytes(), HAS_RESOLVER) ? names[names.length - 1] : Names.NONE;
    }

    /** Empty if it was saved by an earlier release, on the class path, or with a promise that another version could answer. */
    static OptionalInt versionOf(Value message) {
        byte[] bytes = message.bytes();
        return has(bytes, HAS_VERSION)
                ? OptionalInt.of(ByteBuffer.wrap(bytes).getInt(bytes.length - 1 - Integer.BYTES))
                : OptionalInt.empty();
    }

    static boolean hasOwnResult(Value message) {
        return has(message.bytes(), HAS_OWN_RESULT);
    }

    private static boolean has(byte[] message, int flag) {
        return (message[message.length - 1] & flag) != 0;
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
        step.requireRoundTrip(given);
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
        OptionalInt version = scope.soleVersion(call);
        int length = call.bytes().length;
        byte[] bytes = Arrays.copyOf(call.bytes(), length + (version.isPresent() ? Integer.BYTES : 0) + 1);
        if (version.isPresent()) {
            ByteBuffer.wrap(bytes).putInt(length, version.getAsInt());
            bytes[bytes.length - 1] |= HAS_VERSION;
            if (scope.mentionsOwnResult(call)) {
                bytes[bytes.length - 1] |= HAS_OWN_RESULT;
            }
        }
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
