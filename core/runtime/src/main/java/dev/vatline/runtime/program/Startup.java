package dev.vatline.runtime.program;

import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;

import java.lang.classfile.Attributes;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the code that only static initializers run. What it changes is the same for every turn. */
final class Startup {
    private final SourceLines places;
    private final Set<String> ownClasses;

    /** Each call, and each reference to a method, by the method's name. */
    private final Map<String, List<Use>> uses = new HashMap<>();

    private record Use(Site site, String owner) {}

    /** @param ownClasses the program's, which are all initialized before any turn */
    Startup(SourceLines places, Set<String> ownClasses) {
        this.places = places;
        this.ownClasses = ownClasses;
        places.sites()
                .forEach(site -> site.members()
                        .forEach(member -> uses.computeIfAbsent(member.name().stringValue(), _ -> new ArrayList<>())
                                .add(new Use(site, member.owner().asInternalName()))));
    }

    /** Whether no turn can run the site once this class has been initialized. */
    boolean isOverWith(Site site, String initialized) {
        Set<MethodModel> seen = new HashSet<>();
        Deque<Site> pending = new ArrayDeque<>(List.of(site));
        while (!pending.isEmpty()) {
            Site next = pending.remove();
            String owner = next.type().thisClass().asInternalName();
            if (next.isIn(CLASS_INIT_NAME)) {
                if (!ownClasses.contains(owner) && !owner.equals(initialized)) {
                    return false;
                }
            } else if (seen.add(next.method())) {
                List<Site> callers = callersOf(next, owner);
                // A private constructor that nothing calls is for reflection.
                if ((callers.isEmpty() && !next.method().flags().has(AccessFlag.STATIC))
                        || !hasOnlyVisibleCallers(next.method())
                        || !callers.stream().allMatch(call -> call.element() instanceof InvokeInstruction)) {
                    return false;
                }
                pending.addAll(callers);
            }
        }
        return true;
    }

    private List<Site> callersOf(Site inside, String owner) {
        return uses.getOrDefault(inside.method().methodName().stringValue(), List.of()).stream()
                .filter(use -> places.descendsFrom(use.owner, owner))
                .map(Use::site)
                .toList();
    }

    /** Any other method could be called through an interface, or by reflection. */
    private static boolean hasOnlyVisibleCallers(MethodModel method) {
        boolean isBound =
                method.flags().has(AccessFlag.STATIC) || method.flags().has(AccessFlag.PRIVATE);
        return isBound
                && method.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
                        .flatMap(all -> all.annotations().stream())
                        .allMatch(annotation ->
                                annotation.className().stringValue().startsWith("Ljava/lang/"));
    }
}
