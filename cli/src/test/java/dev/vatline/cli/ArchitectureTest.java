package dev.vatline.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Date;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Scanner;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.Timer;
import java.util.UUID;
import java.util.WeakHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which module may use which, and what keeps the kernel a pure state machine. */
class ArchitectureTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("dev.vatline");

    /** Each module, and all the others that it may use. Those come before it, so there can be no cycle. */
    private static final String MODULES = """
            api:
            oracle:
            base:
            wire: base
            values: api base wire
            kernel: base wire
            runtime: api base wire values kernel
            platform: base
            log: base platform
            node: api base wire values kernel runtime platform log
            client: api base wire values platform
            examples: api client
            gateway: api base wire values kernel runtime platform node client
            simulator: api oracle base wire values kernel runtime platform log node client
            cluster: api base wire values kernel runtime platform log node client
            bench: api oracle base wire values kernel runtime platform log node client examples simulator cluster
            cli: api oracle base wire values kernel runtime platform log node client examples gateway simulator cluster bench
            """;

    private static final Set<String> IMPURE_METHODS = Set.of(
            "getBoolean",
            "getInteger",
            "getDefault",
            "systemDefault",
            "printStackTrace",
            "getResourceAsStream",
            "now",
            "random",
            "shuffle",
            "parallel",
            "parallelStream",
            "parallelSort",
            "wait",
            "notify",
            "notifyAll");

    @Test
    void eachModuleUsesOnlyThoseBelowIt() {
        List<String> listed = new ArrayList<>();
        for (String line : MODULES.lines().toList()) {
            List<String> packages = Stream.of(line.split(":? |:"))
                    .map(module -> "dev.vatline." + module + "..")
                    .toList();
            listed.add(packages.getFirst());
            assertThat(listed).containsAll(packages);
            noClasses()
                    .that()
                    .resideInAPackage(packages.getFirst())
                    .should()
                    .dependOnClassesThat(resideInAPackage("dev.vatline..")
                            .and(resideInAnyPackage(packages.toArray(String[]::new))
                                    .negate()))
                    .check(PRODUCT);
        }
        classes().should().resideInAnyPackage(listed.toArray(String[]::new)).check(PRODUCT);
    }

    @Test
    void theNodesPackagesFormNoCycleAndKnowNothingOfWhatWiresThemUp() {
        slices().matching("dev.vatline.node.(*)..").should().beFreeOfCycles().check(PRODUCT);
        noClasses()
                .that()
                .resideInAPackage("dev.vatline.node.*..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("dev\\.vatline\\.node\\.(?!Tuning$)[A-Z][^.]*")
                .check(PRODUCT);
    }

    @Test
    void theKernelsPackagesFormNoCycle() {
        slices().matching("dev.vatline.kernel.(*)..").should().beFreeOfCycles().check(PRODUCT);
    }

    @Test
    void examplesUseOnlyThePublicApi() {
        noClasses()
                .that()
                .resideInAPackage("dev.vatline.examples..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("dev.vatline.api.spi..")
                .check(PRODUCT);
    }

    @Test
    void theKernelHasNoInputOutputThreadsClockOrRandomness() {
        Stream.of("base", "wire", "kernel")
                .flatMap(module -> purity("dev.vatline." + module + "..").stream())
                .forEach(rule -> rule.check(PRODUCT));
    }

    @Test
    void nothingWaitsForAChildProcessByItsId() {
        noClasses()
                .should()
                .callMethod(Process.class, "onExit")
                .because("the id of one that has ended may belong to another by now")
                .check(PRODUCT);
    }

    @Test
    void eachRuleOfPurityCanFail() {
        JavaClasses impure = new ClassFileImporter().importClasses(Impure.class);
        for (ArchRule rule : purity(Impure.class.getPackageName())) {
            assertThat(rule.evaluate(impure).hasViolation())
                    .as(rule.getDescription())
                    .isTrue();
        }
    }

    private static List<ArchRule> purity(String module) {
        return List.of(
                classes()
                        .that()
                        .resideInAPackage(module)
                        .should()
                        .onlyDependOnClassesThat()
                        .resideInAnyPackage(
                                module,
                                "dev.vatline.base..",
                                "dev.vatline.wire..",
                                "java.lang",
                                "java.lang.invoke",
                                "java.lang.runtime",
                                "java.nio",
                                "java.nio.charset",
                                "java.time",
                                "java.util",
                                "java.util.function",
                                "java.util.stream",
                                "org.jspecify.."),
                noClasses()
                        .that()
                        .resideInAPackage(module)
                        .should()
                        .dependOnClassesThat(belongToAnyOf(
                                IO.class,
                                Scanner.class,
                                ServiceLoader.class,
                                Date.class,
                                Calendar.class,
                                Thread.class,
                                ThreadLocal.class,
                                Timer.class,
                                Runtime.class,
                                ProcessBuilder.class,
                                Clock.class,
                                InstantSource.class,
                                UUID.class,
                                IdentityHashMap.class,
                                WeakHashMap.class)),
                noClasses()
                        .that()
                        .resideInAPackage(module)
                        .should()
                        .accessTargetWhere(describe("the target reads the world outside", ArchitectureTest::isImpure)),
                fields().that()
                        .areDeclaredInClassesThat()
                        .resideInAPackage(module)
                        .and()
                        .areStatic()
                        .should()
                        .beFinal());
    }

    private static boolean isImpure(JavaAccess<?> access) {
        String name = access.getTarget().getName();
        // A generator is a pure function of its seed, if it is given one.
        if (access.getTargetOwner().isAssignableTo(RandomGenerator.class)) {
            return access.getTarget().getFullName().endsWith("<init>()");
        }
        return access.getTargetOwner().isEquivalentTo(System.class)
                ? !name.equals("arraycopy")
                : access.getTargetOwner().getPackageName().startsWith("java.") && IMPURE_METHODS.contains(name);
    }

    /** Breaks every rule of purity. */
    static final class Impure {
        static long latest;

        boolean peek(Path file) {
            latest = System.nanoTime();
            return Files.exists(file) && Thread.interrupted();
        }
    }
}
