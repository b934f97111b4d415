package dev.vatline.gateway.post;

import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * One node's room for whole replies whose services have yet to save them. Those without room stay in the {@link ReplySpool}.
 * Half is kept for services that hold none, so one that is out of reach does not stop the others.
 */
final class ReplyMemory {
    private final long halfBytes;
    private long freeBytes;

    ReplyMemory(long halfBytes) {
        this.halfBytes = halfBytes;
        freeBytes = 2 * halfBytes;
    }

    /** One service's replies. */
    final class Share {
        private final Lock line = new ReentrantLock(true);
        private long heldBytes;

        Part newPart() {
            return new Part(this);
        }
    }

    private synchronized void acquire(Share share, int bytes) throws InterruptedException {
        while (freeBytes - bytes < (share.heldBytes == 0 ? 0 : halfBytes)) {
            wait();
        }
        share.heldBytes += bytes;
        freeBytes -= bytes;
    }

    private synchronized void release(Share share, int bytes) {
        share.heldBytes -= bytes;
        freeBytes += bytes;
        notifyAll();
    }

    /** One reply's part. */
    final class Part {
        private final Share share;
        private int heldBytes;
        private boolean isOver;
        private boolean isWaiting;
        private long waitedNanos;

        private Part(Share share) {
            this.share = share;
        }

        /** Waits for room, once. */
        void take(int wanted) throws InterruptedException {
            noteWaiting(true);
            try {
                share.line.lockInterruptibly();
                try {
                    acquire(share, wanted);
                } finally {
                    share.line.unlock();
                }
            } finally {
                noteWaiting(false);
            }
            synchronized (this) {
                heldBytes = wanted;
                shrinkTo(isOver ? 0 : wanted);
            }
        }

        private synchronized void shrinkTo(int mostBytes) {
            if (heldBytes > mostBytes) {
                release(share, heldBytes - mostBytes);
                heldBytes = mostBytes;
            }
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
