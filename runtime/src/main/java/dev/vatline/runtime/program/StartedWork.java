package dev.vatline.runtime.program;

import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.runtime.bytecode.OwnCode;
import dev.vatline.runtime.vat.ObjectType;
import dev.vatline.values.Migrator;
import dev.vatline.values.RemoteType;
import dev.vatline.values.SavedNames;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The steps that constructors and migrations save and the calls that they send, in words such as {@code the step net}. */
final class StartedWork {
    private final CodeReach code;
    private final List<RemoteType> steps;

    StartedWork(CodeReach code, Collection<ObjectType> types) {
        this.code = code;
        steps = types.stream().flatMap(type -> Stream.ofNullable(type.steps())).toList();
    }

    Set<String> ofConstructors(Class<?> type) {
        return of(code.constructorsOf(type), type);
    }

    Set<String> ofMigration(Migrator migration, Class<?> type) {
        return of(List.of(CodeReach.Method.of(migration.method())), type);
    }

    private Set<String> of(List<CodeReach.Method> roots, Class<?> type) {
        return code.runBy(roots, type).stream()
                .flatMap(method -> code.instructions(method).stream())
                .flatMap(OwnCode::called)
                .filter(OwnCode.Callee::isByInterface)
                .flatMap(callee -> describe(callee.owner(), callee.name(), type.getClassLoader()))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private Stream<String> describe(String owner, String name, ClassLoader loader) {
        try {
            Class<?> type = Class.forName(owner.replace('/', '.'), false, loader);
            boolean isStep = steps.stream().anyMatch(each -> type.isAssignableFrom(each.type()));
            boolean isCall = type == Directory.class || (Remote.class.isAssignableFrom(type) && type != Promise.class);
            return isStep || isCall
                    ? Arrays.stream(type.getMethods())
                            .filter(method -> method.getName().equals(name))
                            .map(method -> (isStep ? "the step " : "the call ") + SavedNames.of(method, name))
                    : Stream.empty();
        } catch (ClassNotFoundException | LinkageError _) {
            // Code that mentions a missing class starts nothing.
            return Stream.empty();
        }
    }
}
