package dev.vatline.gateway.console;

import dev.vatline.gateway.web.HttpReply;
import dev.vatline.gateway.web.Rejection;
import dev.vatline.node.admin.AdminReply;
import tools.jackson.databind.json.JsonMapper;

/** Makes the console's replies out of the cluster's. It loads at its first use, so a node that is only probed never loads JSON. */
final class Answers {
    private static final JsonMapper MAPPER = new JsonMapper();

    private Answers() {}

    static HttpReply json(Object value) {
        return HttpReply.of(200, HttpReply.JSON, MAPPER.writeValueAsBytes(value));
    }

    static <T extends AdminReply> T expect(Class<T> type, AdminReply reply) {
        if (reply instanceof AdminReply.Unavailable(String reason)) {
            throw new Rejection(503, "Unavailable", reason);
        }
        return type.cast(reply);
    }
}
