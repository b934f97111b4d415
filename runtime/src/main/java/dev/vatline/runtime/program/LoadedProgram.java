package dev.vatline.runtime.program;

import dev.vatline.api.Durable;
import dev.vatline.api.spi.CurrentTurn;
import dev.vatline.runtime.value.RemoteType;
import dev.vatline.runtime.value.ValueException;
import dev.vatline.runtime.value.Values;
import dev.vatline.runtime.vat.Code;
import dev.vatline.runtime.vat.ObjectType;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** One version of a deployed program: checked, metered and initialized, in a class loader of its own. */
public final class LoadedProgram implements Code {
    private final Map<String, ObjectType> durableTypes = new TreeMap<>();

    private LoadedProgram() {}

    /** Throws {@link ProgramRefused} with every reason that the first failing stage found. */
    public static LoadedProgram load(byte[] jar) {
        // Initializers are the program's code. They must not act in the turn of the host that is checking them.
        CurrentTurn outer = CurrentTurn.set(null);
        try {
            NavigableMap<String, ClassModel> models = Jar.programClasses(jar);
            Inspector inspector = new Inspector(models);
            inspector.inspect();
            Loader loader = new Loader(models);
            List<Class<?>> classes =
                    models.keySet().stream().<Class<?>>map(loader::initialize).toList();
            Statics.check(classes, loader, inspector);
            LoadedProgram program = new LoadedProgram();
            program.addDurableTypes(classes);
            return program;
        } catch (IllegalArgumentException | IndexOutOfBoundsException | TypeNotPresentException | LinkageError error) {
            throw new ProgramRefused("the jar has a class that cannot be loaded: " + error);
        } finally {
            CurrentTurn.set(outer);
        }
    }

    public Collection<ObjectType> durableTypes() {
        return durableTypes.values();
    }

    @Override
    public Class<?> durableClass(String savedName) {
        ObjectType type = durableTypes.get(savedName);
        if (type != null) {
            return type.type();
        }
        // A new vat's blueprint can give a renamed class's present name.
        return durableTypes.values().stream()
                .map(ObjectType::type)
                .filter(durable -> durable.getName().equals(savedName))
                .findFirst()
                .orElseThrow(() -> ValueException.unsupported("the program has no durable class "
                        + Values.quote(savedName) + "; it has " + durableTypes.keySet()));
    }

    @Override
    public String savedName(ObjectType type) {
        return type.savedName();
    }

    @Override
    public void startBudget() {
        Meter.current().start();
    }

    @Override
    public void checkBudget() {
        Meter.current().throwIfAborted();
    }

    @Override
    public void noteThrown(Throwable error) {
        Meter.current().noteThrown(error);
    }

    private void addDurableTypes(List<Class<?>> classes) {
        List<String> problems = new ArrayList<>();
        for (Class<?> type : classes) {
            try {
                if (Durable.class.isAssignableFrom(type) && !Modifier.isAbstract(type.getModifiers())) {
                    ObjectType durable = ObjectType.of(type);
                    durable.interfaces().values().forEach(RemoteType::of);
                    if (durableTypes.put(durable.savedName(), durable) != null) {
                        problems.add("two classes are saved as " + durable.savedName());
                    }
                }
            } catch (ValueException error) {
                problems.add(type.getName() + ": " + error.getMessage());
            }
        }
        ProgramRefused.throwIfAny(problems);
    }

    /** Sees the program's own classes, the JDK's, the API and the meter. It cannot see the rest of the node. */
    private static final class Loader extends ClassLoader {
        private static final Set<String> METERING_CLASSES =
                Set.of(Meter.class.getName(), Forecast.class.getName(), Streams.class.getName(), Texts.class.getName());

        private final Map<String, byte[]> metered = new HashMap<>();

        /** What initializers make can stay for good, so all of them share one turn's allowance. */
        private long initializersBytes;

        Loader(Map<String, ClassModel> models) {
            super("vat-program", ClassLoader.getPlatformClassLoader());
            Set<ClassDesc> interfaces = new HashSet<>();
            Map<ClassDesc, ClassDesc> parents = new HashMap<>();
            for (ClassModel model : models.values()) {
                if (model.flags().has(AccessFlag.INTERFACE)) {
                    interfaces.add(model.thisClass().asSymbol());
                } else {
                    parents.put(
                            model.thisClass().asSymbol(),
                            model.superclass().map(ClassEntry::asSymbol).orElseThrow());
                }
            }
            ClassHierarchyResolver hierarchy = ClassHierarchyResolver.of(interfaces, parents)
                    .orElse(ClassHierarchyResolver.ofClassLoading(Durable.class.getClassLoader()));
            models.forEach((name, model) -> metered.put(name.replace('/', '.'), Metering.rewrite(model, hierarchy)));
        }

        /** All at once and now, because an initializer that was aborted in one vat's turn would fail every vat. */
        Class<?> initialize(String internalName) {
            String name = internalName.replace('/', '.');
            try {
                Class<?> type = Class.forName(name, false, this);
                Meter.current().start();
                Class.forName(name, true, this);
                long allocatedBytes = Meter.current().allocatedBytes();
                Meter.current().reserve((double) initializersBytes, Byte.BYTES);
                initializersBytes += allocatedBytes;
                Meter.current().throwIfAborted();
                return type;
            } catch (ClassNotFoundException | Error error) {
                Throwable cause = error.getClass() == ExceptionInInitializerError.class ? error.getCause() : error;
                throw new ProgramRefused(
                        name + " cannot be initialized: " + describe(Objects.requireNonNullElse(cause, error)));
            }
        }

        @Override
        protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (name.startsWith("dev.vatline.api.") || METERING_CLASSES.contains(name)) {
                return Class.forName(name, false, Meter.class.getClassLoader());
            }
            byte[] bytes = metered.get(name);
            if (bytes == null) {
                return super.loadClass(name, resolve);
            }
            synchronized (this) {
                Class<?> loaded = findLoadedClass(name);
                return loaded == null ? defineClass(name, bytes, 0, bytes.length) : loaded;
            }
        }

        /** An exception of the program's own class would run its code to describe itself. */
        private String describe(Throwable error) {
            return equals(error.getClass().getClassLoader()) ? error.getClass().getName() : error.toString();
        }
    }
}
