package dev.vatline.kernel.turn;

/** The code above the kernel. */
public interface Programs {
    /** Runs one turn. It never throws: an error in the program is a {@linkplain Turn#failed failed turn}. */
    Turn run(Delivery delivery);
}
