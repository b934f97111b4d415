package dev.vatline.values;

import java.util.Arrays;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Fields that were read without their type. They remember the form of the record that wrote them, or else when JSON spelt
 * them out, so that whoever reads them as a record at last can still migrate them.
 */
@SuppressWarnings("serial")
public final class PlainRecord extends LinkedHashMap<@Nullable Object, @Nullable Object> {
    private static final int SPELT_OUT = 0;

    private final int form;
    private final long dateMillis;

    /** The record's own. With others it is no longer in that form. */
    private @Nullable Object[] components = {};

    private PlainRecord(int form, long dateMillis) {
        this.form = form;
        this.dateMillis = dateMillis;
    }

    /** An empty one for JSON that comes at this time of the cluster's. */
    public static PlainRecord speltOutAt(long dateMillis) {
        return new PlainRecord(SPELT_OUT, dateMillis);
    }

    /** An empty one for the fields that have just started. Null if there is nothing to remember of them. */
    static @Nullable PlainRecord at(ValueReader in) {
        if (!in.cbor().isCounted()) {
            return new PlainRecord(in.form(), Dates.NONE);
        }
        return in.dateMillis() == Dates.NONE ? null : speltOutAt(in.dateMillis());
    }

    /** An empty map for a copy of this one. */
    public PlainRecord emptied() {
        PlainRecord copy = new PlainRecord(form, dateMillis);
        copy.components = components;
        return copy;
    }

    /** Follows the reading of its last field. */
    void noteComponents() {
        if (form != SPELT_OUT) {
            components = keySet().toArray();
        }
    }

    boolean isInItsForm() {
        return form != SPELT_OUT && size() == components.length && keySet().containsAll(Arrays.asList(components));
    }

    int form() {
        return form;
    }

    long dateMillis() {
        return dateMillis;
    }
}
