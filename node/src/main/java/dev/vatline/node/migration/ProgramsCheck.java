package dev.vatline.node.migration;

import dev.vatline.node.charter.Charter;
import dev.vatline.runtime.program.HostSettings;
import dev.vatline.runtime.program.Jar;
import dev.vatline.runtime.program.LoadedProgram;
import dev.vatline.runtime.program.PastUpgrades;
import dev.vatline.runtime.program.ProgramRefused;
import dev.vatline.runtime.program.RangeCalls;
import dev.vatline.runtime.program.Schema;
import dev.vatline.runtime.program.Upgrade;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Lists the programs that an earlier release deployed, and that this release would refuse or park objects of. It loads their jars. */
final class ProgramsCheck {
    private final Set<List<String>> seen = new HashSet<>();
    private final List<String> notes = new ArrayList<>();

    List<String> notes() {
        return notes;
    }

    void check(StoredGroup kernel) {
        if (kernel.id() != Charter.KEEPERS) {
            StoredPrograms programs = new StoredPrograms(kernel);
            programs.installed().forEach((program, digest) -> check(programs, program, digest));
            programs.registered().forEach((program, digest) -> {
                check(programs, program, digest);
                checkFields(programs, program, digest);
            });
        }
    }

    private void check(StoredPrograms programs, String program, String digest) {
        if (!Jar.isTrusted(digest) && seen.add(List.of(program, digest))) {
            programs.jar(digest).ifPresent(jar -> judge(program, jar));
        }
    }

    private void checkFields(StoredPrograms programs, String program, String running) {
        List<String> versions = programs.versionsOf(program);
        if (versions.size() == 1) {
            return;
        }
        HostSettings.standardize();
        PastUpgrades past = PastUpgrades.of(versions.stream()
                .filter(digest -> !Jar.isTrusted(digest))
                .flatMap(digest -> programs.jar(digest).stream())
                .toList());
        if (!past.unsetFields().isEmpty() && seen.add(List.of(program, "unset"))) {
            notes.add(("An upgrade of the program %s may have left zero or nothing in these fields of its old objects."
                            + " Unless that was meant, or has been mended, add a @Migration that sets them:%n%s")
                    .formatted(program, String.join("\n", past.unsetFields())));
        }
        List<String> fields = new Upgrade(past.saved(), schemaOf(programs, running)).unclearFields();
        if (!fields.isEmpty() && seen.add(List.of(program))) {
            notes.add("Old objects of the program %s may wait for an upgrade:%n%s"
                    .formatted(program, String.join("\n", fields)));
        }
    }

    /** It has no parts if the jar is dropped or refused. A trusted one is not loaded, since that could have effects. */
    private static Schema schemaOf(StoredPrograms programs, String digest) {
        HostSettings.standardize();
        try {
            return programs.jar(digest)
                    .filter(_ -> !Jar.isTrusted(digest))
                    .map(jar -> Schema.of(jar, LoadedProgram.load(jar).durableTypes()))
                    .orElseGet(Schema::empty);
        } catch (ProgramRefused _) {
            return Schema.empty();
        }
    }

    private void judge(String program, byte[] jar) {
        HostSettings.standardize();
        try {
            var _ = LoadedProgram.load(jar).requireStillFit(() -> jar);
            List<String> ranges = RangeCalls.in(jar);
            if (!ranges.isEmpty()) {
                notes.add(
                        ("The program %s makes ranges or reversed views of sets or maps. A turn that saves one in a field"
                                        + " or a row will fail, so save a copy, such as new TreeMap<>(range):%n%s")
                                .formatted(program, String.join("\n", ranges)));
            }
        } catch (ProgramRefused why) {
            notes.add("The program %s will not run, so its vats will wait for an upgrade:%n%s"
                    .formatted(program, why.getMessage()));
        }
    }
}
