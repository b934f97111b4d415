package dev.vatline.runtime.value;

/**
 * A name as one {@link Scope} holds it. Every reference, promise and resolver that a program has keeps its handle
 * reachable, so a client can release the name when the handle is collected.
 */
public interface Handle {
    long name();

    Scope scope();
}
