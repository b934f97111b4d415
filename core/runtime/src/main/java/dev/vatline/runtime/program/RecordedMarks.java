package dev.vatline.runtime.program;

import dev.vatline.api.Recorded;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.util.Collection;
import java.util.List;

/** Finds a {@link Recorded} mark that would record nothing, since a turn is run through an interface's method. */
final class RecordedMarks {
    private RecordedMarks() {}

    static List<String> misplacedIn(Collection<ClassModel> classes) {
        return classes.stream()
                .filter(model -> !model.flags().has(AccessFlag.INTERFACE))
                .flatMap(model -> model.methods().stream()
                        .filter(RecordedMarks::isMarked)
                        .map(method -> "%s.%s is marked @Recorded: move that to the method of its interface"
                                .formatted(model.thisClass().asSymbol().displayName(), method.methodName())))
                .toList();
    }

    private static boolean isMarked(MethodModel method) {
        return method.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
                .flatMap(attribute -> attribute.annotations().stream())
                .anyMatch(annotation -> annotation.className().equalsString(Recorded.class.descriptorString()));
    }
}
