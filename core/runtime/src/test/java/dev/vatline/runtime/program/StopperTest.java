package dev.vatline.runtime.program;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** The JDK links a shared handle again at its 128th use. These counts make that fall among the calls that hold local references. */
    @ParameterizedTest
    @ValueSource(ints = {115, 116, 117, 118, 119, 120})
    void itIsAcquiredHoweverOftenOthersHaveCalledNativeCode(int calls, @TempDir Path folder) throws Exception {
        Process java = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        AfterOtherCalls.class.getName(),
                        String.valueOf(calls))
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(java.getInputStream().readAllBytes(), UTF_8);

        assertThat(java.waitFor()).as(output).isZero();
    }

    static final class AfterOtherCalls {
        private AfterOtherCalls() {}

        @SuppressWarnings("restricted")
        public static void main(String[] arguments) throws Throwable {
            Linker linker = Linker.nativeLinker();
            MethodHandle call =
                    linker.downcallHandle(FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
            MemorySegment harmless = linker.defaultLookup().findOrThrow("labs");
            for (int left = Integer.parseInt(arguments[0]); left > 0; left--) {
                var _ = (long) call.invokeExact(harmless, 0L, 0L, 0L, 0L);
            }
            Stopper.acquire();
        }
    }

    private static Method method(Class<?> type, String name, Class<?>... parameters) throws NoSuchMethodException {
        Method method = type.getDeclaredMethod(name, parameters);
        method.setAccessible(true);
        return method;
    }
}
