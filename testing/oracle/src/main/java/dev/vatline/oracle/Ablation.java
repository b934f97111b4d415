package dev.vatline.oracle;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * A copy of the whole project in which one method has another body. It shows that the checks notice when a rule of the
 * protocol is missing, with no switch in the code that ships.
 */
public final class Ablation extends ClassLoader {
    /** The name under which the new body can call the old one. */
    public static final String ORIGINAL = "original";

    private final String className;
    private final String methodName;
    private final Consumer<CodeBuilder> body;

    public Ablation(String className, String methodName, Consumer<CodeBuilder> body) {
        super(Ablation.class.getClassLoader());
        this.className = className;
        this.methodName = methodName;
        this.body = body;
    }

    /** Makes an instance of this copy of a class, which has a public constructor with no parameters. */
    @SuppressWarnings("unchecked")
    public <T> LongFunction<T> copyOf(Class<? extends LongFunction<T>> type) throws ReflectiveOperationException {
        loadClass(className);
        return (LongFunction<T>) loadClass(type.getName()).getConstructor().newInstance();
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("dev.vatline.")) {
            return super.loadClass(name, resolve);
        }
        synchronized (getClassLoadingLock(name)) {
            Class<?> loaded = findLoadedClass(name);
            return loaded == null ? findClass(name) : loaded;
        }
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
            if (in == null) {
                throw new ClassNotFoundException(name);
            }
            byte[] bytes = name.equals(className) ? rewrite(in.readAllBytes()) : in.readAllBytes();
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private byte[] rewrite(byte[] original) {
        ClassFile files =
                ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(ClassHierarchyResolver.ofResourceParsing(this)));
        ClassModel model = files.parse(original);
        if (model.methods().stream().filter(this::isChosen).count() != 1) {
            throw new IllegalArgumentException(className + " must have exactly one method called " + methodName);
        }
        return files.transformClass(model, (builder, element) -> {
            if (element instanceof MethodModel method && isChosen(method)) {
                int flags = method.flags().flagsMask();
                builder.withMethod(ORIGINAL, method.methodTypeSymbol(), flags, method::forEach);
                builder.withMethodBody(method.methodName(), method.methodType(), flags, body);
            } else {
                builder.with(element);
            }
        });
    }

    private boolean isChosen(MethodModel method) {
        return method.methodName().equalsString(methodName);
    }
}
