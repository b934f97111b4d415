package dev.vatline.gateway.web;

import java.io.ByteArrayOutputStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Says why a request was not carried out. Its answer is {@code {"error": {"type": ..., "message": ...}}}. */
public final class Rejection extends RuntimeException {
    private final int status;
    private final String type;
    private final boolean mayHaveRun;
    private final long retrySeconds;

    public Rejection(int status, String type, String message) {
        this(status, type, message, false, 0);
    }

    private Rejection(int status, String type, String message, boolean mayHaveRun, long retrySeconds) {
        super(message, null, false, false);
        this.status = status;
        this.type = type;
        this.mayHaveRun = mayHaveRun;
        this.retrySeconds = retrySeconds;
    }

    public static Rejection overloaded() {
        return new Rejection(503, "Overloaded", "this node has no memory for more requests that wait: try again later");
    }

    /** For a request that is safe to repeat. */
    public static Rejection noRoomForAnswer() {
        return new Rejection(
                503,
                "Overloaded",
                "this node has no memory for the answer until earlier ones have been read: try again later");
    }

    static Rejection overRate(long retrySeconds) {
        return new Rejection(
                429, "OverRate", "this request did not run, since its token is over its rate", false, retrySeconds);
    }

    /** For a request with a ticket that has not been checked. It may be a copy, which its sender knows nothing of. */
    public Rejection ofPossibleCopy() {
        return isPassing() ? new Rejection(502, type, getMessage() + ". An earlier copy may have run", true, 0) : this;
    }

    /** For a request with an idempotency key. This attempt did not run, and an earlier one may have. */
    Rejection ofKeyed() {
        return isPassing() ? new Rejection(status, type, String.valueOf(getMessage()), true, retrySeconds) : this;
    }

    /** Whether the same request may have been accepted at another time or node. */
    private boolean isPassing() {
        return status == 401 || status == 429 || status == 503;
    }

    HttpReply.Content reply() {
        var body = new ByteArrayOutputStream();
        try (JsonGenerator out = new JsonFactory().createGenerator(ObjectWriteContext.empty(), body)) {
            out.writeStartObject().writeObjectPropertyStart("error");
            out.writeStringProperty("type", type).writeStringProperty("message", getMessage());
            if (mayHaveRun) {
                out.writeStringProperty("certainty", "UNKNOWN");
            } else if (retrySeconds > 0) {
                out.writeStringProperty("certainty", "NOT_RUN");
            }
            out.writeEndObject().writeEndObject().writeRaw('\n');
        }
        HttpReply.Content reply = HttpReply.of(status, HttpReply.JSON, body.toByteArray());
        reply = retrySeconds > 0 ? reply.with("Retry-After", String.valueOf(retrySeconds)) : reply;
        return status == 401 ? reply.with("WWW-Authenticate", "Bearer") : reply;
    }
}
