package dev.vatline.simulator.random;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Stands between an object and its callers, to see or change the arguments of one method, or see its result. */
final class Interposed {
    private Interposed() {}

    static <T> T around(Class<T> type, T target, String methodName, UnaryOperator<Object[]> change) {
        return interpose(type, target, List.of(methodName), change, _ -> {});
    }

    static <T> T after(Class<T> type, T target, String methodName, Consumer<Object> see) {
        return interpose(type, target, List.of(methodName), UnaryOperator.identity(), see);
    }

    static <T> T during(Class<T> type, T target, List<String> methodNames, Runnable before, Runnable after) {
        UnaryOperator<Object[]> start = arguments -> {
            before.run();
            return arguments;
        };
        return interpose(type, target, methodNames, start, _ -> after.run());
    }

    private static <T> T interpose(
            Class<T> type, T target, List<String> methodNames, UnaryOperator<Object[]> change, Consumer<Object> see) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        if (!methodNames.contains(method.getName())) {
                            return method.invoke(target, arguments);
                        }
                        Object result = method.invoke(target, change.apply(arguments));
                        see.accept(result);
                        return result;
                    } catch (InvocationTargetException thrown) {
                        throw thrown.getTargetException();
                    }
                }));
    }
}
