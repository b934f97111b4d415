package dev.vatline.simulator;

/** Thrown on purpose inside a kernel. Its node opens the kernel again, and the simulation goes on. */
public final class InjectedError extends StackOverflowError {
    public InjectedError(String message) {
        super(message);
    }
}
