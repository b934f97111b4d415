package dev.vatline.runtime.program;

import java.lang.classfile.ClassModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the class and line for a refusal. Bytecode has lines only for code, so a declaration gets the nearest line that
 * is about it. Classes are given by their internal names.
 */
final class SourceLines {
    private final Map<String, ClassModel> classes;

    /** Every read or write of a field, by its name after that of each class which could have declared it. */
    private final Map<String, List<Site>> accesses = new HashMap<>();

    SourceLines(Map<String, ClassModel> classes) {
        this.classes = classes;
        sites().forEach(site -> {
            if (site.element() instanceof FieldInstruction access) {
                lineage(access.owner().asInternalName())
                        .map(type -> type.thisClass().asInternalName() + "."
                                + access.name().stringValue())
                        .forEach(field -> accesses.computeIfAbsent(field, _ -> new ArrayList<>())
                                .add(site));
            }
        });
    }

    static String nameOf(Class<?> type) {
        return type.getName().replace('.', '/');
    }

    static boolean isWrite(Site site) {
        return site.element() instanceof FieldInstruction access
                && (access.opcode() == Opcode.PUTSTATIC || access.opcode() == Opcode.PUTFIELD);
    }

    Stream<Site> sites() {
        return classes.values().stream().flatMap(SourceLines::sitesOf);
    }

    boolean has(String name) {
        return classes.containsKey(name);
    }

    boolean descendsFrom(String name, String ancestor) {
        return lineage(name).anyMatch(type -> type.thisClass().name().equalsString(ancestor));
    }

    /** Where a field's value is loaded. A compiler's accessor only returns it, so its calls stand in for that. */
    Stream<Site> loads(String owner, String field) {
        return accesses(owner, field).stream()
                .filter(site -> !isWrite(site))
                .flatMap(site -> isAccessor(site) ? sites().filter(other -> calls(other, site)) : Stream.of(site));
    }

    private static boolean isAccessor(Site site) {
        return site.method().flags().has(AccessFlag.SYNTHETIC)
                && site.method().methodName().stringValue().startsWith("access$")
                && site.code().get(site.index() + 1) instanceof ReturnInstruction;
    }

    private static boolean calls(Site site, Site inside) {
        return site.element() instanceof InvokeInstruction call
                && call.owner().equals(inside.type().thisClass())
                && call.name().equals(inside.method().methodName());
    }

    List<Site> accesses(String owner, String field) {
        return accesses.getOrDefault(owner + "." + field, List.of());
    }

    /** Its first line. An interface can have none, and then a class that implements it is named too. */
    String ofClass(String name) {
        ClassModel type = Objects.requireNonNull(classes.get(name));
        return firstLine(type)
                .or(() -> classes.values().stream()
                        .filter(other ->
                                lineage(other.thisClass().asInternalName()).anyMatch(type::equals))
                        .flatMap(other -> firstLine(other).stream())
                        .findFirst()
                        .map(place -> Site.show(type, 0) + ", implemented by " + place))
                .orElse(Site.show(type, 0));
    }

    /** A line that sets a field, or else reads it, starts a method of that name, or calls one. */
    String ofMember(String owner, String member) {
        return lineage(owner)
                .flatMap(type -> accesses(type.thisClass().asInternalName(), member).stream())
                .min(Comparator.comparing(site -> !isWrite(site)))
                .or(() -> lineage(owner)
                        .flatMap(SourceLines::sitesOf)
                        .filter(site -> site.isIn(member))
                        .findFirst())
                .or(() -> sites().filter(site -> site.element() instanceof InvokeInstruction call
                                && call.owner().name().equalsString(owner)
                                && call.name().equalsString(member))
                        .findFirst())
                .map(Site::toString)
                .orElseGet(() -> ofClass(owner));
    }

    /** The program's innermost line in an error's stack trace, or else the class's first. */
    String ofError(Throwable error, String otherwise) {
        for (StackTraceElement frame : error.getStackTrace()) {
            ClassModel type = classes.get(frame.getClassName().replace('.', '/'));
            if (type != null && frame.getLineNumber() > 0) {
                return Site.show(type, frame.getLineNumber());
            }
        }
        return ofMember(otherwise, "<clinit>");
    }

    /** A class, and all that it extends or implements within the program. */
    private Stream<ClassModel> lineage(String name) {
        List<ClassModel> found = new ArrayList<>();
        Stream.ofNullable(classes.get(name)).forEach(found::add);
        for (int i = 0; i < found.size(); i++) {
            Stream.concat(found.get(i).superclass().stream(), found.get(i).interfaces().stream())
                    .map(ClassEntry::asInternalName)
                    .map(classes::get)
                    .filter(parent -> parent != null && !found.contains(parent))
                    .forEach(found::add);
        }
        return found.stream();
    }

    private static Optional<String> firstLine(ClassModel type) {
        return sitesOf(type)
                .filter(site -> site.element() instanceof LineNumber)
                .min(Comparator.comparingInt(Site::line))
                .map(Site::toString);
    }

    private static Stream<Site> sitesOf(ClassModel type) {
        return type.methods().stream().flatMap(method -> Site.all(type, method));
    }
}
