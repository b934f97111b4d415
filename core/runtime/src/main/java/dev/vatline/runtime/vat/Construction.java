package dev.vatline.runtime.vat;

import dev.vatline.values.PerClass;
import dev.vatline.values.RemoteMethod;
import dev.vatline.values.RemoteType;
import dev.vatline.values.Scope;
import dev.vatline.values.ValueException;
import dev.vatline.values.ValueReader;
import dev.vatline.values.Values;
import dev.vatline.values.directory.Order;
import dev.vatline.wire.Value;
import java.lang.reflect.Constructor;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;

/** Finds the constructor that a blueprint's arguments are for. They have kinds, such as whole number or text, and no classes. */
public final class Construction {
    private static final ClassValue<List<RemoteMethod>> CONSTRUCTORS = new PerClass<>(type -> {
        Constructor<?>[] all = type.getDeclaredConstructors();
        return Arrays.stream(all)
                .filter(constructor -> all.length == 1 || !Modifier.isPrivate(constructor.getModifiers()))
                .sorted(Comparator.comparing(Constructor::toString))
                .map(RemoteMethod::of)
                .toList();
    });

    private Construction() {}

    /** Those that a blueprint can call. Throws a {@link ValueException} if one takes what no message can hold. */
    public static List<RemoteMethod> constructorsOf(Class<?> type) {
        return CONSTRUCTORS.get(type);
    }

    /** The only constructor that can read the arguments, or else the only one that need not convert any. */
    static RemoteType.Call read(Class<?> type, Value message, Scope scope) {
        StringJoiner problems = new StringJoiner("; ");
        List<RemoteType.Call> fitting = new ArrayList<>();
        for (RemoteMethod constructor : CONSTRUCTORS.get(type)) {
            try {
                fitting.add(ValueReader.read(message, scope, in -> {
                    in.startList();
                    if (!in.nextName().equals(Order.CONSTRUCTOR)) {
                        throw ValueException.wrongType("the vat has not been constructed");
                    }
                    return new RemoteType.Call(constructor, constructor.readArguments(in));
                }));
            } catch (ValueException error) {
                problems.add(error.getMessage());
            }
        }
        if (fitting.isEmpty()) {
            throw ValueException.wrongType(problems.toString());
        } else if (fitting.size() > 1) {
            fitting.removeIf(call -> !isExact(call, message, scope));
        }
        if (fitting.size() != 1) {
            throw ValueException.wrongType("the arguments fit several constructors of " + type.getSimpleName()
                    + ": make all but one of those private");
        }
        return fitting.getFirst();
    }

    /** Whether its arguments would be written as they were sent. */
    private static boolean isExact(RemoteType.Call call, Value message, Scope scope) {
        return Values.areWrittenAlike(
                Values.message(Order.CONSTRUCTOR, Arrays.asList(call.arguments()), scope), message);
    }
}
