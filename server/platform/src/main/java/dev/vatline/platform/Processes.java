package dev.vatline.platform;

/** What the JDK does not do safely with a child process. */
public final class Processes {
    private Processes() {}

    /**
     * Waits through interrupts, and returns the exit code. {@link Process#onExit} goes by the process's id, so if that has
     * ended and its id has been used again, it waits for a stranger.
     */
    public static int awaitExit(Process process) {
        boolean wasInterrupted = false;
        try {
            while (true) {
                try {
                    return process.waitFor();
                } catch (InterruptedException _) {
                    wasInterrupted = true;
                }
            }
        } finally {
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
