package dev.vatline.runtime.program;

import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;

import dev.vatline.runtime.program.Vouches.Claim;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What could carry state from one turn to another by way of a library: its own static fields, its objects in the program's,
 * and calls that change its settings. A cache looks the same, so the deployer can vouch for each.
 */
final class LibraryState {
    private static final String ADVICE =
            ". A program's vats share that, and it is neither saved nor undone. Keep state in a"
                    + " vat's fields, or use the library in a client; if no answer depends on it, use ";

    private final List<Finding> findings = new ArrayList<>();

    /** Those in the {@link ReviewedLibraries}, which stop no program that is deployed already. */
    private final List<Finding> unreviewed = new ArrayList<>();

    /** It runs the static initializers of every class that the program can reach, so the loader is not for turns. */
    LibraryState(Jar jar, ProgramLoader loader) {
        Set<String> own = jar.programClasses().keySet();
        Map<String, ClassModel> models = jar.reachableClasses(name -> !ReviewedLibraries.has(name));
        SourceLines places = new SourceLines(models);
        Startup startup = new Startup(places, own);
        List<Class<?>> classes = new ArrayList<>();
        Stream<String> withStatics = models.values().stream()
                .filter(LibraryState::hasStatics)
                .map(model -> model.thisClass().asInternalName());
        Origins origins = Origins.during(() -> Stream.concat(own.stream(), withStatics)
                .distinct()
                .forEach(name -> initialize(name, loader, places, findings).forEach(classes::add)));
        Statics statics = new Statics(loader, places, origins, startup);
        findings.addAll(statics.findings(classes, _ -> true));
        places.sites().forEach(site -> checkSetters(site, statics.holdsMapper(), startup));
        checkUnlisted(jar, loader.afresh());
    }

    /** A reviewed release of a library has no such field, so its classes are neither followed nor initialized. */
    private void checkUnlisted(Jar jar, ProgramLoader loader) {
        Map<String, List<String>> unlisted = new TreeMap<>();
        jar.libraries()
                .models(ReviewedLibraries::has)
                .forEach(type -> unlisted.put(type.thisClass().asInternalName(), ReviewedFields.unlistedIn(type)));
        unlisted.values().removeIf(List::isEmpty);
        if (unlisted.isEmpty()) {
            return;
        }
        Map<String, ClassModel> models = jar.reachableClasses(_ -> true);
        unlisted.keySet().retainAll(models.keySet());
        SourceLines places = new SourceLines(models);
        List<Class<?>> classes = new ArrayList<>();
        Origins origins = Origins.during(() -> unlisted.keySet()
                .forEach(name -> initialize(name, loader, places, unreviewed).forEach(classes::add)));
        Startup startup = new Startup(places, jar.programClasses().keySet());
        unreviewed.addAll(new Statics(loader, places, origins, startup)
                .findings(
                        classes,
                        field -> unlisted.getOrDefault(SourceLines.nameOf(field.getDeclaringClass()), List.of())
                                .contains(field.getName())));
    }

    /** The fields that a deployed program may keep, but that its next upgrade is refused for. */
    List<String> unreviewedFields() {
        return unreviewed.stream().map(Finding::subject).toList();
    }

    List<String> problems(Vouches vouches, boolean isNew) {
        return Stream.concat(findings.stream(), isNew ? unreviewed.stream() : Stream.empty())
                .filter(finding -> !vouches.covers(Claim.CACHE, finding.subject()))
                .map(finding -> finding.text() + ADVICE + Claim.CACHE.option(finding.subject()))
                .toList();
    }

    private static Stream<Class<?>> initialize(
            String internalName, ProgramLoader loader, SourceLines places, List<Finding> findings) {
        String name = internalName.replace('/', '.');
        Meter meter = Meter.current();
        meter.start(TurnBudget.DEPLOYED);
        try {
            Class<?> type = Class.forName(name, true, loader);
            return canListFields(type, places, findings) ? Stream.of(type) : Stream.empty();
        } catch (OutOfMemoryError full) {
            throw full;
        } catch (ClassNotFoundException | RuntimeException | Error error) {
            Throwable cause = error instanceof ExceptionInInitializerError ? error.getCause() : error;
            // One that needs a missing class or a forbidden call fails in every turn too, and so holds nothing.
            if (!(cause instanceof LinkageError || cause instanceof SecurityException)) {
                findings.add(
                        new Finding(
                                name,
                                places.ofMember(internalName, CLASS_INIT_NAME)
                                        + ": the class cannot be initialized outside a turn, so it may keep something of the first"));
            }
            return Stream.empty();
        } finally {
            meter.end();
        }
    }

    private static boolean canListFields(Class<?> type, SourceLines places, List<Finding> findings) {
        try {
            var _ = type.getDeclaredFields();
            return true;
        } catch (NoClassDefFoundError missing) {
            findings.add(new Finding(
                    type.getName(),
                    places.ofClass(SourceLines.nameOf(type)) + ": its static fields cannot be looked into without "
                            + missing.getMessage()));
            return false;
        }
    }

    /** Whether it has a static field that the compiler has not found to be a constant. */
    private static boolean hasStatics(ClassModel model) {
        return model.fields().stream()
                .anyMatch(field -> field.flags().has(AccessFlag.STATIC)
                        && !(field.flags().has(AccessFlag.FINAL)
                                && field.findAttribute(Attributes.constantValue())
                                        .isPresent()));
    }

    private void checkSetters(Site site, boolean sharesMapper, Startup startup) {
        site.members().forEach(used -> {
            String member = used.owner().asInternalName() + "." + used.name().stringValue();
            // A library's class is initialized by whichever turn first needs it, so it may set up only its own mapper.
            if ((ReviewedLibraries.isSetter(member) && !startup.isOverWith(site, ""))
                    || (sharesMapper
                            && ReviewedLibraries.isSetterOfMapper(member)
                            && !startup.isOverWith(site, site.type().thisClass().asInternalName()))) {
                String name = member.replace('/', '.');
                findings.add(new Finding(name, site + ": " + name + " can change what a static field holds"));
            }
        });
    }
}
