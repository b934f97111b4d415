package dev.vatline.values;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Fields that were read without their type. They remember the class and the form of the record that wrote them, or else when JSON spelt
 * them out, so that whoever reads them as a record at last can still migrate them. An edit may have been made for any later
 * form, so after one they remember only how old they are at most.
 */
@SuppressWarnings("serial")
public final class PlainRecord extends LinkedHashMap<@Nullable Object, @Nullable Object> {
    /** The key under which JSON has a record's form. */
    public static final String FORM_KEY = "@form";

    private final int form;
    private final Dates.Span date;
    private int writer;

    /** Whether JSON is to give its form, since a vat held it without its class, or since its names do not say what it means. */
    private boolean showsForm;

    /** What it held when it was read. Null while it is being filled. */
    private @Nullable List<@Nullable Object> original;

    /** Setting a field is an edit even if its value stays the same, since its meaning may not. */
    private boolean wasSet;

    private PlainRecord(int writer, int form, Dates.Span date) {
        this.writer = writer;
        this.form = form;
        this.date = date;
    }

    /** An empty one for JSON that comes at this time of the cluster's. */
    public static PlainRecord speltOutAt(long dateMillis) {
        return speltOutBetween(dateMillis, dateMillis);
    }

    /** An empty one for fields that may be meant for any version that ran between these times. */
    public static PlainRecord speltOutBetween(long fromMillis, long toMillis) {
        return new PlainRecord(Writers.NONE, 1, Dates.Span.of(fromMillis, toMillis));
    }

    /** An empty one for the fields that have just started. Null if there is nothing to remember of them. */
    static @Nullable PlainRecord at(ValueReader in) {
        if (!in.cbor().isCounted()) {
            return new PlainRecord(Writers.UNNAMED, in.form(), Dates.Span.ANY);
        }
        boolean mayBeRecord = in.form() > 1
                || (in.cbor().tag() != Cbor.SORTED_TAG && !in.writers().isEmpty());
        return mayBeRecord || !in.date().equals(Dates.Span.ANY)
                ? new PlainRecord(in.form() > 1 ? Writers.UNNAMED : Writers.NONE, in.form(), in.date())
                        .showingForm(in.form() > 1 && in.mayShowForms())
                : null;
    }

    /** The fields of a result as JSON has them. A record that {@linkplain #showsForm needs to} says which form it is in. */
    public static Map<?, ?> toShow(Map<?, ?> fields) {
        if (!(fields instanceof PlainRecord plain && plain.showsForm)) {
            return fields;
        }
        Map<@Nullable Object, @Nullable Object> marked = new LinkedHashMap<>();
        marked.put(FORM_KEY, (long) plain.form);
        marked.putAll(fields);
        return marked;
    }

    void showFormIfItHas(List<String> unclearNames) {
        showsForm |= form > 1 && unclearNames.stream().anyMatch(this::containsKey);
    }

    private PlainRecord showingForm(boolean shows) {
        showsForm = shows;
        return this;
    }

    /** An empty map for a copy of this one. */
    public PlainRecord emptied() {
        return isEdited()
                ? new PlainRecord(Writers.NONE, 1, date.orLater())
                : new PlainRecord(writer, form, date).showingForm(showsForm);
    }

    /** The same, for a copy that any class but its own is to read as JSON from between these times. */
    public PlainRecord emptiedAsJson(long fromMillis, long toMillis) {
        PlainRecord copy = emptied();
        return isDated()
                ? copy
                : new PlainRecord(copy.writer, copy.form, Dates.Span.of(fromMillis, toMillis))
                        .showingForm(copy.showsForm);
    }

    boolean isDated() {
        return !date.equals(Dates.Span.ANY);
    }

    @Override
    public @Nullable Object put(@Nullable Object name, @Nullable Object field) {
        wasSet = true;
        return super.put(name, field);
    }

    @Override
    public void putAll(Map<? extends @Nullable Object, ? extends @Nullable Object> fields) {
        wasSet |= !fields.isEmpty();
        super.putAll(fields);
    }

    @Override
    public @Nullable Object replace(@Nullable Object name, @Nullable Object field) {
        wasSet |= containsKey(name);
        return super.replace(name, field);
    }

    /** Follows the filling of its last field. */
    void noteOriginal() {
        original = contents();
        wasSet = false;
    }

    boolean isInItsForm() {
        return writer != Writers.NONE && !isEdited();
    }

    void noteWriter(int noted) {
        writer = noted == Writers.NONE ? writer : noted;
    }

    int writer() {
        return writer;
    }

    int form() {
        return form;
    }

    Dates.Span date() {
        return isEdited() ? date.orLater() : date;
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean isEdited() {
        List<@Nullable Object> before = original;
        if (before == null) {
            return false;
        }
        if (wasSet) {
            return true;
        }
        List<@Nullable Object> now = new ArrayList<>(before.size());
        addParts(this, now);
        // Only original parts are opened, so one that has come to contain itself ends this too.
        for (int i = 0; i < now.size(); i++) {
            Object part = now.get(i);
            if (i == before.size()
                    || !(part instanceof ByteBuffer ? part.equals(before.get(i)) : part == before.get(i))) {
                return true;
            } else if (!(part instanceof PlainRecord inner)) {
                addParts(part, now);
            } else if (inner.isEdited()) {
                return true;
            }
        }
        return now.size() != before.size();
    }

    /** All that is in it, apart from what is in other plain records, which know their own. */
    private List<@Nullable Object> contents() {
        List<@Nullable Object> parts = new ArrayList<>(2 * size() + 1);
        addParts(this, parts);
        for (int i = 0; i < parts.size(); i++) {
            if (!(parts.get(i) instanceof PlainRecord)) {
                addParts(parts.get(i), parts);
            }
        }
        return parts;
    }

    private static void addParts(@Nullable Object value, List<@Nullable Object> parts) {
        if (value instanceof Map<?, ?> fields) {
            fields.forEach((name, field) -> {
                parts.add(name);
                parts.add(field);
            });
            parts.add(ItemKind.END);
        } else if (value instanceof Collection<?> items) {
            parts.addAll(items);
            parts.add(ItemKind.END);
        } else if (value instanceof byte[] data) {
            parts.add(ByteBuffer.wrap(data.clone()));
        }
    }
}
