package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Delivery.Resident;
import dev.vatline.runtime.program.Schema;
import dev.vatline.runtime.vat.AdoptedClasses;
import dev.vatline.runtime.vat.SavedState;
import dev.vatline.values.References;
import dev.vatline.wire.Act;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Rebuilds the shards of abandoned kernels at their heirs, from what the surviving kernels hold. Each method's result lists
 * what an operator must be told. Doing any of it twice changes nothing.
 *
 * <p>Its {@code heirs} have a kernel for each shard that moves, and a negative number for each that stays.
 */
record Relisting(
        Shard shard,
        Table<String, Boolean> services,
        Table<String, Installation> installed,
        Table<String, Trials> installedTrials,
        Registry registry,
        LostKeys lostKeys,
        TopicFeeder topics,
        Hosts hosts)
        implements Calls.OfRelisting, Steps.OfRelisting {
    /** How often a step that waits for the last repair looks again. */
    static final Duration REPAIR_POLL = Duration.ofSeconds(1);

    private static final long PAST_EVERY_VAT = Long.MAX_VALUE - 1;
    private static final int STEP_ROWS = 100;
    private static final int MOST_PROGRAMS = 10_000;

    static Promise<List<String>> everywhere(List<Integer> heirs, Hosts hosts) {
        List<Promise<List<String>>> parts = hosts.askEveryKernel(host -> host.relistOwn(heirs));
        Promise<List<String>> relisted = hosts.after(parts).joinNotes(parts);
        Promise<List<String>> unlisted = hosts.after(relisted).unlistEverywhere(relisted);
        return hosts.after(unlisted).endChangesEverywhere(unlisted, heirs);
    }

    /** This comes after all names. A listing that names a lost kernel may be all that keeps alive the root of a vat that has left it. */
    @Override
    public Promise<List<String>> unlistEverywhere(Promise<List<String>> relisted) {
        return thenEverywhere(relisted, host -> host.unlistLost(""));
    }

    /** An heir knows a program's version only once every kernel has told it. */
    @Override
    public Promise<List<String>> endChangesEverywhere(Promise<List<String>> unlisted, List<Integer> heirs) {
        return thenEverywhere(unlisted, host -> host.endLostChanges(heirs));
    }

    /**
     * Fetches each program again whose shard was lost in the middle of a change. This kernel then switches if another has,
     * and otherwise drops the staged version. A jar that no longer loads must not stop the repairs.
     */
    @Override
    public Promise<List<String>> endLostChanges(List<Integer> heirs) {
        List<Promise<Void>> fetches = new ArrayList<>();
        for (Table.Row<String, Installation> program :
                installed.read(installed.all(), MOST_PROGRAMS).rows()) {
            int heir = heirs.get(hosts.shardNumber(program.key()));
            if (heir >= 0 && (program.value().staged().isPresent() || installedTrials.containsKey(program.key()))) {
                fetches.add(hosts.at(heir).subscribe(program.key(), hosts.ownKernel()));
            }
        }
        AdoptedClasses adopter = hosts.adopter();
        if (adopter != null) {
            // An heir may be newer than the adoption.
            heirs.stream()
                    .filter(heir -> heir >= 0)
                    .distinct()
                    .forEach(heir -> fetches.add(hosts.at(heir).prepareForAdopted(adopter)));
        }
        return fetches.isEmpty() ? Promise.of(List.of()) : hosts.after(fetches).changesEnded();
    }

    @Override
    public Promise<List<String>> relistOwn(List<Integer> heirs) {
        lostKeys.start();
        Host self = hosts.at(hosts.ownKernel());
        List<Promise<List<String>>> parts = new ArrayList<>(List.of(self.relistVats(heirs, 0)));
        parts.addAll(topics.relist(heirs));
        // These list nothing. A link tells of its skipped positions only with a frame, and calls may wait for one of
        // those.
        parts.addAll(hosts.askEveryKernel(host -> host.relistVats(heirs, PAST_EVERY_VAT)));
        for (Table.Row<String, Installation> program :
                installed.read(installed.all(), MOST_PROGRAMS).rows()) {
            int heir = heirs.get(hosts.shardNumber(program.key()));
            if (heir >= 0) {
                parts.add(self.relistProgram(program.key(), heir));
            }
            if (heir >= 0 && installedTrials.containsKey(program.key())) {
                parts.add(noted(
                        program.key(),
                        List.of("an upgrade of only some vats of " + program.key() + " has ended: repeat it")));
            }
        }
        return join(parts);
    }

    @Override
    public Promise<List<String>> relistVats(List<Integer> heirs, long afterId) {
        List<Resident> page = hosts.scope().delivery().residents(afterId, STEP_ROWS);
        List<Promise<List<String>>> parts = new ArrayList<>();
        for (Resident resident : page) {
            if (resident instanceof Resident.Named vat && mayBeUnlisted(vat, heirs)) {
                // If this host's reference were stranded, the heir would list a broken promise.
                hosts.scope().add(new Act.Renew(vat.root()), 0);
                Remote root = References.proxy(hosts.scope().handle(vat.root()), Remote.class);
                parts.add(heirOf(vat.name(), heirs)
                        .inheritVat(
                                vat.name(), root, vat.program(), SavedState.className(vat.state()), hosts.ownKernel()));
            } else if (resident instanceof Resident.Session session
                    && heirs.get(hosts.shardNumber(session.name())) >= 0) {
                parts.add(heirOf(session.name(), heirs)
                        .inheritSession(session.holder(), session.name(), hosts.ownKernel()));
            }
        }
        if (!page.isEmpty()) {
            parts.add(
                    hosts.at(hosts.ownKernel()).relistVats(heirs, page.getLast().id()));
        }
        return join(parts);
    }

    @Override
    public Promise<List<String>> relistProgram(String name, int heir) {
        Installation installation = Objects.requireNonNull(installed.get(name));
        byte[] jar = Objects.requireNonNull(registry.jars().get(installation.current()));
        Promise<List<String>> program = hosts.at(heir).inheritProgram(name, hosts.ownKernel(), installation, jar);
        Schema history = registry.histories().get(name);
        return history == null ? program : join(List.of(program, hosts.at(heir).inheritHistory(name, history)));
    }

    /** At the heir, which has the reach of the first kernel to tell it of the program. A lost change may have got to only some. */
    @Override
    public Promise<List<String>> inheritProgram(String name, int kernel, Installation theirs, byte[] jar) {
        Promise<List<String>> notes = noted(name, registry.inherit(name, kernel, theirs, jar));
        List<String> reach =
                Objects.requireNonNull(registry.programs().get(name)).reach();
        if (theirs.reach().equals(reach)) {
            return notes;
        }
        Promise<Void> aligned = hosts.at(kernel)
                .install(
                        name,
                        theirs.current(),
                        theirs.staged(),
                        reach,
                        List.of(),
                        theirs.doubtful(),
                        theirs.judged(),
                        theirs.records());
        String note =
                "a change to the reach of %s was under way, and it now reaches %s: repeat it".formatted(name, reach);
        return join(
                List.of(notes, noted(name, List.of(note)), hosts.after(aligned).changesEnded()));
    }

    /** Frees the names of the vats that were lost. */
    @Override
    public Promise<List<String>> unlistLost(String from) {
        Table.Page<String, Shard.Listing> page = shard.vats().read(shard.vats().range(from, null), STEP_ROWS);
        for (Table.Row<String, Shard.Listing> row : page.rows()) {
            long root = hosts.nameOf(row.value().root());
            if (!Names.isPromise(root) && hosts.topology().isAbandoned(hosts.kernelOf(row.value()))) {
                shard.free(row.key());
            }
        }
        return page.hasMore()
                ? hosts.at(hosts.ownKernel()).unlistLost(page.rows().getLast().key())
                : Promise.of(List.of());
    }

    /** Two vats have one name if the order to end the older was lost. Nothing says which that is. */
    @Override
    public Promise<List<String>> inheritVat(String name, Remote vat, String program, String className, int kernel) {
        var listing =
                new Shard.Listing(vat, program, className, Optional.of(Relocation.Tie.UNKNOWN), Optional.of(kernel));
        long root = hosts.nameOf(vat);
        Shard.Listing rival = shard.vats().get(name);
        if (listing.isService()) {
            services.put(name, true);
        }
        boolean isRivalLost = rival != null && hosts.topology().isAbandoned(hosts.kernelOf(rival));
        if (rival == null || (isRivalLost && !Names.isPromise(hosts.nameOf(rival.root())))) {
            shard.stamped().inherit(name);
            shard.vats().put(name, listing);
        } else if (shard.held().isNameOf(name, vat)) {
            if (isRivalLost) {
                shard.vats().put(name, rival.in(kernel));
            }
        } else {
            String other = IntStream.iterate(2, number -> number + 1)
                    .mapToObj(number -> name + "~" + Names.show(root) + "~" + number)
                    .filter(candidate -> hosts.shardNumber(candidate) == hosts.shardNumber(name))
                    .findFirst()
                    .orElseThrow();
            shard.vats().put(other, listing);
            return noted(
                    name,
                    List.of("two vats were named %s, and one of them should have ended. One is now named %s"
                            .formatted(name, other)));
        }
        return Promise.of(List.of());
    }

    @Override
    public Promise<List<String>> joinNotes(List<Promise<List<String>>> parts) {
        return Promise.of(parts.stream().flatMap(part -> part.get().stream()).toList());
    }

    @Override
    public Promise<List<String>> changesEnded() {
        return Promise.of(List.of());
    }

    /** The audit log keeps them too. The command may stop before it shows them, and another run would find no cause for them. */
    private Promise<List<String>> noted(String subject, List<String> notes) {
        notes.forEach(note -> hosts.at(hosts.ownKernel()).audit("", "abandon note", subject, note));
        return Promise.of(notes);
    }

    private Promise<List<String>> thenEverywhere(
            Promise<List<String>> last, Function<Host, Promise<List<String>>> next) {
        if (!last.succeeded()) {
            return last;
        }
        List<Promise<List<String>>> parts = new ArrayList<>(List.of(last));
        parts.addAll(hosts.askEveryKernel(next));
        return join(parts);
    }

    private Promise<List<String>> join(List<Promise<List<String>>> parts) {
        return parts.isEmpty() ? Promise.of(List.of()) : hosts.after(parts).joinNotes(parts);
    }

    /** If it has moved here, its last kernel may have been lost before its shard heard of that. */
    private boolean mayBeUnlisted(Resident.Named vat, List<Integer> heirs) {
        return heirs.get(hosts.shardNumber(vat.name())) >= 0 || vat.hasMoved();
    }

    private Host heirOf(String name, List<Integer> heirs) {
        int heir = heirs.get(hosts.shardNumber(name));
        return heir < 0 ? hosts.shardOf(name) : hosts.at(heir);
    }
}
