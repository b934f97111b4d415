package dev.vatline.base;

/** Bytes that are not what their format requires. */
public final class MalformedException extends RuntimeException {
    public MalformedException(String message) {
        super(message);
    }
}
