package dev.vatline.gateway.capnweb;

import static dev.vatline.gateway.call.JsonValues.DATA_KEY;
import static dev.vatline.gateway.call.JsonValues.DECIMAL_KEY;

import java.util.Map;

/** JavaScript has no decimals, so <code>{"$decimal": "12.50"}</code> stands for one. Data of that form is wrapped in {@code $data}. */
final class DecimalForm {
    private DecimalForm() {}

    static boolean is(Map<?, ?> fields) {
        return fields.size() == 1 && fields.containsKey(DECIMAL_KEY);
    }

    /** Whether it is that form, or that form wrapped any number of times. Any other {@code $data} is an ordinary key. */
    static boolean leadsToOne(Map<?, ?> fields) {
        return is(fields)
                || (fields.size() == 1 && fields.get(DATA_KEY) instanceof Map<?, ?> inner && leadsToOne(inner));
    }
}
