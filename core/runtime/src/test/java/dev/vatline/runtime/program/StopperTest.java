package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class StopperTest {
    /** The JVM lends the power to suspend threads only once. */
    @Test
    void aCopyInAnotherClassLoaderCanHoldThreadsToo() throws Exception {
        Stopper.acquire();
        URL[] classes = {Stopper.class.getProtectionDomain().getCodeSource().getLocation()};
        AtomicBoolean wasHeld = new AtomicBoolean();
        Thread spinner = Thread.ofPlatform().daemon().start(() -> {
            while (!wasHeld.get()) {
                Thread.onSpinWait();
            }
        });
        try (URLClassLoader loader = new URLClassLoader(classes, null)) {
            Class<?> copy = loader.loadClass(Stopper.class.getName());
            method(copy, "acquire").invoke(null);
            BooleanSupplier look = () -> wasHeld.getAndSet(true);
            method(copy, "stopIf", Thread.class, BooleanSupplier.class, Error.class)
                    .invoke(null, spinner, look, new AssertionError("not to be thrown"));

            assertThat(wasHeld).isTrue();
        } finally {
            wasHeld.set(true);
        }
    }

    private static Method method(Class<?> type, String name, Class<?>... parameters) throws NoSuchMethodException {
        Method method = type.getDeclaredMethod(name, parameters);
        method.setAccessible(true);
        return method;
    }
}
