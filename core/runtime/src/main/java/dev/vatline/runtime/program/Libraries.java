package dev.vatline.runtime.program;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a program's jar has besides its own classes: the classes of the jars inside it, and everyone's resources. */
final class Libraries {
    private static final Pattern NO_CONTENT = Pattern.compile("META-INF/(MANIFEST\\.MF|maven/.*)|.*/|.*\\.class");
    private static final Pattern REFLECTS = Pattern.compile("""
              java/lang/Class\\.(?!(cast|desiredAssertionStatus|get(Simple|Type)?Name|getComponentType|getResource.*|isArray)$).*
            | java/lang/invoke/MethodHandles\\$Lookup\\..* | java/util/ServiceLoader\\..*
            """, Pattern.COMMENTS);

    private final Map<String, byte[]> classes = new HashMap<>();
    private final Map<String, List<byte[]>> resources = new HashMap<>();

    /** As on a class path, the first class of a name hides any other. */
    void addClass(String internalName, byte[] bytes) {
        classes.putIfAbsent(internalName, bytes);
    }

    void addResource(String path, byte[] bytes) {
        resources.computeIfAbsent(path, _ -> new ArrayList<>()).add(bytes);
    }

    boolean isEmpty() {
        return classes.isEmpty();
    }

    boolean has(String internalName) {
        return classes.containsKey(internalName);
    }

    /** Parsed anew, since a model is not safe for several threads. */
    @Nullable
    ClassModel model(String internalName) {
        byte[] bytes = classes.get(internalName);
        return bytes == null ? null : ClassFile.of().parse(bytes);
    }

    Stream<ClassModel> models(Predicate<String> isNamed) {
        return classes.entrySet().stream()
                .filter(each -> isNamed.test(each.getKey()))
                .map(each -> ClassFile.of().parse(each.getValue()));
    }

    Stream<ClassModel> modelsIn(String packageName) {
        return models(name -> AllowList.packageOf(name).equals(packageName));
    }

    /** Whether a class, or any that it leads to, can look at an object's members or annotations. */
    boolean mayReflect(String internalName) {
        List<String> reached = new ArrayList<>(List.of(internalName));
        Set<String> seen = new HashSet<>(reached);
        for (int i = 0; i < reached.size(); i++) {
            ClassModel model = model(reached.get(i));
            for (PoolEntry entry : model == null ? List.<PoolEntry>of() : model.constantPool()) {
                if (entry instanceof MemberRefEntry member
                        && REFLECTS.matcher(member.owner().asInternalName() + "." + member.name())
                                .matches()) {
                    return true;
                } else if (entry instanceof ClassEntry other && seen.add(other.asInternalName())) {
                    reached.add(other.asInternalName());
                }
            }
        }
        return false;
    }

    /** Differs between jars if a class or a resource does, apart from the program's own classes and what a build notes of itself. */
    String fingerprint(Predicate<String> isOwnClass) {
        Stream<String> ofClasses = classes.entrySet().stream()
                .filter(each -> !isOwnClass.test(each.getKey()))
                .map(each -> each.getKey() + " " + Jar.digest(each.getValue()));
        Stream<String> ofResources = resources.entrySet().stream()
                .filter(each -> !NO_CONTENT.matcher(each.getKey()).matches())
                .map(each -> each.getKey() + " "
                        + each.getValue().stream().map(Jar::digest).toList());
        return Stream.concat(ofClasses, ofResources).sorted().collect(Collectors.joining("\n"));
    }

    Stream<byte[]> resourcesUnder(String folder) {
        return resources.entrySet().stream()
                .filter(each -> each.getKey().startsWith(folder))
                .flatMap(each -> each.getValue().stream());
    }

    List<byte[]> resources(String path) {
        return resources.getOrDefault(path, List.of());
    }
}
