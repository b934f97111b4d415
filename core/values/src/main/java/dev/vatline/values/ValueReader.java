package dev.vatline.values;

import dev.vatline.api.Timer;
import dev.vatline.wire.NameIndex;
import dev.vatline.wire.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads one value. It stands on the first token of the item that is read next. */
public final class ValueReader {
    /** The index after the last field. */
    public static final int NO_MORE = -2;

    private final CborReader in;
    private final long[] references;
    private final @Nullable Scope scope;
    private final @Nullable SavedComponents kept;
    private int items;
    private @Nullable String fieldName;
    private boolean isSaved;
    private boolean hasMigrated;
    private @Nullable SharedValues shared;
    private @Nullable Dates dates;
    private UnknownComponents unknown = UnknownComponents.SKIP;

    private ValueReader(CborReader in, long[] references, @Nullable Scope scope) {
        this.in = in;
        this.references = references;
        this.scope = scope;
        this.kept = scope == null ? null : scope.kept();
    }

    /** What {@code content} reads from a value. Any fault in the bytes is a {@link ValueException}. */
    public static <T extends @Nullable Object> T read(
            Value value, @Nullable Scope scope, Function<ValueReader, T> content) {
        return content.apply(open(value, scope));
    }

    /** A reader that stands at the start of a value. Turns use this, since a call through a function that so many share is slow. */
    public static ValueReader open(Value value, @Nullable Scope scope) {
        ValueReader reader = new ValueReader(new CborReader(value.bytes()), value.references(), scope);
        reader.in.next();
        return reader;
    }

    /** As above, for content that asks for no handle. */
    static <T extends @Nullable Object> T read(Value value, Function<ValueReader, T> content) {
        return read(value, null, content);
    }

    /** Says that the value is a vat's own saved data, which no record's constructor may change as it is read. */
    public void expectSaved() {
        isSaved = true;
    }

    boolean isSaved() {
        return isSaved;
    }

    void noteMigration() {
        hasMigrated = true;
    }

    boolean hasMigrated() {
        return hasMigrated;
    }

    boolean mayBeOfALaterVersion() {
        return isSaved && scope != null && scope.mayBeRolledBack();
    }

    List<String> unclearNames() {
        return scope == null ? List.of() : scope.unclearNames();
    }

    boolean mayShowForms() {
        return scope != null && scope.mayShowForms();
    }

    boolean mayBeOfAnUncheckedVersion() {
        return scope != null && !scope.areUpgradesChecked();
    }

    /** Sets what is done with unknown components from now on, and returns what was done before. */
    public UnknownComponents onUnknown(UnknownComponents policy) {
        UnknownComponents before = unknown;
        unknown = policy;
        return before;
    }

    /** From now on, refuses unknown components unless they were removed on purpose. Returns what was done before. */
    public UnknownComponents refuseWanted() {
        UnknownComponents before = unknown;
        return onUnknown((record, components) -> {
            List<Unknown> wanted = stillWanted(record.getClass(), components);
            if (wanted.isEmpty()) {
                before.found(record, components);
            } else {
                UnknownComponents.REFUSE.found(record, wanted);
            }
        });
    }

    /** From now on, refuses unknown components unless a later version has them, and they hold nothing. */
    void refuseUnknownArguments() {
        OtherVersions others = kept == null ? OtherVersions.NONE : kept.others();
        onUnknown(
                others.added().isEmpty()
                        ? UnknownComponents.REFUSE
                        : (record, components) -> {
                            List<Unknown> needed = components.stream()
                                    .filter(each -> !others.isNeedless(record.getClass(), each))
                                    .toList();
                            if (!needed.isEmpty()) {
                                UnknownComponents.REFUSE.found(record, needed);
                            }
                        });
    }

    List<Unknown> stillWanted(Class<?> record, List<Unknown> components) {
        return kept == null ? components : kept.stillWanted(record, components);
    }

    void requireNotDropped(Class<?> record, String component) {
        if (isSaved && kept != null) {
            kept.requireNotDropped(record, component);
        }
    }

    void foundUnknown(Object record, List<Unknown> components) {
        unknown.found(record, components);
    }

    /** Takes the current item as it is written. */
    public Unknown unknown(String name) {
        CborWriter out = new CborWriter();
        NameIndex names = new NameIndex();
        Map<Integer, SharedValues.Group> places = new HashMap<>();
        Dates carried = new Dates();
        in.copy(out, _ -> names.add(name()), offset -> groupAt(offset) != null || Dates.mayDescribe(in), offset -> {
            if (Dates.mayDescribe(in)) {
                carried.noteAsIn(dates(), in, out.size());
            }
            SharedValues.Group group = groupAt(offset);
            if (group != null) {
                places.put(out.size(), group);
            }
            return false;
        });
        carried.appendTo(out);
        return new Unknown(name, new Value(out.finish(), names.finish()), places);
    }

    private SharedValues.@Nullable Group groupAt(int offset) {
        return shared == null ? null : shared.groupAt(offset);
    }

    /** The {@linkplain dev.vatline.api.Migration form} of the current item. */
    public int form() {
        return Math.max(1, in.tag() - Cbor.FORM_TAG);
    }

    /** When the map that has just started was spelt out. */
    Dates.Span date() {
        return dates().at(in.start());
    }

    Writers writers() {
        return dates().writers;
    }

    private Dates dates() {
        dates = dates == null ? Dates.of(in) : dates;
        return dates;
    }

    List<EarlierForm> earlierForms(Class<?> record) {
        return scope == null ? List.of() : scope.earlierForms(record);
    }

    /** Reads the current item. */
    public @Nullable Object value(Shape shape) {
        count();
        if (token() != ItemKind.NULL) {
            return shape instanceof Shape.Primitive primitive ? primitive.read(this) : content(shape);
        }
        return !isSaved && shape instanceof Shape.PromiseOf promise ? promise.ofSentNull() : shape.ofNull();
    }

    /** Reads the current item, which has been counted and is not null. */
    @Nullable
    Object content(Shape shape) {
        int offset = in.start();
        // A call that names its class is quicker than one through the interface.
        Object value = shape instanceof Scalar scalar
                ? scalar.read(this)
                : shape instanceof RecordShape record ? record.read(this) : shape.read(this);
        if (isSaved && value instanceof Timer timer && scope != null) {
            scope.foundSaved(timer);
        }
        RemovedValues removed = kept == null ? null : kept.removedValues();
        if (removed != null && value instanceof Record) {
            removed.read(value);
        }
        return shared == null || value == null ? value : shared.share(offset, value, shape);
    }

    /** From now on, places that held the same object when they were written get one shared object. */
    public void share(@Nullable SharedValues places) {
        shared = places;
    }

    /** How many items a value has, which must be a list of fewer than 24. */
    public static int listSize(Value list) {
        return list.bytes()[0] & 0xFF & ~Cbor.MAJOR_BITS;
    }

    /** Moves to the next item of a list, and reads it. */
    public @Nullable Object nextValue(Shape shape) {
        if (!nextItem()) {
            throw ValueException.wrongType("expected " + shape.describe() + ", but the list ends");
        }
        return value(shape);
    }

    /** Moves to the next item of a list, and reads it as the name of a class or a method. */
    public String nextName() {
        in.next();
        return text();
    }

    /** Which of some labels the current item is, or {@link LabelSet#UNKNOWN}. It must be a string. */
    public int indexIn(LabelSet labels) {
        expect(ItemKind.TEXT, "a string");
        return in.indexIn(labels);
    }

    public void startList() {
        expect(ItemKind.LIST, "a list");
    }

    /** Moves to the next item of a list, unless it has ended. */
    public boolean nextItem() {
        return in.next() != ItemKind.END;
    }

    public void startFields() {
        expect(ItemKind.FIELDS, "fields");
    }

    /** Moves to the next field's value and returns its name, or null after the last. */
    public @Nullable String nextField() {
        if (in.next() == ItemKind.END) {
            return null;
        }
        String name = text();
        toValue();
        return name;
    }

    /** Moves to the next field's value, and returns the index of its name, {@link LabelSet#UNKNOWN} or {@link #NO_MORE}. The likely one is quickest. */
    public int nextField(LabelSet labels, int likely) {
        if (in.takes(labels, likely)) {
            toValue();
            return likely;
        }
        if (likely == 0 && in.takes(SealedShape.TYPE, 0)) {
            toValue();
            fieldName = Cbor.TYPE_FIELD;
        } else {
            fieldName = nextField();
        }
        return fieldName == null ? NO_MORE : labels.indexOf(fieldName);
    }

    /** The name of the field that was just found to be unknown. */
    public String unknownName() {
        return Objects.requireNonNull(fieldName);
    }

    private void toValue() {
        if (in.next() == ItemKind.END) {
            throw Cbor.malformed("a field has no value");
        }
    }

    /** What stands for an item that is not there. */
    @Nullable
    Object absent(Shape shape) {
        count();
        return shape.ofAbsent();
    }

    private void count() {
        if (++items > Cbor.MAX_ITEMS) {
            throw Cbor.tooManyItems();
        }
    }

    public void skip() {
        in.skip();
    }

    public boolean isFields() {
        return token() == ItemKind.FIELDS;
    }

    public boolean isNull() {
        return token() == ItemKind.NULL || token() == ItemKind.SETTLED_NULL;
    }

    boolean isReference() {
        return token() == ItemKind.REFERENCE;
    }

    /** The name that the current reference mentions. */
    long name() {
        if (!isReference()) {
            throw mismatch("a reference");
        }
        long index = in.longValue();
        if (index < 0 || index >= references.length) {
            throw Cbor.malformed("a reference is not in the value's table");
        }
        return references[(int) index];
    }

    NameHandle handle() {
        return Objects.requireNonNull(scope).handle(name());
    }

    public String text() {
        expect(ItemKind.TEXT, "a string");
        return in.text();
    }

    /** The current text as plain data. A reader with no scope is one for an operator. */
    String plainText() {
        return scope == null || scope.readsForJson() ? dates().times.shown(in.start(), text()) : text();
    }

    ItemKind token() {
        return in.token();
    }

    CborReader cbor() {
        return in;
    }

    void expect(ItemKind token, String expected) {
        if (token() != token) {
            throw mismatch(expected);
        }
    }

    ValueException mismatch(String expected) {
        return ValueException.wrongType("expected " + expected + ", but got " + token().description);
    }
}
