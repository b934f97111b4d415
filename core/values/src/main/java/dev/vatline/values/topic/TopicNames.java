package dev.vatline.values.topic;

import dev.vatline.values.Values;
import java.util.regex.Pattern;

/** What a topic can be called. */
public final class TopicNames {
    private static final Pattern FORM = Pattern.compile("[\\w./-]{1,100}");

    private TopicNames() {}

    public static void check(String topic) {
        if (!FORM.matcher(topic).matches()) {
            throw new IllegalArgumentException(
                    "a topic's name has 1 to 100 of A-Z, a-z, 0-9 and _./-, and " + Values.quote(topic) + " is none");
        }
    }
}
