package dev.vatline.client;

import java.util.function.BooleanSupplier;

/** How a client without threads blocks its caller. A simulator runs its world in here. */
public interface Waiter {
    /** Returns once {@code done} is true, or throws. */
    void waitUntil(BooleanSupplier done);
}
