package dev.vatline.simulator.random;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.function.UnaryOperator;

/** Stands between an object and its callers, to see or change the arguments of one method. */
final class Interposed {
    private Interposed() {}

    static <T> T around(Class<T> type, T target, String methodName, UnaryOperator<Object[]> change) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        return method.invoke(
                                target, method.getName().equals(methodName) ? change.apply(arguments) : arguments);
                    } catch (InvocationTargetException thrown) {
                        throw thrown.getTargetException();
                    }
                }));
    }
}
