package dev.vatline.runtime.program;

import dev.vatline.api.Durable;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Sees the program's own classes, metered, and the JDK's, the API and the meter. It cannot see the rest of the node. */
final class ProgramLoader extends ClassLoader {
    private static final String NAME = "vat-program";
    private static final Set<String> METERING_CLASSES = Stream.of(
                    Meter.class, Forecast.class, OrderedCollections.class, Origins.class, Streams.class, Texts.class)
            .map(Class::getName)
            .collect(Collectors.toUnmodifiableSet());

    private final Map<String, byte[]> metered = new HashMap<>();

    ProgramLoader(Map<String, ClassModel> models, Places places) {
        super(NAME, ClassLoader.getPlatformClassLoader());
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
        models.forEach((name, model) -> {
            try {
                metered.put(name.replace('/', '.'), Metering.rewrite(model, hierarchy, Budget.DEPLOYED));
            } catch (IllegalArgumentException error) {
                String problem =
                        String.valueOf(error.getMessage()).lines().findFirst().orElse("");
                throw new ProgramRefused(places.ofClass(name) + ": the class cannot be metered: " + problem);
            }
        });
    }

    static boolean owns(StackTraceElement frame) {
        return NAME.equals(frame.getClassLoaderName());
    }

    boolean owns(Class<?> type) {
        return equals(type.getClassLoader());
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        Headroom.require();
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
}
