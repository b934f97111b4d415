package dev.vatline.runtime.program;

import dev.vatline.api.Caller;
import dev.vatline.api.Recorded;
import dev.vatline.api.Remote;
import dev.vatline.api.SavedAs;
import java.lang.classfile.AnnotationValue;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Method;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * What a program has to do with callers.
 *
 * @param asks whether it asks who its callers are. Every such call has {@link Caller} in its descriptor. A {@link Recorded} method asks too.
 * @param methods the names of all the remote methods that it can serve or call
 */
public record CallerUse(boolean asks, Set<String> methods) {
    private static final List<String> DESCRIPTORS =
            List.of(Caller.class.descriptorString(), Recorded.class.descriptorString());
    private static final String REMOTE = Remote.class.getName().replace('.', '/');

    /** A file that is no program has no use, and its own check refuses it. */
    public static CallerUse of(byte[] jar) {
        try {
            Map<String, ClassModel> classes = new Jar(jar).classesOfVatsAndInterfaces();
            return new CallerUse(classes.values().stream().anyMatch(CallerUse::asks), remoteMethods(classes));
        } catch (ProgramRefused _) {
            return new CallerUse(false, Set.of());
        }
    }

    private static boolean asks(ClassModel model) {
        return StreamSupport.stream(model.constantPool().spliterator(), false)
                .anyMatch(entry ->
                        entry instanceof Utf8Entry text && DESCRIPTORS.stream().anyMatch(text.stringValue()::endsWith));
    }

    private static Set<String> remoteMethods(Map<String, ClassModel> classes) {
        Set<String> remote = new HashSet<>();
        classes.forEach((name, model) -> {
            Set<String> above = new HashSet<>();
            if (model.flags().has(AccessFlag.INTERFACE)) {
                addWithSupers(name, classes, above);
            }
            if (above.contains(REMOTE)) {
                remote.addAll(above);
            }
        });
        return remote.stream()
                .flatMap(name -> classes.containsKey(name) ? methodsOf(classes.get(name)) : methodsInJdk(name))
                .collect(Collectors.toUnmodifiableSet());
    }

    private static Stream<String> methodsOf(ClassModel model) {
        return model.methods().stream()
                .filter(method ->
                        !method.flags().has(AccessFlag.STATIC) && method.flags().has(AccessFlag.PUBLIC))
                .map(CallerUse::savedName);
    }

    private static Stream<String> methodsInJdk(String name) {
        try {
            return Stream.of(Class.forName(name.replace('/', '.'), false, ClassLoader.getPlatformClassLoader())
                            .getMethods())
                    .filter(method -> !method.accessFlags().contains(AccessFlag.STATIC))
                    .map(Method::getName);
        } catch (ClassNotFoundException _) {
            return Stream.empty();
        }
    }

    private static void addWithSupers(String name, Map<String, ClassModel> classes, Set<String> found) {
        ClassModel model = classes.get(name);
        if (found.add(name) && model != null) {
            model.interfaces().stream()
                    .map(ClassEntry::asInternalName)
                    .forEach(it -> addWithSupers(it, classes, found));
        }
    }

    private static String savedName(MethodModel method) {
        return method.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
                .flatMap(attribute -> attribute.annotations().stream())
                .filter(annotation -> annotation.className().equalsString(SavedAs.class.descriptorString()))
                .flatMap(annotation -> annotation.elements().stream())
                .flatMap(element -> element.value() instanceof AnnotationValue.OfString text
                        ? Stream.of(text.stringValue())
                        : Stream.empty())
                .findFirst()
                .orElse(method.methodName().stringValue());
    }
}
