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
record Adopting(Table<String, AdoptedClasses> adopters, Builder builder, Hosts hosts)
        implements Calls.OfAdopting, Steps.OfAdopting {
    static final String NO_PROGRAM = "";

    /** One host is asked first, so that of two programs which adopt at once only one succeeds. */
    Promise<ProgramInfo> start(AdoptedClasses classes, ProgramInfo program) {
        Promise<AdoptedClasses> agreed = hosts.shardOf(NO_PROGRAM).adopt(classes);
        return hosts.after(agreed).adoptEverywhere(agreed, program);
    }

    @Override
    public Promise<ProgramInfo> adoptEverywhere(Promise<AdoptedClasses> agreed, ProgramInfo program) {
        AdoptedClasses classes = agreed.get();
        List<Promise<AdoptedClasses>> parts = hosts.askEveryKernel(host -> host.adopt(classes));
        return hosts.after(parts).adoptedEverywhere(parts, program);
    }

    @Override
    public Promise<ProgramInfo> adoptedEverywhere(List<Promise<AdoptedClasses>> parts, ProgramInfo program) {
        parts.forEach(Promise::get);
        return Promise.of(program);
    }

    @Override
    public Promise<AdoptedClasses> adopt(AdoptedClasses classes) {
        Promise<Void> fetch = builder.prepareFor(classes.program());
        return hosts.after(fetch).adoptFetched(classes, fetch);
    }

    /** Returns what this kernel's first adoption said. */
    @Override
    public Promise<AdoptedClasses> adoptFetched(AdoptedClasses classes, Promise<Void> fetch) {
        fetch.get();
        requireNoRival(classes.program());
        if (!adopters.containsKey(NO_PROGRAM)) {
            adopters.put(NO_PROGRAM, classes);
            hosts.scope().add(new Act.RetryParked(NO_PROGRAM), 0);
        }
        return Promise.of(adopters.getOrDefault(NO_PROGRAM, classes));
    }

    @Override
    public Promise<Void> prepareForAdopted(AdoptedClasses classes) {
        Promise<AdoptedClasses> adopted = adopt(classes);
        return hosts.after(adopted).preparedForAdopted(adopted);
    }

    @Override
    public Promise<Void> preparedForAdopted(Promise<AdoptedClasses> adopted) {
        adopted.get();
        return Promise.done();
    }

    void requireNoRival(String program) {
        AdoptedClasses adopter = adopters.get(NO_PROGRAM);
        if (adopter != null && !adopter.program().equals(program)) {
            throw new Refusals.UpgradeRefused("the program " + adopter.program()
                    + " has already adopted the class path's vats: upgrade that one");
        }
    }
}
