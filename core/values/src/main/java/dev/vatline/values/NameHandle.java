package dev.vatline.values;

import dev.vatline.base.Names;

/**
 * A name as one {@link Scope} holds it. Every reference, promise and resolver that a program has keeps its handle
 * reachable, so a client can release the name when the handle is collected.
 */
public interface NameHandle {
    long name();

    /** The name by which the kernels, and so an operator, know it. */
    default String show() {
        return Names.show(name());
    }

    Scope scope();
}
