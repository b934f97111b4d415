package dev.vatline.runtime.bytecode;

import dev.vatline.values.PerClass;
import dev.vatline.values.ValueException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.FieldModel;
import java.lang.classfile.FieldTransform;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a field's initializer run by itself, on an object that was saved before the field existed. Each is copied out of
 * the constructors into a static method: of the class itself if it is being rewritten anyway, and otherwise of a hidden
 * nestmate.
 */
public final class Initializers {
    /** Follows the name of a field whose first value cannot be given to an old object. */
    public static final String ADVICE =
            "it is not assigned once, from constants and final fields, by code that can read no clock: begin a"
                    + " @Migration by assigning it, and if it is final, remove that. If some objects already have it,"
                    + " let the migration take it as an Optional";

    /** The method that returns a field's first value is named for it, after this. */
    private static final String INITIAL = "$initial$";

    /** An empty method with this prefix marks a field whose first value only a constructor knows. */
    private static final String CONSTRUCTED = "$constructed$";

    /** One with this prefix marks a field whose first value uses the object, the time or a variable. */
    private static final String VARIABLE = "$variable$";

    /** One with this prefix, a form and a field says that the migration from that form starts by assigning it. */
    private static final String OVERWRITTEN = "$overwritten$";

    /** One with this prefix marks a field that was final in the source. */
    private static final String FINAL = "$final$";

    /** An empty method of this name marks a class that has the others. */
    private static final String ADDED = "$initializers";

    private static final int FLAGS = ClassFile.ACC_PRIVATE | ClassFile.ACC_STATIC | ClassFile.ACC_SYNTHETIC;

    private static final ClassValue<Map<String, Method>> METHODS = new PerClass<>(type -> {
        Map<String, Method> methods = new HashMap<>();
        for (Method method : holder(type).getDeclaredMethods()) {
            if (Stream.of(INITIAL, CONSTRUCTED, VARIABLE, OVERWRITTEN, FINAL).anyMatch(method.getName()::startsWith)) {
                method.setAccessible(true);
                methods.put(method.getName(), method);
            }
        }
        return methods;
    });

    private Initializers() {}

    /**
     * A durable class that is being metered, with the methods added. Its fields stop being final, so that loading an object needs
     * no reflection.
     *
     * @param asksTheTime given a class and a field, whether its initializer may do so by way of another class
     */
    public static ClassModel addTo(ClassModel model, ClassFile files, BiPredicate<String, String> asksTheTime) {
        ClassTransform opening = (out, element) -> {
            if (element instanceof FieldModel field
                    && (field.flags().flagsMask() & (ClassFile.ACC_FINAL | ClassFile.ACC_STATIC))
                            == ClassFile.ACC_FINAL) {
                addMark(FINAL + field.fieldName(), out);
                out.transformField(
                        field,
                        FieldTransform.endHandler(
                                copy -> copy.withFlags(field.flags().flagsMask() & ~ClassFile.ACC_FINAL)));
            } else {
                out.with(element);
            }
        };
        return files.parse(files.transformClass(
                model, opening.andThen(ClassTransform.endHandler(out -> addMethods(model, asksTheTime, out)))));
    }

    /** Whether the source declares the field final. */
    public static boolean isFinal(Field field) {
        return Modifier.isFinal(field.getModifiers()) || isMarked(field, FINAL);
    }

    /** Whether a constructor of this class or of an ancestor sets the field in a way that cannot be repeated without it. */
    public static boolean isConstructed(Field field, Class<?> type) {
        return METHODS.get(type).containsKey(CONSTRUCTED + field.getName())
                || (type != field.getDeclaringClass() && isConstructed(field, type.getSuperclass()));
    }

    /** Whether the field's first assignment gives the same whenever it runs, wherever it was written. */
    public static boolean hasInitializer(Field field) {
        return isMarked(field, INITIAL);
    }

    /** Whether the field may have an initializer that could give another value later. That never runs by itself. */
    public static boolean isVariable(Field field) {
        return isMarked(field, VARIABLE);
    }

    /** Whether the migration from this form begins by assigning the field. */
    public static boolean isOverwritten(Field field, int form, Class<?> declaresMigration) {
        return METHODS.get(declaresMigration).containsKey(OVERWRITTEN + form + "$" + field.getName());
    }

    private static boolean isMarked(Field field, String prefix) {
        return METHODS.get(field.getDeclaringClass()).containsKey(prefix + field.getName());
    }

    /** Runs a field's initializer, and throws what it throws. Returns {@code otherwise} if it has none. */
    public static @Nullable Object run(Field field, Object instance, @Nullable Object otherwise) {
        Method method = METHODS.get(field.getDeclaringClass()).get(INITIAL + field.getName());
        try {
            return method == null ? otherwise : method.invoke(null, instance);
        } catch (InvocationTargetException thrown) {
            if (thrown.getCause() instanceof Error error) {
                throw error;
            }
            throw ValueException.wrongType("its initializer threw " + thrown.getCause());
        } catch (IllegalAccessException error) {
            throw new IllegalStateException(error);
        }
    }

    private static void addMethods(ClassModel model, BiPredicate<String, String> asksTheTime, ClassBuilder out) {
        addMark(ADDED, out);
        Constructors constructors = new Constructors(model);
        constructors.constants().forEach((field, initializer) -> {
            if (asksTheTime.test(model.thisClass().asInternalName(), field)) {
                addMark(VARIABLE + field, out);
            }
            ClassDesc type = initializer.assignment().typeSymbol();
            out.withMethodBody(
                    INITIAL + field, MethodTypeDesc.of(type, model.thisClass().asSymbol()), FLAGS, code -> {
                        initializer.value().forEach(code::with);
                        code.return_(TypeKind.from(type));
                    });
        });
        constructors.constructed().forEach(field -> addMark(CONSTRUCTED + field, out));
        constructors.variable().forEach(field -> addMark(VARIABLE + field, out));
        Migrations.overwritten(model)
                .forEach((form, fields) -> fields.forEach(field -> addMark(OVERWRITTEN + form + "$" + field, out)));
    }

    /** Adds an empty method, whose name says something of its class. */
    public static void addMark(String name, ClassBuilder out) {
        out.withMethodBody(name, ConstantDescs.MTD_void, FLAGS, CodeBuilder::return_);
    }

    /** The class that has the methods. */
    private static Class<?> holder(Class<?> type) {
        if (Arrays.stream(type.getDeclaredMethods())
                .anyMatch(method -> method.getName().equals(ADDED))) {
            return type;
        }
        ClassLoader loader = type.getClassLoader();
        try (InputStream file = loader.getResourceAsStream(type.getName().replace('.', '/') + ".class")) {
            if (file == null) {
                throw new FileNotFoundException("it has no class file");
            }
            ClassFile files = ClassFile.of(
                    ClassFile.ClassHierarchyResolverOption.of(ClassHierarchyResolver.ofClassLoading(loader)));
            ClassModel model = files.parse(file.readAllBytes());
            byte[] holder = files.build(
                    ClassDesc.of(type.getName() + "$Initializers"), out -> addMethods(model, (_, _) -> false, out));
            return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                    .defineHiddenClass(holder, true, MethodHandles.Lookup.ClassOption.NESTMATE)
                    .lookupClass();
        } catch (IOException | IllegalAccessException error) {
            throw ValueException.unsupported("the initializers of " + type.getName() + " cannot be reached: " + error);
        }
    }
}
