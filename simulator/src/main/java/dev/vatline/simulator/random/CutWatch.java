package dev.vatline.simulator.random;

import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Observer;
import dev.vatline.oracle.Event;
import dev.vatline.oracle.Step;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;

/** Records whose connections a kernel cuts. It stands between the kernel and the observer that its node gives it. */
record CutWatch(Recorder recorder) {
    Kernel around(Kernel kernel) {
        return (Kernel) Proxy.newProxyInstance(
                Kernel.class.getClassLoader(), new Class<?>[] {Kernel.class}, (_, method, arguments) -> {
                    boolean givesObserver = method.getName().equals("observe");
                    return call(
                            kernel, method, givesObserver ? new Object[] {around((Observer) arguments[0])} : arguments);
                });
    }

    private Observer around(Observer observer) {
        return (Observer) Proxy.newProxyInstance(
                Observer.class.getClassLoader(), new Class<?>[] {Observer.class}, (_, method, arguments) -> {
                    if (method.getName().equals("connectionCut")) {
                        recorder.add(new Step("operator", 0, new Event.Cut((String) arguments[0])));
                    }
                    return call(observer, method, arguments);
                });
    }

    private static @Nullable Object call(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException thrown) {
            throw thrown.getTargetException();
        }
    }
}
