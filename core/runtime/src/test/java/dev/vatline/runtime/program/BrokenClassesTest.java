package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.vatline.runtime.Bench;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.runtime.vat.TurnScope;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BrokenClassesTest {
    private static final AtomicBoolean OVERFLOWS = new AtomicBoolean(true);

    private static final class Overflowed {
        static final Object VALUE = fail(new StackOverflowError());
    }

    private static final class OverflowedOnce {
        static final Object VALUE = OVERFLOWS.getAndSet(false) ? fail(new StackOverflowError()) : "whole";
    }

    private static final class WrongEverywhere {
        static final Object VALUE = fail(new AssertionError());
    }

    @Test
    void onlyAClassThatAnotherNodeCouldInitializeEndsThisOne() throws InterruptedException {
        assertThat(endsNode(() -> assertThat(Overflowed.VALUE).isNotNull())).isTrue();
        assertThat(endsNode(() -> assertThat(WrongEverywhere.VALUE).isNotNull()))
                .isFalse();
        assertThat(endsNode(() -> fail(new NoClassDefFoundError("Could not initialize class java.util.Formatter"))))
                .isFalse();
        assertThat(endsNode(() -> fail(new NoClassDefFoundError("app/Absent")))).isFalse();
    }

    /** The class stands in for one of the JDK's, and its error is thrown by hand. */
    @Test
    @ExpectedToFail("the JVM never initializes a class again, so the node exits")
    void oneOverflowInAnInitializerDoesNotEndTheNode() throws InterruptedException {
        assertThat(endsNode(() -> assertThat(OverflowedOnce.VALUE).isEqualTo("whole")))
                .isFalse();
    }

    /** A real overflow at just that depth could break this JVM's own classes. */
    @Test
    void aProgramWhoseCallSiteAnOverflowBrokeGetsNewClasses() {
        LoadedProgram jar = LoadedProgram.load(
                IsolationTest.program("if (count > 0) throw new BootstrapMethodError(new StackOverflowError());", ""));
        Bench bench = new Bench(delivery -> new TurnRunner(new TurnScope(delivery), jar.codeOf("app")).run(_ -> null));
        long app = bench.create("app.App");
        for (int round = 0; round < 2; round++) {
            Class<?> broken = jar.codeOf("app").durableClass("app.App");
            assertThatThrownBy(() -> bench.ask(app, "run")).hasMessageContaining("TurnAborted");
            assertThat(jar.codeOf("app").durableClass("app.App")).isNotSameAs(broken);
            assertThat(bench.ask(app, "count")).isEqualTo(0L);
        }
    }

    private static boolean endsNode(Runnable use) throws InterruptedException {
        var _ = catchThrowable(use::run);
        List<Throwable> fatal = new ArrayList<>();
        Thread.ofPlatform()
                .uncaughtExceptionHandler((_, error) -> fatal.add(error))
                .start(() -> {
                    Meter.current().start(TurnBudget.DEPLOYED);
                    Meter.current().noteThrown(catchThrowable(use::run));
                    Meter.current().end();
                })
                .join();
        return !fatal.isEmpty();
    }

    private static Object fail(Error error) {
        throw error;
    }
}
