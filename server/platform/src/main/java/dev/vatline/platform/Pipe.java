package dev.vatline.platform;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One end of a client's connection to a node in the same process. Packets go from loop to loop, and are not copied. */
public final class Pipe implements Accepted {
    private final Queue<byte[]> inbox = new ArrayDeque<>();
    private Pipe other = this;
    private Loop loop;
    private @Nullable Listener listener;
    private long inboxBytes;
    private boolean isScheduled;
    private boolean isHeld;
    private boolean isEnded;

    private Pipe(Loop loop, @Nullable Listener listener) {
        this.loop = loop;
        this.listener = listener;
    }

    /** As {@link Dialer#dial}, to an acceptor that belongs to {@code acceptorLoop}. */
    public static Connection dial(Acceptor acceptor, Loop acceptorLoop, Loop loop, Listener listener) {
        var near = new Pipe(loop, listener);
        var far = new Pipe(acceptorLoop, null);
        near.other = far;
        far.other = near;
        acceptorLoop.execute(() -> far.moveTo(acceptorLoop, acceptor.accepted(far)));
        return near;
    }

    @Override
    public Peer peer() {
        return new Peer.Client();
    }

    /** Both ends are this process's own code, so there is no limit to lift. */
    @Override
    public void admit() {}

    @Override
    public synchronized void holdBack(boolean isHeld) {
        this.isHeld = isHeld;
        schedule();
    }

    @Override
    public synchronized void moveTo(Loop next, Listener nextListener) {
        loop = next;
        listener = nextListener;
        isScheduled = false;
        schedule();
    }

    @Override
    public void send(byte[] packet) {
        other.arrive(packet);
    }

    @Override
    public long backlogBytes() {
        return other.unreadBytes();
    }

    @Override
    public boolean isLocal() {
        return true;
    }

    @Override
    public void close() {
        other.end();
        synchronized (this) {
            inbox.clear();
            inboxBytes = 0;
            end();
        }
    }

    private synchronized long unreadBytes() {
        return inboxBytes;
    }

    private synchronized void arrive(byte[] packet) {
        if (!isEnded) {
            inbox.add(packet);
            inboxBytes += packet.length;
            schedule();
        }
    }

    private synchronized void end() {
        isEnded = true;
        schedule();
    }

    private void schedule() {
        if (!isScheduled && listener != null) {
            isScheduled = true;
            Loop runner = loop;
            runner.execute(() -> deliver(runner));
        }
    }

    /** Only what was waiting at the start, so that a quick sender cannot keep the loop from its other work. */
    private void deliver(Loop runner) {
        int left;
        synchronized (this) {
            if (!runner.equals(loop)) {
                return;
            }
            isScheduled = false;
            left = inbox.size();
        }
        while (deliverOne(runner, left > 0)) {
            left--;
        }
    }

    private boolean deliverOne(Loop runner, boolean mayTake) {
        Listener hearer;
        byte[] packet;
        synchronized (this) {
            hearer = listener;
            boolean isDue = inbox.isEmpty() ? isEnded : mayTake && !isHeld;
            if (hearer == null || !runner.equals(loop) || !isDue) {
                return false;
            }
            packet = inbox.poll();
            if (packet == null) {
                listener = null;
            } else {
                inboxBytes -= packet.length;
            }
        }
        if (packet == null) {
            hearer.closed(this, "the connection was closed");
        } else {
            hearer.received(this, packet);
        }
        return packet != null;
    }
}
