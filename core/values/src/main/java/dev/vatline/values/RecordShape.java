package dev.vatline.values;

import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A record, read by its components' names. One that was spelt out as a map, as JSON is, must have exactly those that the
 * record had at its date, apart from optional ones.
 * One that a class wrote may be from another version, so missing components are empty or zero.
 */
public final class RecordShape implements Shape {
    private static final LabelSet FORM = LabelSet.of(PlainRecord.FORM_KEY);

    private final Class<?> type;
    private final RecordType record;
    private final Map<Type, Shape> bindings;

    /** Found on first use, because a record can contain its own type. Threads that race find equal lists. */
    private volatile @Nullable List<Shape> components;

    private volatile @Nullable List<Migrator> migrations;

    private volatile @Nullable List<Shape> lineage;

    RecordShape(Class<?> type, Map<Type, Shape> bindings) {
        this.type = type;
        this.record = RecordType.of(type);
        this.bindings = bindings;
    }

    public Class<?> type() {
        return type;
    }

    public RecordType record() {
        return record;
    }

    public List<Shape> components() {
        List<Shape> found = components;
        if (found == null) {
            found = new ArrayList<>();
            for (RecordComponent component : type.getRecordComponents()) {
                try {
                    found.add(Shapes.resolve(component.getGenericType(), bindings));
                } catch (ValueException error) {
                    throw error.in(describe() + "." + component.getName());
                }
            }
            components = found;
        }
        return found;
    }

    /** From form 1, from form 2 and so on. */
    public List<Migrator> migrations() {
        List<Migrator> found = migrations;
        if (found == null) {
            found = record.form() == 1 ? List.of() : Migrator.of(type, Map.of());
            migrations = found;
        }
        return found;
    }

    /** What was saved in its place at first. */
    public Shape firstForm() {
        return lineage().stream()
                .filter(each -> !(each instanceof RecordShape))
                .findFirst()
                .orElse(lineage().getLast());
    }

    /**
     * The records whose place it took, and that have its form too. What they saved in that form looks like its own. Each is
     * given by the way to it from this place, which is empty unless it was in a promise or a sealed interface.
     */
    public List<String> lookalikes() {
        List<String> ways = new ArrayList<>();
        String way = "";
        for (Shape each : lineage()) {
            if (each instanceof Shape.PromiseOf) {
                way += ".get()";
            } else if (each instanceof SealedShape sealed
                    && hasFormToo(sealed.cases().get(record.tag()))) {
                ways.add(way + "=" + record.tag());
            } else if (hasFormToo(each)) {
                ways.add(way);
            }
        }
        return ways;
    }

    private boolean hasFormToo(@Nullable Shape shape) {
        return shape instanceof RecordShape other && other.type != type && other.record.form() >= record.form();
    }

    /** Every shape that may have written what is in its place: this, what its first migration takes, and so on. */
    public List<Shape> lineage() {
        List<Shape> found = lineage;
        if (found == null) {
            found = new ArrayList<>();
            Set<Class<?>> seen = new HashSet<>();
            for (Shape shape = this; shape != null; shape = writerBehind(shape, seen)) {
                found.add(shape);
            }
            lineage = found;
        }
        return found;
    }

    /** It has no default, so that a new kind of shape must say whether it writes anything around its content. */
    private static @Nullable Shape writerBehind(Shape shape, Set<Class<?>> seen) {
        return switch (shape) {
            case RecordShape later ->
                !later.migrations().isEmpty() && seen.add(later.type)
                        ? later.migrations().getFirst().earlier()
                        : null;
            case Shape.PromiseOf(Shape value) -> value;
            case Shape.OptionalOf(Shape content) -> content;
            case ConvertedShape converted -> converted.saved();
            case Scalar _,
                    Shape.Primitive _,
                    Shape.RemoteOf _,
                    Shape.ResolverOf _,
                    ItemsShape _,
                    MapShape _,
                    EnumShape _,
                    SealedShape _ -> null;
        };
    }

    /** Which of this record's forms the current item is in. Every case of a sealed interface that it replaced is in the first. */
    int formAt(ValueReader in) {
        boolean isReplacedCase = in.form() > 1
                && lineage().getLast() instanceof SealedShape sealed
                && sealed.caseAt(in) instanceof RecordShape kind
                && !Objects.equals(kind.record.tag(), record.tag());
        return isReplacedCase ? 1 : in.form();
    }

    @Override
    public Object read(ValueReader in) {
        int form = formAt(in);
        if (form > 1
                && form == record.form()
                && in.mayBeOfAnUncheckedVersion()
                && !lookalikes().isEmpty()) {
            throw ValueException.wrongType(describe() + " may have been saved by the record that its migration takes,"
                    + " which has the same form: add a @Migration from form " + form + " too");
        } else if (!in.cbor().isCounted()) {
            return readForm(in, form);
        }
        int writer = in.writers().isEmpty()
                ? Writers.NONE
                : in.writers().at(in.cbor().start(), Writers.group(in.cbor().fieldNames()));
        boolean wasARecord = writer != Writers.NONE || in.form() > 1;
        if (wasARecord && isOwn(writer, in)) {
            return readForm(in, form);
        }
        OptionalInt named = earlierFormNamed(in);
        if (named.isPresent()) {
            return readForm(in, named.getAsInt());
        } else if (wasARecord && in.date().equals(Dates.Span.ANY)) {
            return readStranger(in, form, writer);
        }
        EarlierForm meant = meantForm(in);
        return meant == null ? readFields(in, true) : readForm(in, meant.form());
    }

    /**
     * The earlier form that a map is in, if the program once had a record with its keys, and no other form could have them. Where
     * several earlier forms share those names, the map can say which it is in.
     */
    private OptionalInt earlierFormNamed(ValueReader in) {
        if (record.form() == 1 || in.earlierForms(type).isEmpty()) {
            return OptionalInt.empty();
        }
        Set<String> keys = in.cbor().fieldNames();
        Set<Integer> had = in.earlierForms(type).stream()
                .filter(earlier -> earlier.fits(keys))
                .map(EarlierForm::form)
                .collect(Collectors.toSet());
        if (had.stream().anyMatch(form -> form >= record.form())
                || EarlierForm.of(this, 0).fits(keys)) {
            return OptionalInt.empty();
        }
        int[] possible = IntStream.range(1, record.form())
                .filter(form -> had.contains(form)
                        || (migrations().get(form - 1).earlier() instanceof RecordShape earlier
                                && earlier.hasHad(keys, type)))
                .toArray();
        long said = possible.length == 1 ? possible[0] : in.cbor().findNumber(FORM);
        return IntStream.of(possible)
                .filter(form -> form == said && had.contains(form))
                .findFirst();
    }

    /** Whether plain data was written by this class, under any of its names, or by one whose place it took. */
    private boolean isOwn(int writer, ValueReader in) {
        return lineage().stream().anyMatch(each -> switch (each) {
            case SealedShape sealed -> sealed.caseAt(in) != null;
            case RecordShape own
            when writer > Writers.UNNAMED ->
                writer == Writers.named(own.type)
                        || in.earlierForms(own.type).stream().anyMatch(earlier -> earlier.writer() == writer);
            case RecordShape own ->
                own.record.tag() != null
                        && Objects.equals(own.record.tag(), in.cbor().findText(SealedShape.TYPE));
            default -> false;
        });
    }

    /** Plain data from a class with another name. That may be another record, or a client's own class for any form of this one. */
    private Object readStranger(ValueReader in, int form, int writer) {
        Set<String> keys = in.cbor().fieldNames();
        boolean mayBeOwn = form < record.form()
                ? migrations().get(form - 1).earlier() instanceof RecordShape earlier && earlier.hasHad(keys, type)
                : form > record.form()
                        && (writer <= Writers.UNNAMED
                                || in.earlierForms(type).stream().anyMatch(later -> later.form() == form));
        if (mayBeOwn) {
            throw ValueException.wrongType("this record may be form " + form + " of " + describe()
                    + ", or of another class, and nothing says which: read it as its own class, and pass a "
                    + describe());
        }
        // With its type, it would have been read so whichever class wrote it.
        boolean predatesAComponent = writer == Writers.UNNAMED
                && form == record.form()
                && in.earlierForms(type).stream().anyMatch(earlier -> earlier.form() == form && earlier.fits(keys));
        return readFields(in, !predatesAComponent);
    }

    /** Whether these can be its keys in some form. It is what a migration of the successor takes. */
    private boolean hasHad(Set<String> keys, Class<?> successor) {
        return (type != successor && record.form() > 1)
                || keys.stream()
                        .allMatch(
                                key -> EarlierForm.isMark(key) || record.names().contains(key));
    }

    /** The earlier form that a map was spelt out for. Null if it can only be meant for the present one. */
    private @Nullable EarlierForm meantForm(ValueReader in) {
        List<EarlierForm> history = in.earlierForms(type);
        if (history.isEmpty() || in.date().fromMillis() >= history.getLast().untilMillis()) {
            return null;
        }
        Dates.Span date = in.date();
        Set<String> keys = in.cbor().fieldNames();
        EarlierForm latest = history.stream()
                .filter(earlier -> date.toMillis() < earlier.untilMillis())
                .findFirst()
                .filter(earlier -> earlier.fits(keys))
                .orElse(null);
        int form = latest == null ? record.form() : latest.form();
        for (EarlierForm earlier : history) {
            boolean endedMeanwhile =
                    date.fromMillis() < earlier.untilMillis() && earlier.untilMillis() <= date.toMillis();
            if (endedMeanwhile && earlier.form() != form && earlier.fits(keys)) {
                throw ValueException.wrongType("this map may be form " + earlier.form() + " of " + describe()
                        + ", and nothing says whether it is: pass on the record itself, and no copy of its fields");
            }
        }
        return latest;
    }

    private Object readForm(ValueReader in, int form) {
        if (form == record.form()) {
            return readFields(in, false);
        } else if (form > record.form()) {
            throw Migrator.laterForm(type, form);
        }
        Migrator migration = migrations().get(form - 1);
        UnknownComponents outer = in.refuseWanted();
        // What was saved in this record's place may have been a record that has since gained migrations of its own.
        Object old = migration.earlier() instanceof RecordShape fields && (form > 1 || fields.type == type)
                ? fields.readFields(in, false)
                : in.value(migration.earlier());
        in.onUnknown(outer);
        in.noteMigration();
        Object migrated = migration.run(null, old);
        if (migrated == null) {
            throw ValueException.wrongType("a migration of " + describe() + " returned null");
        }
        return migrated;
    }

    static ValueException noComponent(Class<?> type, String name) {
        String known = type.isRecord() ? "; it has " + RecordType.of(type).names() : "";
        return ValueException.wrongType(type.getSimpleName() + " has no component " + Values.quote(name) + known);
    }

    /** @param isSpeltOut whether they are a map that is meant for this very version */
    private Object readFields(ValueReader in, boolean isSpeltOut) {
        if (in.token() != ItemKind.FIELDS) {
            throw in.mismatch("the fields of " + describe());
        }
        boolean isMap = in.cbor().isCounted();
        List<Shape> shapes = components();
        @Nullable Object[] values = new Object[shapes.size()];
        boolean[] present = new boolean[values.length];
        List<Unknown> unknown = null;

        for (int index = LabelSet.UNKNOWN;
                (index = in.nextField(record.labels(), index + 1)) != ValueReader.NO_MORE; ) {
            if (index >= 0) {
                if (present[index]) {
                    throw ValueException.wrongType(describe() + " has the component "
                            + Values.quote(record.names().get(index)) + " twice");
                }
                values[index] = component(in, shapes.get(index), index);
                present[index] = true;
            } else if (in.unknownName().equals(Cbor.TYPE_FIELD) && in.token() == ItemKind.TEXT) {
                if (isSpeltOut && !in.text().equals(record.tag())) {
                    throw ValueException.wrongType("expected " + describe() + ", but got " + Values.quote(in.text()));
                }
            } else if (isMap && in.unknownName().equals(PlainRecord.FORM_KEY)) {
                in.skip();
            } else if (isSpeltOut) {
                throw noComponent(type, in.unknownName());
            } else if (in.token() != ItemKind.NULL) {
                unknown = unknown == null ? new ArrayList<>() : unknown;
                unknown.add(in.unknown(in.unknownName()));
            }
        }
        for (int i = 0; i < values.length; i++) {
            if (!present[i]) {
                in.requireNotDropped(type, record.names().get(i));
                if (!(shapes.get(i) instanceof Shape.OptionalOf)) {
                    requireMayLack(
                            record.names().get(i),
                            isSpeltOut,
                            unknown == null ? List.of() : in.isSaved() ? in.stillWanted(type, unknown) : unknown);
                }
                values[i] = in.absent(shapes.get(i));
            }
        }
        boolean mustStay = !record.isPlain();
        Snapshot before = mustStay ? Snapshot.of(values) : Snapshot.NOTHING;
        Object made = record.make(values);
        if (mustStay && before.isOutdated()) {
            throw wouldChange("collections", in);
        }
        if (mustStay) {
            requireUnchanged(made, values, present, isMap, in);
        }
        if (unknown != null) {
            in.foundUnknown(made, unknown);
        }
        return made;
    }

    /** A later version's constructor may round or cut what an earlier one wrote. It can still fill in what has no value. */
    private void requireUnchanged(
            Object made, @Nullable Object[] values, boolean[] present, boolean isMap, ValueReader in) {
        @Nullable Object[] kept = record.components(made);
        for (int i = 0; i < values.length; i++) {
            if (present[i]
                    && values[i] != null
                    && !(isMap ? Parts.areSameAtAnyScale(values[i], kept[i]) : Parts.areSame(values[i], kept[i]))
                    && !Optional.empty().equals(values[i])) {
                throw wouldChange(record.names().get(i), in);
            }
        }
    }

    private ValueException wouldChange(String what, ValueReader in) {
        String changed = in.isSaved() ? "the saved " + what : "the " + what + " that it was sent with";
        return new ValueException(
                ValueException.Kind.WOULD_LOSE_DATA,
                "the constructor of " + describe() + " would change " + changed + ". To convert it, add a @Migration");
    }

    private @Nullable Object component(ValueReader in, Shape shape, int index) {
        try {
            return in.value(shape);
        } catch (ValueException error) {
            throw error.in(describe() + "." + record.names().get(index));
        }
    }

    /** A component that is missing beside one that is unknown has probably been renamed, and zero would be wrong. */
    private void requireMayLack(String name, boolean isSpeltOut, List<Unknown> unknown) {
        if (isSpeltOut || !unknown.isEmpty()) {
            String instead = unknown.isEmpty()
                    ? ""
                    : ", and has the unknown " + Values.quote(unknown.getFirst().name());
            throw ValueException.wrongType(describe() + " lacks the component " + Values.quote(name) + instead);
        }
    }

    @Override
    public String describe() {
        return type.getSimpleName();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RecordShape that && type == that.type && bindings.equals(that.bindings);
    }

    @Override
    public int hashCode() {
        return Objects.hash(type, bindings);
    }
}
