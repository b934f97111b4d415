package dev.vatline.kernel.turn;

import java.util.function.Function;

/** The code above the kernel. */
public interface Programs {
    /** Runs one turn. It never throws: an error in the program is a {@linkplain Turn#failed failed} or {@linkplain Turn#parked parked} turn. */
    Turn run(Delivery delivery);

    default Surroundings surroundings() {
        return Surroundings.NONE;
    }

    /** These programs, with their turns run by {@code turns}. */
    default Programs runningWith(Function<Delivery, Turn> turns) {
        return new Programs() {
            @Override
            public Turn run(Delivery delivery) {
                return turns.apply(delivery);
            }

            @Override
            public Surroundings surroundings() {
                return Programs.this.surroundings();
            }
        };
    }
}
