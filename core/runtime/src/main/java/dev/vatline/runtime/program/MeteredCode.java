package dev.vatline.runtime.program;

import dev.vatline.runtime.vat.Code;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Classes that {@link Metering} has rewritten, whose turns run on a budget. */
interface MeteredCode extends Code {

    @Override
    default <T extends @Nullable Object> T readSaved(Supplier<T> read) {
        return Meter.current().excuseReading(read);
    }

    @Override
    default void checkBudget() {
        Meter.current().throwIfAborted();
    }

    @Override
    default void noteThrown(Throwable error) {
        Meter.current().noteThrown(error);
    }

    @Override
    default void handled(int bytes) {
        Meter.current().handled(bytes);
    }
}
