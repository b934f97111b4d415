package dev.vatline.node.migration;

import dev.vatline.node.charter.Charter;
import dev.vatline.runtime.program.HostSettings;
import dev.vatline.runtime.program.Jar;
import dev.vatline.runtime.program.LoadedProgram;
import dev.vatline.runtime.program.ProgramRefused;
import dev.vatline.runtime.program.Vouches;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Lists the programs that an earlier release deployed, and that this release would refuse. It loads each one's jar. */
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
            programs.registered().forEach((program, digest) -> check(programs, program, digest));
        }
    }

    private void check(StoredPrograms programs, String program, String digest) {
        if (!Jar.isTrusted(digest) && seen.add(List.of(program, digest))) {
            programs.jar(digest).ifPresent(jar -> judge(program, jar));
        }
    }

    private void judge(String program, byte[] jar) {
        HostSettings.standardize();
        try {
            var _ = LoadedProgram.load(jar).requireDeployable(() -> jar, Vouches.NONE);
        } catch (ProgramRefused why) {
            notes.add("The program %s will not run, so its vats will wait for an upgrade:%n%s"
                    .formatted(program, why.getMessage()));
        }
    }
}
