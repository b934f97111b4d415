package dev.vatline.api;

/**
 * A program's way to say no. Like any exception it undoes the turn, and the caller gets a {@link Failure} whose type is
 * the simple name of the class. It has no stack trace, so it is cheap. A step that throws anything but this or a {@code
 * Failure} is taken to have a bug, and is parked.
 */
public class Refusal extends RuntimeException {
    public Refusal(String message) {
        super(message, null, false, false);
    }
}
