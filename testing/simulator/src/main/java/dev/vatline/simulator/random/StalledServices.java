package dev.vatline.simulator.random;

import dev.vatline.base.Rows;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Surroundings;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.node.metadata.MetadataChange;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/** Stops all the turns of a service's vat, wherever it goes, so that its mail piles up. An operator's pause stops only its attempts. */
public final class StalledServices {
    private static final String PREFIX = "stalled/";

    private StalledServices() {}

    /** It works on the kernels that {@link #open} has opened. */
    public static MetadataChange stall(String service, boolean isStalled) {
        return new MetadataChange.Pause(PREFIX + service, isStalled);
    }

    public static Kernel open(int id, Rows rows, Programs programs, Settings settings) {
        return Kernel.open(id, rows, around(programs), settings);
    }

    static Programs around(Programs programs) {
        Surroundings real = programs.surroundings();
        UnaryOperator<Object[]> renaming = arguments -> {
            Object[] ofAnother = Arrays.copyOf(new Object[] {PREFIX + arguments[0], ""}, arguments.length);
            return real.pauses().contains(PREFIX + arguments[0]) ? ofAnother : arguments;
        };
        Surroundings stalling =
                Interposed.around(Surroundings.class, real, List.of("isPaused", "pausesItself"), renaming);
        return new Programs() {
            @Override
            public Turn run(Delivery delivery) {
                return programs.run(delivery);
            }

            @Override
            public Surroundings surroundings() {
                return stalling;
            }
        };
    }
}
