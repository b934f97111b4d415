package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BrokenClassesTest {
    private static final class Overflowed {
        static final Object VALUE = fail(new StackOverflowError());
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
