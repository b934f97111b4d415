package dev.vatline.gateway.web;

import java.io.ByteArrayOutputStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Says why a request was not carried out. Its answer is {@code {"error": {"type": ..., "message": ...}}}. */
public final class Rejection extends RuntimeException {
    private final int status;
    private final String type;

    public Rejection(int status, String type, String message) {
        super(message, null, false, false);
        this.status = status;
        this.type = type;
    }

    HttpReply.Content reply() {
        var body = new ByteArrayOutputStream();
        try (JsonGenerator out = new JsonFactory().createGenerator(ObjectWriteContext.empty(), body)) {
            out.writeStartObject().writeObjectPropertyStart("error");
            out.writeStringProperty("type", type).writeStringProperty("message", getMessage());
            out.writeEndObject().writeEndObject().writeRaw('\n');
        }
        HttpReply.Content reply = HttpReply.of(status, HttpReply.JSON, body.toByteArray());
        return status == 401 ? reply.with("WWW-Authenticate", "Bearer") : reply;
    }
}
