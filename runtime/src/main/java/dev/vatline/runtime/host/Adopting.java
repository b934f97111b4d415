package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import dev.vatline.runtime.vat.AdoptedClasses;
import dev.vatline.values.directory.ProgramInfo;
import dev.vatline.wire.Act;
import java.util.List;

/**
 * Gives a program the vats that an earlier release ran from the nodes' class path. Those go on naming {@link #NO_PROGRAM},
 * so no vat or message is rewritten. Each host has one row instead, which says what that stands for and never changes.
 */
record Adopting(Table<String, AdoptedClasses> adopters, Hosts hosts, Waits waits) {
    static final String NO_PROGRAM = "";

    /** One host is asked first, so that of two programs which adopt at once only one succeeds. */
    Promise<ProgramInfo> start(AdoptedClasses classes, ProgramInfo program) {
        Promise<AdoptedClasses> agreed = hosts.shardOf(NO_PROGRAM).adopt(classes);
        return waits.after(agreed).adoptEverywhere(agreed, program);
    }

    Promise<ProgramInfo> everywhere(AdoptedClasses classes, ProgramInfo program) {
        List<Promise<AdoptedClasses>> parts = hosts.liveKernels()
                .mapToObj(kernel -> hosts.at(kernel).adopt(classes))
                .toList();
        return waits.after(parts, null).adoptedEverywhere(parts, program);
    }

    /** This kernel must have the program. Returns what its first adoption said. */
    AdoptedClasses keep(AdoptedClasses classes) {
        requireNoRival(classes.program());
        if (!adopters.containsKey(NO_PROGRAM)) {
            adopters.put(NO_PROGRAM, classes);
            retryParked(classes.program());
        }
        return adopters.getOrDefault(NO_PROGRAM, classes);
    }

    /** Follows each change to a program's code. */
    void retryParked(String program) {
        AdoptedClasses adopter = adopters.get(NO_PROGRAM);
        if (adopter != null && adopter.program().equals(program)) {
            hosts.scope().add(new Act.RetryParked(NO_PROGRAM), 0);
        }
    }

    void requireNoRival(String program) {
        AdoptedClasses adopter = adopters.get(NO_PROGRAM);
        if (adopter != null && !adopter.program().equals(program)) {
            throw new Refusals.UpgradeRefused("the program " + adopter.program()
                    + " has already adopted the class path's vats: upgrade that one");
        }
    }
}
