package dev.vatline.gateway.web;

import java.util.concurrent.CompletableFuture;

/** The handler that answers one connection's requests. A node that is stopping waits for it. */
public interface Answering {
    /** Whether a request has come whose answer has not been sent. */
    boolean owesAnswer();

    /** Ends the connection if it has a session of its own, so that its caller goes to another node. Completes once that session has ended. */
    default CompletableFuture<Void> endSession(String why) {
        return CompletableFuture.completedFuture(null);
    }
}
