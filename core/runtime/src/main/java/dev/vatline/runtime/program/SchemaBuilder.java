package dev.vatline.runtime.program;

import dev.vatline.runtime.bytecode.Initializers;
import dev.vatline.runtime.program.Schema.Mark;
import dev.vatline.runtime.program.Schema.Part;
import dev.vatline.runtime.program.Schema.Role;
import dev.vatline.runtime.vat.ObjectType;
import dev.vatline.values.ConvertedShape;
import dev.vatline.values.EnumShape;
import dev.vatline.values.ItemsShape;
import dev.vatline.values.MapShape;
import dev.vatline.values.Migrator;
import dev.vatline.values.RecordShape;
import dev.vatline.values.RemoteMethod;
import dev.vatline.values.RemoteType;
import dev.vatline.values.Scalar;
import dev.vatline.values.SealedShape;
import dev.vatline.values.Shape;
import dev.vatline.values.Shapes;
import dev.vatline.values.ValueException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Lists the parts of a {@link Schema}, by walking the same shapes that values are read with. */
final class SchemaBuilder {
    /** The type of an enum's constant. */
    static final String CONSTANT = "constant";

    private static final int MAX_PARTS = 30_000;

    private final CodeReach code;

    private final Map<RecordShape, List<String>> records = new LinkedHashMap<>();
    private final Map<String, RecordShape> recordsByPath = new HashMap<>();
    private final Map<String, Class<?>> classesByForm = new HashMap<>();
    private final NavigableMap<String, Part> parts = new TreeMap<>();

    /** The records and sealed interfaces on the way here, and their paths, so that a recursive type ends. */
    private final List<Shape> enclosing = new ArrayList<>();

    private final List<String> enclosingPaths = new ArrayList<>();

    /** How many earlier forms enclose the current part. */
    private int migrated;

    /** How many results enclose the current part. */
    private int results;

    SchemaBuilder(CodeReach code) {
        this.code = code;
    }

    NavigableMap<String, Part> parts() {
        return parts;
    }

    /** The paths at which each record is. */
    Map<RecordShape, List<String>> records() {
        return records;
    }

    /** The record that is declared at each path. */
    Map<String, RecordShape> recordsByPath() {
        return recordsByPath;
    }

    /** The class that reads the components at each path of a record's form. */
    Map<String, Class<?>> classesByForm() {
        return classesByForm;
    }

    void addClass(ObjectType type) {
        String name = type.savedName();
        List<Class<?>> outermost = RemoteType.implementedBy(type.type());
        add(
                name,
                Role.CLASS,
                "",
                outermost.size() == 1 ? "a class with one remote interface" : "a class with none or several");
        Predicate<Field> needsConstructor = needsConstructor(type);
        for (int form = 1; form <= type.form(); form++) {
            addFields(type, form, needsConstructor);
        }
        type.tables().forEach((field, table) -> {
            String path = Schema.tablePath(name, field);
            add(path, Role.TABLE, name, "table");
            mark(path, Mark.NEEDS_VALUE, needsConstructor.test(table.field()));
            addShape(path + ".key", Role.KEY, path, table.keys().shape());
            addShape(path + ".value", Role.CONTENT, path, table.values());
        });
        type.interfaces().forEach((label, remote) -> {
            if (!outermost.equals(List.of(remote))) {
                add(name + " as " + label, Role.INTERFACE, name, "interface");
            }
            addMethods(Role.METHOD, name, RemoteType.of(remote, type.type()));
        });
        if (type.steps() != null) {
            addMethods(Role.STEP, name, type.steps());
        }
    }

    /** Lists as methods the constructors that a message could call, and returns their paths. No stored schema has them. */
    List<String> addConstructors(ObjectType type) {
        List<String> paths = new ArrayList<>();
        for (Constructor<?> constructor : type.type().getDeclaredConstructors()) {
            try {
                List<Shape> parameters = RemoteMethod.of(constructor).parameters();
                String path = parameters.stream()
                        .map(SchemaBuilder::savedType)
                        .collect(Collectors.joining(", ", type.savedName() + "(", ")"));
                addConstructor(path, type, parameters);
                paths.add(path);
            } catch (ValueException _) {
                // It takes something that no message can hold.
            }
        }
        return paths;
    }

    void addConstructor(String path, ObjectType type, List<Shape> parameters) {
        add(path, Role.METHOD, type.savedName(), "constructor");
        for (int i = 0; i < parameters.size(); i++) {
            addShape(path + " argument " + (i + 1), Role.ARGUMENT, path, parameters.get(i));
        }
    }

    /** Whether an object that was saved without a field or a table could not be given its first value. */
    Predicate<Field> needsConstructor(ObjectType type) {
        Set<String> setByOthers = code.setByOthers(type.type());
        Set<String> read = code.readByConstructors(type.type());
        Set<Field> filled = type.slots().values().stream()
                .filter(slot -> read.contains(slot.field().getName()) && ObjectType.hasContainerInside(slot))
                .map(ObjectType.Slot::field)
                .collect(Collectors.toSet());
        return field -> type.needsConstructor(field)
                || filled.contains(field)
                || (field.getType() != Optional.class && setByOthers.contains(field.getName()));
    }

    private void addFields(ObjectType type, int form, Predicate<Field> needsConstructor) {
        String parent = addForm(type.savedName(), form);
        Map<String, Shape> fields = new LinkedHashMap<>();
        type.slots().forEach((field, slot) -> fields.put(field, slot.shape()));
        Map<String, Shape> taken = new LinkedHashMap<>();
        if (form == type.form()) {
            addAll(parent, Role.FIELD, fields);
        } else {
            taken.putAll(
                    componentsOf((RecordShape) type.migrations().get(form - 1).earlier()));
            fields.putAll(taken);
            inEarlierForm(() -> addAll(parent, Role.FIELD, fields));
            taken.keySet().forEach(field -> mark(Schema.fieldPath(parent, field), Mark.TAKEN, true));
        }
        type.slots().forEach((field, slot) -> {
            String path = Schema.fieldPath(parent, field);
            boolean isInitialized = Initializers.hasInitializer(slot.field());
            boolean isUnclear = isUnclear(type, slot, needsConstructor);
            mark(path, Mark.NEEDS_VALUE, form == type.form() && !isUnclear && needsConstructor.test(slot.field()));
            mark(path, Mark.INITIALIZED, isInitialized);
            mark(path, Mark.STARTS_NULL, !isInitialized && slot.shape().ofAbsent() == null);
            if (type.isOverwritten(slot.field(), form)) {
                mark(path, Mark.OVERWRITTEN, !taken.containsKey(field));
            } else {
                mark(path, Mark.UNCLEAR, isUnclear);
            }
            add(Schema.firstValuePath(path), Role.FIRST_VALUE, path, firstValue(slot));
        });
    }

    /** Whether a field is not assigned once from constants, and yet may have an initializer that gives it a value. */
    private boolean isUnclear(ObjectType type, ObjectType.Slot slot, Predicate<Field> needsConstructor) {
        Field field = slot.field();
        boolean isChanged = needsConstructor.test(field) || Initializers.isConstructed(field, type.type());
        return Initializers.isVariable(field)
                || (isChanged
                        && !firstValue(slot)
                                .equals(Literals.ofDefault(slot.shape().ofAbsent())));
    }

    private String firstValue(ObjectType.Slot slot) {
        return code.fingerprintOfInitializer(slot.field())
                .orElse(Literals.ofDefault(slot.shape().ofAbsent()));
    }

    private void addMethods(Role role, String parent, RemoteType methods) {
        methods.methods().forEach((name, method) -> {
            String path = Schema.methodPath(parent, role, name);
            add(path, role, parent, "method");
            for (int i = 0; i < method.parameters().size(); i++) {
                addShape(
                        path + " argument " + (i + 1),
                        Role.ARGUMENT,
                        path,
                        method.parameters().get(i));
            }
            Shape result = method.resultShape();
            if (result != null) {
                addResult(path + " result", path, result instanceof Shape.PromiseOf(Shape value) ? value : result);
            }
        });
    }

    private void addResult(String path, String parent, Shape value) {
        if (value != Scalar.VOID) {
            results++;
            addShape(path, Role.RESULT, parent, value);
            results--;
        }
    }

    private void addAll(String parent, Role role, Map<String, Shape> shapes) {
        shapes.forEach((name, shape) -> addShape(Schema.fieldPath(parent, name), role, parent, shape));
    }

    private void addShape(String path, Role role, String parent, Shape declared) {
        Shape present = declared instanceof Shape.OptionalOf(Shape content) ? content : declared;
        Shape shape = present instanceof ConvertedShape converted ? converted.saved() : present;
        Optional<String> sameAs = IntStream.range(0, enclosing.size())
                .filter(level -> Shapes.repeats(enclosing.get(level), shape, enclosing))
                .mapToObj(enclosingPaths::get)
                .findFirst();
        add(path, role, parent, role == Role.KEY ? typeOf(shape) : savedType(declared), sameAs);
        mark(path, Mark.NEEDS_VALUE, role == Role.COMPONENT && declared.ofAbsent() == null);
        if (role == Role.KEY) {
            addKeyCode(path, present, shape);
        }
        if (sameAs.isEmpty()) {
            addInside(path, role, shape);
        }
    }

    /** A key is never migrated, so its rows are found only while the same code makes it. */
    private void addKeyCode(String path, Shape declared, Shape saved) {
        List<String> makers = new ArrayList<>();
        if (declared instanceof ConvertedShape converted) {
            makers.add(code.fingerprintOfConversion(converted.converter()));
        }
        if (saved instanceof RecordShape record) {
            makers.add(code.fingerprintOfRecord(record.type()));
            for (int form = 2; form <= record.migrations().size() + 1; form++) {
                add(Schema.formPath(path, form), Role.KEY, path, "form");
            }
        }
        add(path + "()", Role.KEY_CODE, path, String.join(" ", makers));
    }

    private void addInside(String path, Role role, Shape shape) {
        switch (shape) {
            case Scalar _, Shape.Primitive _, Shape.RemoteOf _, Shape.OptionalOf _ -> {}
            case Shape.ResolverOf(Shape value) -> addResult(path + ".resolve()", path, value);
            case ConvertedShape converted -> addInside(path, role, converted.saved());
            case Shape.PromiseOf(Shape value) -> addShape(path + ".get()", Role.CONTENT, path, value);
            case ItemsShape items -> addShape(path + "[]", Role.CONTENT, path, items.item());
            case MapShape map -> {
                addShape(path + ".key", Role.CONTENT, path, map.key());
                addShape(path + ".value", Role.CONTENT, path, map.value());
            }
            case EnumShape constants ->
                constants.constants().forEach(constant -> add(path + "=" + constant, Role.CASE, path, CONSTANT));
            case SealedShape sealed ->
                within(
                        sealed,
                        path,
                        () -> sealed.cases()
                                .forEach((name, kind) -> addShape(path + "=" + name, Role.CASE, path, kind)));
            case RecordShape record
            when role == Role.KEY -> {
                // A key is stored by position, and any other record by name.
                for (int i = 0; i < record.components().size(); i++) {
                    String component = (i + 1) + ":" + record.record().names().get(i);
                    addShape(
                            Schema.fieldPath(path, component),
                            Role.KEY,
                            path,
                            record.components().get(i));
                }
            }
            case RecordShape record -> within(record, path, () -> addForms(path, record));
        }
    }

    private void addForms(String path, RecordShape record) {
        recordsByPath.put(path, record);
        for (Shape writer : record.lineage()) {
            if (writer instanceof RecordShape each) {
                records.computeIfAbsent(each, _ -> new ArrayList<>()).add(path);
            }
        }
        List<Migrator> migrations = record.migrations();
        for (int form = 1; form <= migrations.size(); form++) {
            String parent = addForm(path, form);
            Shape earlier =
                    form == 1 ? record.firstForm() : migrations.get(form - 1).earlier();
            inEarlierForm(() -> {
                if (earlier instanceof RecordShape old) {
                    classesByForm.put(parent, old.type());
                    within(old, path, () -> addAll(parent, Role.COMPONENT, componentsOf(old)));
                } else {
                    addInside(parent, Role.CONTENT, earlier);
                }
            });
        }
        String present = addForm(path, migrations.size() + 1);
        classesByForm.put(present, record.type());
        addAll(present, Role.COMPONENT, componentsOf(record));
        Map<String, Integer> counts = new HashMap<>();
        for (String way : record.lookalikes()) {
            String other = Schema.formPath(path + way, migrations.size() + 1);
            // It has no mark even in an earlier form, so that it is saved, and is new only once.
            parts.put(
                    other + " " + Upgrade.LOOKALIKE + " " + counts.merge(way, 1, Integer::sum),
                    new Part(Role.CONTENT, other, Upgrade.LOOKALIKE, Optional.empty(), Set.of()));
        }
    }

    /** Returns the form's path. */
    private String addForm(String path, int form) {
        if (form > 1) {
            add(Schema.formPath(path, form), Role.FORM, path, "form");
        }
        return Schema.formPath(path, form);
    }

    private void within(Shape shape, String path, Runnable addParts) {
        enclosing.add(shape);
        enclosingPaths.add(path);
        addParts.run();
        enclosing.removeLast();
        enclosingPaths.removeLast();
    }

    private void inEarlierForm(Runnable addParts) {
        migrated++;
        addParts.run();
        migrated--;
    }

    private static Map<String, Shape> componentsOf(RecordShape record) {
        Map<String, Shape> components = new LinkedHashMap<>();
        for (int i = 0; i < record.components().size(); i++) {
            components.put(record.record().names().get(i), record.components().get(i));
        }
        return components;
    }

    /** A record is described by its first form, which is what an earlier version had in its place. */
    static String savedType(Shape declared) {
        return switch (declared) {
            case Shape.OptionalOf(Shape content) -> savedType(content) + "?";
            case ConvertedShape converted -> savedType(converted.saved());
            case RecordShape record -> typeOf(record.firstForm());
            default -> typeOf(declared);
        };
    }

    private static String typeOf(Shape shape) {
        return switch (shape) {
            case Scalar _, Shape.Primitive _, Shape.OptionalOf _ -> shape.describe();
            case Shape.RemoteOf _ -> "reference";
            case Shape.PromiseOf _ -> "promise";
            case Shape.ResolverOf _ -> "resolver";
            case ItemsShape items
            when items.type() == EnumSet.class || SortedSet.class.isAssignableFrom(items.type()) -> "sorted set";
            case ItemsShape items -> Set.class.isAssignableFrom(items.type()) ? "set" : "list";
            case MapShape map -> map.sorted() || map.type() == EnumMap.class ? "sorted map" : "map";
            case ConvertedShape converted -> typeOf(converted.saved());
            case EnumShape _ -> "enum";
            case RecordShape _ -> "record";
            case SealedShape _ -> "sealed interface";
        };
    }

    private void mark(String path, Mark mark, boolean isSo) {
        if (isSo) {
            parts.computeIfPresent(path, (_, part) -> part.marked(mark));
        }
    }

    private void add(String path, Role role, String parent, String type) {
        add(path, role, parent, type, Optional.empty());
    }

    private void add(String path, Role role, String parent, String type, Optional<String> sameAs) {
        parts.put(
                path,
                new Part(
                        results > 0 ? Role.RESULT : role,
                        parent,
                        type,
                        sameAs,
                        migrated > 0 ? Set.of(Mark.MIGRATED) : Set.of()));
        if (parts.size() > MAX_PARTS) {
            throw new ProgramRefused("the program's saved types have more than " + MAX_PARTS + " parts in all");
        }
    }
}
