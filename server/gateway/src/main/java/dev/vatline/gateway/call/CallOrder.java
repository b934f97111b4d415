package dev.vatline.gateway.call;

import dev.vatline.client.Relay;
import dev.vatline.gateway.web.Rejection;
import dev.vatline.node.access.Tokens;
import dev.vatline.values.Packed;
import dev.vatline.values.Values;
import dev.vatline.values.directory.FrontDesk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A chain of calls, as its JSON asks for it. Parsed, a body can be fifty times as large, so nothing waits in this form. */
record CallOrder(String vat, List<Hop> hops) {
    static final int MOST_HOPS = 1000;

    private static final String FORM = "send {\"vat\": NAME, \"method\": NAME, \"arguments\": [...]},"
            + " and optionally \"then\": [{\"method\": NAME, \"arguments\": [...]}, ...]";

    record Hop(String method, List<?> arguments) {}

    static Map<?, ?> read(byte[] body) {
        try {
            if (JsonValues.read(body) instanceof Map<?, ?> call) {
                return call;
            }
            throw malformed("it is not an object");
        } catch (IllegalArgumentException notJson) {
            throw malformed("it " + notJson.getMessage());
        }
    }

    static CallOrder of(Map<?, ?> call) {
        List<Hop> hops = new ArrayList<>(List.of(hop(call, "vat", "then")));
        if (!(Objects.requireNonNullElse(call.get("then"), List.of()) instanceof List<?> later)
                || later.size() > MOST_HOPS) {
            throw malformed("\"then\" is not a list of up to " + MOST_HOPS + " calls");
        }
        later.forEach(next -> hops.add(hop(next)));
        if (call.get("vat") instanceof String vat) {
            return new CallOrder(vat, hops);
        }
        throw malformed("it names no vat");
    }

    /** The fingerprint is of what the request means, so a retry may differ in its spaces and in the order of its keys. */
    FrontDesk.Post withKey(String key, Relay relay) {
        List<Packed> messages = new ArrayList<>();
        List<Object> meaning = new ArrayList<>(List.of(vat));
        for (Hop hop : hops) {
            List<?> arguments = JsonValues.link(hop.arguments, relay.frontDesk());
            messages.add(Packed.of(Values.message(hop.method, arguments, relay.scope()), relay.scope()));
            meaning.add(List.of(hop.method, hop.arguments));
        }
        String sorted = JsonValues.writeSorted(meaning);
        // Format 1 saved only this one's digest.
        String asSent = sorted.indexOf('{') < 0 ? sorted : JsonValues.write(meaning);
        String fingerprint = Tokens.digest(sorted) + (asSent.equals(sorted) ? "" : " " + Tokens.digest(asSent));
        return new FrontDesk.Post(key, fingerprint, vat, messages);
    }

    private static Hop hop(@Nullable Object json, String... otherKeys) {
        if (!(json instanceof Map<?, ?> call)) {
            throw malformed("a call is not an object");
        }
        for (Object key : call.keySet()) {
            if (!key.equals("method")
                    && !key.equals("arguments")
                    && !List.of(otherKeys).contains(key.toString())) {
                throw malformed(Values.quote(key.toString()) + " is not one of its keys");
            }
        }
        if (!(call.get("method") instanceof String method)) {
            throw malformed("a call names no method");
        }
        if (Objects.requireNonNullElse(call.get("arguments"), List.of()) instanceof List<?> arguments) {
            return new Hop(method, arguments);
        }
        throw malformed("\"arguments\" is not a list");
    }

    private static Rejection malformed(String why) {
        return new Rejection(400, "BadRequest", "the body is no call, because " + why + "; " + FORM);
    }
}
