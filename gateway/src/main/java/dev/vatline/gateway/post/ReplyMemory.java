package dev.vatline.gateway.post;

import java.util.concurrent.Semaphore;

/** One node's room for the replies that it is reading, or whose services have yet to save them. Those without room stay in their sockets. */
final class ReplyMemory {
    private final Semaphore bytes;

    ReplyMemory(int totalBytes) {
        bytes = new Semaphore(totalBytes, true);
    }

    /** One reply's part. */
    final class Part {
        private int heldBytes;
        private boolean isOver;
        private boolean isWaiting;
        private long waitedNanos;

        /** Waits for room, once. */
        void take(int wanted) throws InterruptedException {
            noteWaiting(true);
            try {
                bytes.acquire(wanted);
            } finally {
                noteWaiting(false);
            }
            synchronized (this) {
                heldBytes = wanted;
                shrinkTo(isOver ? 0 : wanted);
            }
        }

        synchronized void shrinkTo(int mostBytes) {
            int surplus = Math.max(0, heldBytes - mostBytes);
            heldBytes -= surplus;
            bytes.release(surplus);
        }

        synchronized void end() {
            isOver = true;
            shrinkTo(0);
        }

        synchronized long waitedNanos() {
            return waitedNanos + (isWaiting ? System.nanoTime() : 0);
        }

        private synchronized void noteWaiting(boolean waits) {
            isWaiting = waits;
            waitedNanos += waits ? -System.nanoTime() : System.nanoTime();
        }
    }
}
