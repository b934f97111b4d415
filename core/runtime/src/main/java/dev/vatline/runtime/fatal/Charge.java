package dev.vatline.runtime.fatal;

/** What a node holds against a turn. Stored and sent by position. */
public enum Charge {
    /** It was running when a node or a kernel failed, as any turn may be. The next leader tries it once more. */
    SUSPECTED("it was running when a node failed"),
    STUCK("it passed its limit of time, and could not be stopped"),
    FILLED_HEAP("it filled a node's heap"),
    REPEATED("a node or its kernel failed twice while it ran"),
    EXITED("it told its node's process to exit");

    private final String reason;

    Charge(String reason) {
        this.reason = reason;
    }

    public String reason() {
        return reason;
    }

    public boolean isProven() {
        return this != SUSPECTED;
    }
}
