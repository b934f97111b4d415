package dev.vatline.values;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * What a program had in a record's place until an upgrade or a rollback. JSON from before then was written for that.
 *
 * @param required the components that are not optional
 * @param writer stands for its class's name
 */
public record EarlierForm(long untilMillis, int form, List<String> components, List<String> required, int writer) {
    public static EarlierForm of(RecordShape shape, long untilMillis) {
        List<String> names = shape.record().names();
        List<String> required = new ArrayList<>();
        for (int i = 0; i < names.size(); i++) {
            if (!(shape.components().get(i) instanceof Shape.OptionalOf)) {
                required.add(names.get(i));
            }
        }
        return new EarlierForm(
                untilMillis,
                shape.record().form(),
                List.copyOf(names),
                List.copyOf(required),
                shape.record().writer());
    }

    /** Whether JSON with these keys would have been accepted. */
    boolean fits(Set<String> keys) {
        return keys.containsAll(required) && keys.stream().allMatch(key -> isMark(key) || components.contains(key));
    }

    /** Whether a key says what a record is, and is no component. */
    static boolean isMark(String key) {
        return key.equals(Cbor.TYPE_FIELD) || key.equals(PlainRecord.FORM_KEY);
    }
}
