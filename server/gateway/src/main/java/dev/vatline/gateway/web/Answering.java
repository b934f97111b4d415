package dev.vatline.gateway.web;

/** The handler that answers one connection's requests. A node that is stopping waits for it. */
public interface Answering {
    /** Whether a request has come whose answer has not been sent. */
    boolean owesAnswer();
}
