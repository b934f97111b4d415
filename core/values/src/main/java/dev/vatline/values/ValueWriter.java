package dev.vatline.values;

import dev.vatline.api.Failure;
import dev.vatline.api.Remote;
import dev.vatline.api.Timer;
import dev.vatline.api.spi.Ready;
import dev.vatline.base.Limits;
import dev.vatline.wire.NameIndex;
import dev.vatline.wire.Value;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneId;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Currency;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes one value. What is written follows from the objects themselves; only reading needs declared types. */
public final class ValueWriter {

    /** Null while it is in use, and after a failure has left something in it. */
    private static final ThreadLocal<@Nullable CborWriter[]> SPARE = ThreadLocal.withInitial(() -> new CborWriter[1]);

    private final Scope scope;
    private final CborWriter out;
    private final @Nullable CborWriter[] spare;
    private @Nullable NameIndex references;
    private int depth;
    private int itemCount;
    private @Nullable RemovedValues removed;
    private boolean keepsSharing;
    private boolean endsWithRepeats;
    private boolean isSent;
    private boolean isCall;
    private boolean namesClasses;
    private @Nullable Repeats repeats;
    private @Nullable Dates dates;
    private @Nullable BitSet ordered;
    private long ownDateMillis;
    private @Nullable Shape declared;

    private ValueWriter(Scope scope, CborWriter out, @Nullable CborWriter[] spare) {
        this.spare = spare;
        this.scope = scope;
        this.out = out;
    }

    /** The value that {@code content} writes. */
    public static Value write(Scope scope, Consumer<ValueWriter> content) {
        ValueWriter writer = start(scope);
        content.accept(writer);
        return writer.finish();
    }

    /** Starts a value, which {@link #finish} returns. */
    public static ValueWriter start(Scope scope) {
        @Nullable CborWriter[] spare = SPARE.get();
        CborWriter out = spare[0] == null ? new CborWriter() : spare[0];
        spare[0] = null;
        return new ValueWriter(scope, out, spare);
    }

    /** The writer must not be used after this. */
    public Value finish() {
        if (endsWithRepeats && repeats != null && !repeats.pairs().isEmpty()) {
            (dates == null ? new Dates() : dates).write(out);
            repeats.writePairs(out);
            out.single(Cbor.DATES_MARK);
        } else if (dates != null) {
            dates.appendTo(out);
        }
        Value value = new Value(out.finish(), references == null ? Value.EMPTY.references() : references.finish());
        spare[0] = out;
        if (value.sizeBytes() > Limits.VALUE_BYTES) {
            throw Cbor.tooLarge();
        }
        if (ordered != null) {
            scope.wroteInOrder(value.bytes(), ordered);
        }
        return value;
    }

    public void startList(int size) {
        descend();
        out.head(Cbor.LIST, size);
    }

    public void endList() {
        depth--;
    }

    /** Has records written with the removed components that they were read with, unless null. */
    public void restore(@Nullable RemovedValues values) {
        removed = values;
    }

    /** Says that the value is a message or a result, which nothing checks against a declared type. */
    void expectSent() {
        isSent = true;
    }

    /** Says that the value is a call, whose parameters give its resolvers their types. */
    void expectCall() {
        isCall = true;
    }

    private void resolver(NamedResolver<?> resolver) {
        if (!isCall && resolver.lacksType()) {
            throw ValueException.unsupported(
                    "a resolver in a blueprint or a result needs a type: make it with newPromise(Type.class)");
        }
        reference(resolver.handle());
    }

    /** What has been noted since {@link #keepSharing}, or null if there was nothing to note. */
    public @Nullable Repeats noted() {
        return repeats;
    }

    /** Starts to note each object that is written twice, for {@link #appendRepeats}. */
    public void keepSharing() {
        keepsSharing = true;
    }

    /** If any object was written twice, appends an item with its offsets. The value must be a short list. */
    public void appendRepeats() {
        keepsSharing = false;
        if (repeats != null && !repeats.pairs().isEmpty()) {
            out.lengthenList();
            repeats.writePairs(out);
        }
    }

    /** As above, for a value of any kind. The offsets follow its {@link Dates}, where {@link SharedValues#after} finds them. */
    public void endWithRepeats() {
        endsWithRepeats = true;
    }

    /** Says what the next item will be read as. */
    public void declare(Shape shape) {
        declared = shape;
    }

    /** Starts the fields of a record or an object. */
    public void startFields(int form) {
        descend();
        if (form > 1) {
            out.head(Cbor.TAG, Cbor.FORM_TAG + form);
        }
        out.single(Cbor.FIELDS | Cbor.INDEFINITE);
    }

    public void field(String name, @Nullable Object value) {
        out.text(name);
        value(value);
    }

    public void field(LabelSet names, int index, @Nullable Object value) {
        names.write(index, out);
        value(value);
    }

    public void field(Unknown field) {
        out.text(field.name());
        CborReader in = new CborReader(field.value().bytes());
        Dates carried = Dates.of(in);
        in.next();
        in.copy(
                out,
                index -> indexOf(field.value().references()[(int) index]),
                offset -> field.shared().containsKey(offset) || Dates.mayDescribe(in),
                offset -> {
                    SharedValues.Group group = field.shared().get(offset);
                    boolean isReplaced = group != null && writeShared(group);
                    if (!isReplaced && Dates.mayDescribe(in)) {
                        dates = dates == null ? new Dates() : dates;
                        dates.noteAsIn(carried, in, out.size());
                    }
                    return isReplaced;
                });
    }

    /** Writes the object of a place in something unknown, if this version has it. Otherwise it notes the place, and returns false. */
    private boolean writeShared(SharedValues.Group group) {
        Object object = group.object();
        if (object != null) {
            value(object);
        } else if (keepsSharing) {
            repeats = repeats == null ? new Repeats() : repeats;
            repeats.note(group, out.size());
        }
        return object != null;
    }

    /** Writes a record, followed by components that its class does not declare. */
    public void record(Object record, List<Unknown> unknown) {
        if (record instanceof Timer timer) {
            scope.writing(timer);
        }
        RecordType.of(record.getClass()).write(record, unknown, this);
    }

    /** As {@link #value}, with no box to fetch from memory. */
    public void number(long number) {
        count();
        out.number(number);
    }

    /** Writes the first of some labels as a string. */
    public void label(LabelSet text) {
        count();
        text.write(0, out);
    }

    public void endFields() {
        depth--;
        out.single(Cbor.BREAK);
    }

    /** Makes the value keep a name that its bytes do not mention. */
    public void keep(long name) {
        var _ = indexOf(name);
    }

    @SuppressWarnings("IfChainToSwitch")
    public void value(@Nullable Object value) {
        count();
        // The usual values are told apart here, since a switch on types costs more than writing them.
        if (value instanceof Long || value instanceof Integer) {
            out.number(((Number) value).longValue());
        } else if (value instanceof String text) {
            text(text, false);
        } else if (value instanceof Boolean flag) {
            out.single(flag ? Cbor.TRUE : Cbor.FALSE);
        } else if (value instanceof Double number) {
            out.number(number.doubleValue());
        } else if (value instanceof NamedPromise<?> promise) {
            reference(promise.handle());
        } else if (value == null) {
            out.single(Cbor.NULL);
        } else {
            otherValue(value);
        }
    }

    private void text(String text, boolean isTime) {
        if (dates != null || (isTime && Times.lacksSeconds(text))) {
            dates = dates == null ? new Dates() : dates;
            dates.times.note(out.size(), text, isTime);
        }
        out.text(text);
    }

    private void otherValue(Object value) {
        switch (value) {
            case Ready.Fulfilled<?> promise -> settled(promise.value());
            case NamedResolver<?> resolver -> resolver(resolver);
            case Remote remote -> reference(References.exported(remote, scope));
            case Enum<?> constant -> EnumShape.of(constant.getDeclaringClass()).write(constant, this);
            case byte[] _, Record _, Collection<?> _, Map<?, ?> _ -> compound(value);
            case Optional<?> optional -> value(optional.orElse(null));
            default -> rareValue(value);
        }
    }

    @SuppressWarnings("IfChainToSwitch")
    private void compound(Object value) {
        int offset = out.size();
        int mutableCount = repeats == null ? 0 : repeats.mutableCount();
        if (value instanceof Record) {
            record(value, removed == null ? List.of() : removed.of(value));
        } else if (value instanceof byte[] data) {
            out.bytes(Cbor.BYTES, data);
            BitSet inside = scope.ordersIn(data);
            if (inside != null) {
                inside.stream().forEach(start -> noteOrder(out.size() - data.length + start));
            }
        } else if (value instanceof Collection<?> items) {
            items(items);
        } else if (value instanceof Map<?, ?> map) {
            noteDate(map);
            noteForm(map);
            entries(map);
        } else {
            array(value);
        }
        if (keepsSharing && (repeats != null || !(value instanceof Record))) {
            repeats = repeats == null ? new Repeats() : repeats;
            repeats.written(value, offset, mutableCount);
        }
        if (isSent && value instanceof Record record) {
            SentRecords.requireStable(record);
        }
    }

    /** Has the value say which classes wrote its records. */
    void nameClasses() {
        namesClasses = true;
    }

    void noteClass(int group, int writer) {
        noteWriter(group, namesClasses ? writer : Writers.NONE);
    }

    private void noteForm(Map<?, ?> map) {
        if (map instanceof PlainRecord plain && plain.isInItsForm()) {
            noteWriter(Writers.group(map.keySet()), plain.writer());
            if (plain.form() > 1) {
                out.head(Cbor.TAG, Cbor.FORM_TAG + plain.form());
            }
        } else if (dates != null
                && !dates.writers.isEmpty()
                && map.keySet().stream().allMatch(String.class::isInstance)) {
            noteWriter(Writers.group(map.keySet()), Writers.NONE);
        }
    }

    private void noteWriter(int group, int writer) {
        if (dates != null || writer != Writers.NONE) {
            dates = dates == null ? new Dates() : dates;
            dates.writers.note(out.size(), group, writer);
        }
    }

    private void noteDate(Map<?, ?> map) {
        ownDateMillis = ownDateMillis == Dates.NONE ? scope.dateOfMapsMillis() : ownDateMillis;
        Dates.Span date = map instanceof PlainRecord plain ? plain.date() : Dates.Span.of(ownDateMillis, ownDateMillis);
        if (dates != null || !date.equals(Dates.Span.ANY)) {
            dates = dates == null ? new Dates() : dates;
            dates.note(out.size(), date);
        }
    }

    private void array(Object array) {
        int length = Array.getLength(array);
        startList(length);
        for (int i = 0; i < length; i++) {
            value(Array.get(array, i));
        }
        endList();
    }

    private void rareValue(Object value) {
        switch (value) {
            case Float number -> out.number(number.floatValue());
            case Short number -> out.number(number.longValue());
            case Byte number -> out.number(number.longValue());
            case Character character -> out.text(character.toString());
            case BigDecimal number -> {
                descend();
                out.number(Cbor.bounded(number));
                depth--;
            }
            case BigInteger number -> out.number(Cbor.bounded(number));
            case Failure failure -> value(FailureValue.of(failure));
            case TemporalAccessor time -> text(time.toString(), scope.notesTimes());
            case TemporalAmount _, ZoneId _, UUID _, Currency _ -> out.text(value.toString());
            case Object array when array.getClass().isArray() -> compound(array);
            default ->
                value(ConvertedShape.covering(value.getClass())
                        .orElseThrow(() -> Shapes.notAValue(value.getClass()))
                        .save(value));
        }
    }

    private void settled(@Nullable Object value) {
        if (value == null || (value instanceof Optional<?> optional && optional.isEmpty())) {
            out.head(Cbor.TAG, Cbor.SETTLED_NULL_TAG);
        }
        value(value);
    }

    private void items(Collection<?> items) {
        if (items instanceof PriorityQueue) {
            throw ValueException.unsupported("a PriorityQueue would lose its order: use a NavigableSet or a table");
        }
        if (items instanceof SortedSet<?> sorted) {
            requireNaturalOrder(sorted.comparator());
            out.head(Cbor.TAG, Cbor.SORTED_TAG);
        } else if (items instanceof Set<?> set && isWrapper(set) && isSortedInside(set)) {
            out.head(Cbor.TAG, Cbor.SORTED_TAG);
        } else if (items instanceof Set) {
            out.head(Cbor.TAG, isByEnum(items) ? Cbor.BY_ENUM_TAG : Cbor.UNORDERED_TAG);
        }
        int unwritten = items.size();
        boolean isLinked = items instanceof LinkedList && scope.isProgram() && mayBeReadAsAQueue();
        descend();
        if (isLinked) {
            out.single(Cbor.LIST | Cbor.INDEFINITE);
        } else {
            out.head(Cbor.LIST, unwritten);
        }
        if (items instanceof Set<?> set && scope.notesOrders() && hasOwnOrder(set, set)) {
            noteOrder(out.size());
        }
        for (Object item : items) {
            value(item);
            unwritten--;
        }
        if (isLinked) {
            out.single(Cbor.BREAK);
        }
        endList(unwritten);
    }

    /** A queue is read as an {@code ArrayDeque}, unless it is written with no length. */
    private boolean mayBeReadAsAQueue() {
        if (declared != null && declared != Scalar.ANY) {
            // Either stands for the answer, so that many lists cost one search.
            declared = Shapes.anyPart(declared, part -> part instanceof ItemsShape list && list.isAnyQueue())
                    ? null
                    : Scalar.ANY;
        }
        return declared == null;
    }

    private void entries(Map<?, ?> map) {
        boolean byName = true;
        for (Object key : map.keySet()) {
            byName &= key instanceof String;
        }
        if (map instanceof SortedMap<?, ?> sorted) {
            requireNaturalOrder(sorted.comparator());
            out.head(Cbor.TAG, Cbor.SORTED_TAG);
        } else if (isWrapper(map) && isSortedInside(map.keySet())) {
            out.head(Cbor.TAG, Cbor.SORTED_TAG);
        } else if (isByEnum(map)) {
            out.head(Cbor.TAG, Cbor.BY_ENUM_TAG);
        } else if (!byName) {
            out.head(Cbor.TAG, Cbor.UNORDERED_TAG);
        }
        int unwritten = map.size();
        descend();
        out.head(byName ? Cbor.FIELDS : Cbor.LIST, unwritten);
        if (scope.notesOrders() && hasOwnOrder(map, map.keySet())) {
            noteOrder(out.size());
        }
        for (Map.Entry<?, ?> entry : map.entrySet()) {
            if (byName) {
                field((String) entry.getKey(), entry.getValue());
            } else {
                items(Arrays.asList(entry.getKey(), entry.getValue()));
            }
            unwritten--;
        }
        endList(unwritten);
    }

    private void noteOrder(int offset) {
        ordered = ordered == null ? new BitSet() : ordered;
        ordered.set(offset);
    }

    private static boolean hasOwnOrder(Object setOrMap, Set<?> items) {
        return items.size() > 1
                && (items.spliterator().hasCharacteristics(Spliterator.ORDERED) || isOfOrderedClass(setOrMap));
    }

    /** The spliterators of a reversed set and of a {@code CopyOnWriteArraySet} claim no order. */
    private static boolean isOfOrderedClass(@Nullable Object setOrMap) {
        return setOrMap instanceof SequencedSet
                || setOrMap instanceof SequencedMap
                || setOrMap instanceof CopyOnWriteArraySet
                || (setOrMap != null && isWrapper(setOrMap) && isOfOrderedClass(Views.behind(setOrMap)));
    }

    private static boolean isByEnum(Object collection) {
        Object inside = isWrapper(collection) ? Views.unwrapped(collection) : collection;
        return inside instanceof EnumSet || inside instanceof EnumMap;
    }

    private static boolean isWrapper(Object collection) {
        return collection.getClass().getName().startsWith("java.util.Collections$");
    }

    /** The JDK's wrappers hide what they wrap, but pass on its spliterator. */
    private static boolean isSortedInside(Set<?> set) {
        Spliterator<?> items = set.spliterator();
        return items.hasCharacteristics(Spliterator.SORTED)
                && (items.getComparator() == null || items.getComparator().equals(Comparator.naturalOrder()));
    }

    /** A program's own collection can say anything. */
    private void endList(int unwritten) {
        if (unwritten != 0) {
            throw Cbor.malformed("a collection's size is not the number of its items");
        }
        endList();
    }

    private static void requireNaturalOrder(@Nullable Comparator<?> order) {
        if (order != null && !order.equals(Comparator.naturalOrder())) {
            throw ValueException.unsupported("a sorted set or map with a comparator is not a value: copy it to a list");
        }
    }

    private void reference(NameHandle handle) {
        out.reference(indexOf(scope.mention(handle)));
    }

    private int indexOf(long name) {
        references = references == null ? new NameIndex() : references;
        return references.add(name);
    }

    private void count() {
        if (++itemCount > Cbor.MAX_ITEMS) {
            throw Cbor.tooManyItems();
        }
    }

    private void descend() {
        if (++depth > Cbor.MAX_DEPTH) {
            throw Cbor.tooDeep();
        }
    }
}
