package dev.vatline.gateway.capnweb;

import java.util.ArrayDeque;
import java.util.Queue;

/** What waits to go to JavaScript. A message is written only when the transport can take it. */
final class Outlet {
    private final Transport transport;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private boolean isClosed;

    Outlet(Transport transport) {
        this.transport = transport;
    }

    /** Runs a task that sends, in its turn. */
    void inTurn(Runnable task) {
        if (waiting.isEmpty() && (isClosed || transport.isWritable())) {
            task.run();
        } else {
            waiting.add(task);
        }
    }

    void send(byte[] message) {
        if (!isClosed) {
            transport.send(message);
        }
    }

    void resume() {
        while (!waiting.isEmpty() && (isClosed || transport.isWritable())) {
            waiting.remove().run();
        }
    }

    boolean isBackedUp() {
        return !waiting.isEmpty();
    }

    boolean isClosed() {
        return isClosed;
    }

    void close() {
        isClosed = true;
        resume();
    }
}
