package dev.vatline.runtime.program;

import dev.vatline.api.Table;
import dev.vatline.runtime.bytecode.Initializers;
import dev.vatline.runtime.program.CodeReach.Method;
import dev.vatline.runtime.program.RecordCode.Absence;
import dev.vatline.runtime.program.StartedWork.Start;
import dev.vatline.runtime.program.StartingCode.Fingerprint;
import dev.vatline.runtime.vat.ObjectType;
import dev.vatline.values.RecordShape;
import dev.vatline.values.SavedNames;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one version's code does for new objects and to old values. Unlike a {@link Schema} it is never saved: an upgrade reads
 * it from both jars, so it does not matter which release checked the earlier one. See {@link ConductCheck}.
 */
public final class Conduct {
    /** Of a version that cannot be loaded. */
    public static final Conduct UNKNOWN = new Conduct();

    /**
     * Of one durable class. A field or a table is given by the end of its path, such as {@code .limits{}}.
     *
     * @param constructed what a constructor gives a value that an old object does not get by itself
     * @param work of each constructor, by its descriptor
     * @param fingerprint of all the code that its constructors and migrations can reach
     */
    record OfClass(Set<String> constructed, Map<String, Work> work, List<OfMigration> migrations, String fingerprint) {}

    /** @param given what it is sure to assign or fill */
    record OfMigration(Set<String> given, Work work) {}

    /** What one constructor or migration starts, and what may decide how often. */
    record Work(Map<Start, Long> starts, Fingerprint fingerprint) {
        static final Work NONE = new Work(Map.of(), Fingerprint.NONE);

        /** A loop or a branch is not the same as in a later version if the objects that it can get have lost a shape there. */
        Map<Start, Long> startsBefore(Work next) {
            return next.fingerprint.keepsTheShapesOf(fingerprint)
                    ? starts
                    : starts.entrySet().stream()
                            .collect(Collectors.toMap(each -> each.getKey().withAnotherGuard(), Map.Entry::getValue));
        }
    }

    /** By saved name. */
    final Map<String, OfClass> classes = new TreeMap<>();

    /** By a component's path: what its record's constructor may do if it has no value. */
    final Map<String, Absence> components = new TreeMap<>();

    /** The paths of records' forms whose migrations read a clock or draw a number. */
    final Set<String> varyingForms = new TreeSet<>();

    /** The paths of all that it reads, in any form. */
    final Set<String> paths = new TreeSet<>();

    /** The paths of records' present forms that cannot be told from an earlier one by their {@link FormNames}. */
    final Set<String> formsWithNoNewName = new TreeSet<>();

    /** By the path of an earlier form's component that its migration may change: the path of the present form. */
    final Map<String, String> changedComponents = new TreeMap<>();

    /** The paths that the names of records' present forms would have in each form but the first. Only those can be found changed. */
    final Set<String> comparedComponents = new TreeSet<>();

    /** The saved names of the program's exceptions. */
    final Set<String> exceptions = new TreeSet<>();

    /** Those of anyone's exceptions that it names, as it must to ask whether a failure is one. */
    final Set<String> sought = new TreeSet<>();

    private Conduct() {}

    /** Of a jar and its durable classes. */
    public static Conduct of(byte[] stored, Collection<ObjectType> types) {
        Jar jar = new Jar(stored);
        Map<String, ClassModel> models = jar.classesOfVats();
        CodeReach code = new CodeReach(models);
        Conduct conduct = new Conduct();
        SchemaBuilder builder = new SchemaBuilder(code);
        for (ObjectType type : types) {
            builder.addClass(type);
            StartedWork started = new StartedWork(code, types, type.type());
            conduct.addClass(
                    type,
                    code,
                    started,
                    new StartingCode(code, jar.libraries(), type.type(), started::takesMessages),
                    builder.needsConstructor(type));
        }
        builder.records().forEach((record, paths) -> conduct.addRecord(record, paths, code));
        conduct.paths.addAll(builder.parts().keySet());
        builder.recordsByPath().forEach((path, record) -> conduct.addNames(path, record, code));
        types.stream()
                .limit(1)
                .forEach(any -> models.values()
                        .forEach(
                                model -> conduct.addExceptions(model, any.type().getClassLoader())));
        return conduct;
    }

    private void addClass(
            ObjectType type,
            CodeReach code,
            StartedWork started,
            StartingCode starting,
            Predicate<Field> needsConstructor) {
        Map<String, Method> setUpSteps = started.setUpSteps(type);
        Function<Executable, Work> work = root -> {
            Fingerprint fingerprint = starting.fingerprint(List.of(root));
            Map<Start, Long> own = started.of(Method.of(root), fingerprint.code());
            Map<Start, Long> all = new HashMap<>(own);
            own.forEach((start, count) -> {
                Method setUp = setUpSteps.get(start.what());
                if (setUp != null && start.guard().isEmpty()) {
                    started.of(setUp, fingerprint.code()).forEach((next, times) -> {
                        if (next.guard().isEmpty() && next.what().startsWith(StartedWork.STEP)) {
                            all.merge(next, count * times, Long::sum);
                        }
                    });
                }
            });
            return new Work(all, fingerprint);
        };
        Map<String, Field> fields = new TreeMap<>();
        type.slots().forEach((name, slot) -> fields.put(Schema.fieldPath("", name), slot.field()));
        type.tables().forEach((name, table) -> fields.put(Schema.tablePath("", name), table.field()));
        Set<String> unasked = FieldEffects.setWithoutParameters(code, type.type());
        Set<String> setByOthers = code.setByOthers(type.type());
        // An Optional may stay empty only if a parameter sets it, since old objects were given none.
        Set<String> constructed = select(
                fields,
                field -> needsConstructor.test(field)
                        || (field.getType() != Table.class && Initializers.isVariable(field))
                        || (unasked.contains(field.getName())
                                && (Initializers.isConstructed(field, type.type())
                                        || setByOthers.contains(field.getName()))));
        List<OfMigration> migrations = type.migrations().stream()
                .map(each -> new OfMigration(
                        select(fields, FieldEffects.givenBy(each, code, type.type())), work.apply(each.method())))
                .toList();
        List<Executable> constructors = Stream.<Executable>of(type.type().getDeclaredConstructors())
                .sorted(Comparator.comparing(Conduct::descriptorOf))
                .toList();
        List<Executable> roots = Stream.concat(
                        constructors.stream(), type.migrations().stream().map(each -> each.method()))
                .toList();
        classes.put(
                type.savedName(),
                new OfClass(
                        constructed,
                        constructors.stream().collect(Collectors.toMap(Conduct::descriptorOf, work)),
                        migrations,
                        starting.fingerprint(roots).text()));
    }

    private static String descriptorOf(Executable constructor) {
        return Method.of(constructor).descriptor();
    }

    private void addRecord(RecordShape record, List<String> paths, CodeReach code) {
        int present = record.migrations().size() + 1;
        for (int i = 0; i < record.components().size(); i++) {
            Absence absence = RecordCode.without(record, i, code);
            for (String path : paths) {
                components.put(
                        Schema.fieldPath(
                                Schema.formPath(path, present),
                                record.record().names().get(i)),
                        absence);
            }
        }
        for (int form = 1; form < present; form++) {
            if (RecordCode.asks(record.migrations().get(form - 1), code)) {
                for (String path : paths) {
                    varyingForms.add(Schema.formPath(path, form));
                }
            }
        }
    }

    private void addNames(String path, RecordShape record, CodeReach code) {
        String present = Schema.formPath(path, record.migrations().size() + 1);
        if (!FormNames.hasANewName(record)) {
            formsWithNoNewName.add(present);
        }
        for (int form = 1; form <= record.migrations().size(); form++) {
            for (String name : record.record().names()) {
                comparedComponents.add(Schema.fieldPath(Schema.formPath(path, form + 1), name));
            }
            for (String name : FormNames.changedBy(record.migrations().get(form - 1), record, code)) {
                changedComponents.put(Schema.fieldPath(Schema.formPath(path, form), name), present);
            }
        }
    }

    private void addExceptions(ClassModel model, ClassLoader loader) {
        exceptionNamed(model.thisClass(), loader).forEach(exceptions::add);
        model.methods().stream()
                .flatMap(method -> method.code().stream().flatMap(CodeModel::elementStream))
                .flatMap(element -> element instanceof ConstantInstruction.LoadConstantInstruction literal
                                && literal.constantEntry() instanceof ClassEntry type
                        ? exceptionNamed(type, loader)
                        : Stream.empty())
                .forEach(sought::add);
    }

    private static Stream<String> exceptionNamed(ClassEntry name, ClassLoader loader) {
        return StartedWork.load(name.asInternalName(), loader)
                .filter(type -> Throwable.class.isAssignableFrom(type)
                        && !Modifier.isAbstract(type.getModifiers())
                        && !type.isAnonymousClass())
                .map(type -> SavedNames.of(type, type.getSimpleName()));
    }

    private static Set<String> select(Map<String, Field> fields, Predicate<Field> test) {
        return fields.entrySet().stream()
                .filter(each -> test.test(each.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
