package dev.vatline.kernel.link;

/**
 * The bytes that all of a kernel's links have sent and not had acknowledged, since a slow socket keeps them in memory.
 * Links that have timed out have a budget of their own, so a region that is cut off does not hold up the others.
 */
final class Flight {
    private final long budgetBytes;
    private long movingBytes;
    private long doubtfulBytes;

    Flight(long budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    boolean isFull(boolean isDoubtful) {
        return (isDoubtful ? doubtfulBytes : movingBytes) >= budgetBytes;
    }

    void add(boolean isDoubtful, long bytes) {
        if (isDoubtful) {
            doubtfulBytes += bytes;
        } else {
            movingBytes += bytes;
        }
    }
}
