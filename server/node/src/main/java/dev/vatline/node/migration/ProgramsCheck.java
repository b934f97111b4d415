package dev.vatline.node.migration;

import dev.vatline.runtime.host.Installation;
import dev.vatline.runtime.program.ComponentHistory;
import dev.vatline.runtime.program.HostSettings;
import dev.vatline.runtime.program.Jar;
import dev.vatline.runtime.program.LaneCalls;
import dev.vatline.runtime.program.LoadedProgram;
import dev.vatline.runtime.program.PastUpgrades;
import dev.vatline.runtime.program.ProgramRefused;
import dev.vatline.runtime.program.RangeCalls;
import dev.vatline.runtime.program.Schema;
import dev.vatline.runtime.program.Upgrade;
import dev.vatline.runtime.program.Vouches.Claim;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Lists the programs that an earlier release deployed, and that a rule of this release affects. It loads their jars, but no trusted
 * one, since that could have effects.
 */
final class ProgramsCheck {
    private final Set<List<String>> seen = new HashSet<>();
    private final Set<Concern> concerns = new LinkedHashSet<>();
    private final Set<String> unclearNames = new TreeSet<>();

    /** The components whose meaning may differ between two forms of a record. */
    List<String> unclearNames() {
        return List.copyOf(unclearNames);
    }

    List<Concern> concerns() {
        return List.copyOf(concerns);
    }

    void check(StoredPrograms host) {
        host.installed().forEach((program, installation) -> checkInstalled(host, program, installation));
        host.registered().forEach((program, versions) -> checkRegistered(host, program, versions));
    }

    private void checkInstalled(StoredPrograms host, String program, Installation installation) {
        checkJar(host, program, installation.current());
        if (installation.doubtful().isEmpty() || installation.staged().isPresent()) {
            return;
        }
        host.history(program)
                .ifPresentOrElse(
                        history -> checkRollback(host, program, installation.current(), history),
                        () -> concerns.add(Concern.beforeInstalling(
                                ("A kernel has no history of the program %s, so this release will park a turn that reads a"
                                                + " removed component. To send it, run `vatline upgrade` with the running jar,"
                                                + " on release 0.4.0 or later. That also resumes such turns.")
                                        .formatted(program))));
    }

    private void checkRegistered(StoredPrograms host, String program, StoredPrograms.Versions versions) {
        checkJar(host, program, versions.running());
        Schema history = host.schema(program).orElseGet(Schema::empty);
        // The heir of an abandoned kernel has only the versions that still ran.
        boolean isInherited = versions.digests().size() == 1
                && (history.hasLostVersions() || host.history(program).isPresent());
        if (versions.digests().size() == 1 && !isInherited) {
            return;
        }
        if (versions.current() < versions.digests().size() && !versions.changing()) {
            checkRollback(host, program, versions.running(), history);
            if (Jar.isTrusted(versions.running())) {
                concerns.add(Concern.note(
                        ("The trusted program %s is rolled back, and cannot be checked. If a later version changed a saved"
                                        + " record, turns will be parked: go forward first, with `vatline rollback %<s --to %d`.")
                                .formatted(program, versions.digests().size())));
            }
        }
        HostSettings.standardize();
        List<Optional<byte[]>> jars = new ArrayList<>(isInherited ? List.of(Optional.empty()) : List.of());
        versions.digests().forEach(digest -> jars.add(isolatedJar(host, digest)));
        PastUpgrades past = PastUpgrades.of(jars, history);
        checkFields(
                program,
                history.hasLostVersions() || versions.digests().stream().anyMatch(Jar::isTrusted),
                past);
        List<String> unclear = new Upgrade(past.saved(), schemaOf(host, versions.running())).unclearFields();
        if (!unclear.isEmpty()) {
            concerns.add(Concern.note(
                    "Old objects of the program %s may wait for an upgrade:%n%s".formatted(program, lines(unclear))));
        }
        checkRecords(program, new ComponentHistory(history.isComplete() ? history : past.saved()), past);
    }

    private void checkFields(String program, boolean hasUncheckedVersions, PastUpgrades past) {
        List<String> fields = new ArrayList<>(past.unsetFields());
        if (hasUncheckedVersions) {
            fields.add("any that a lost or trusted version added, since those cannot be checked");
        }
        if (!fields.isEmpty()) {
            concerns.add(Concern.beforeRaising(
                    ("An upgrade of the program %s may have left zero or nothing in these fields of its old objects."
                                    + " Add a @Migration that sets them:%n%s")
                            .formatted(program, lines(fields)),
                    "if that was meant, or has been mended",
                    Claim.EMPTY,
                    program));
        }
    }

    private void checkRecords(String program, ComponentHistory history, PastUpgrades past) {
        if (!history.removed().isEmpty()) {
            concerns.add(Concern.beforeRaising(
                    ("The program %s has removed these components. From version 6, each saved value goes when its record is"
                                    + " next saved. `vatline export` shows those that are left:%n%s")
                            .formatted(program, lines(history.removed())),
                    "if nobody needs them",
                    Claim.REMOVED,
                    program));
        }
        Set<String> changed = past.changedComponents();
        changed.forEach(path -> unclearNames.add(path.substring(path.lastIndexOf('.') + 1)));
        if (!changed.isEmpty()) {
            concerns.add(Concern.beforeRaising(
                    ("A @Migration of the program %s may change the values of these components, and keeps their names."
                                    + " The web can be shown an old promise's value in any form. So from version 6, JSON has \"@form\": NUMBER"
                                    + " in each record, of any program, that is past its first form and has one of these names:%n%s")
                            .formatted(program, lines(changed)),
                    "if the web's callers are ready for that key",
                    Claim.NAMES,
                    program));
        }
    }

    private void checkRollback(StoredPrograms host, String program, String running, Schema history) {
        if (!history.isComplete()) {
            return;
        }
        Schema version = schemaOf(host, running);
        List<String> parts = new ArrayList<>(new ComponentHistory(history).lackedBy(version));
        parts.addAll(new ComponentHistory(history).removedAfter(version));
        if (!parts.isEmpty()) {
            concerns.add(Concern.beforeInstalling(
                    ("The program %s is rolled back across a change of these saved records' parts, so this release will park"
                                    + " its turns. Go forward first, with `vatline rollback %<s --to VERSION` or an upgrade:%n%s")
                            .formatted(program, lines(parts))));
        }
    }

    /** It has no parts if the jar is dropped, refused or trusted. */
    private static Schema schemaOf(StoredPrograms host, String digest) {
        HostSettings.standardize();
        try {
            return isolatedJar(host, digest)
                    .map(jar -> Schema.of(jar, LoadedProgram.load(jar).durableTypes()))
                    .orElseGet(Schema::empty);
        } catch (ProgramRefused _) {
            return Schema.empty();
        }
    }

    private static Optional<byte[]> isolatedJar(StoredPrograms host, String digest) {
        return Jar.isTrusted(digest) ? Optional.empty() : host.jar(digest);
    }

    private void checkJar(StoredPrograms host, String program, String digest) {
        if (seen.add(List.of(program, digest))) {
            isolatedJar(host, digest).ifPresent(jar -> judge(program, jar, host.isJudged(program, digest)));
        }
    }

    private void judge(String program, byte[] jar, boolean isJudged) {
        HostSettings.standardize();
        try {
            LoadedProgram loaded = LoadedProgram.load(jar);
            List<String> fields = (isJudged ? loaded : loaded.requireStillFit(() -> jar)).unreviewedFields(() -> jar);
            if (!fields.isEmpty()) {
                concerns.add(Concern.note(
                        ("The libraries of the program %s have static fields that may hold state. It will run, but its next"
                                        + " upgrade needs --vouch cache:NAME for each that is only a cache:%n%s")
                                .formatted(program, lines(fields))));
            }
            List<String> ranges = RangeCalls.in(jar);
            if (!ranges.isEmpty()) {
                concerns.add(Concern.note(
                        ("The program %s makes ranges or reversed views of sets or maps. A turn that saves one in a field"
                                        + " or a row will fail, so save a copy, such as new TreeMap<>(range):%n%s")
                                .formatted(program, lines(ranges))));
            }
            List<String> lanes = LaneCalls.in(jar);
            if (!lanes.isEmpty()) {
                concerns.add(Concern.note(
                        ("The program %s asks for services' lanes. From version 7 it is given a broken one again until it"
                                        + " renews that, so call renewService where it asks after a failure:%n%s")
                                .formatted(program, lines(lanes))));
            }
        } catch (ProgramRefused why) {
            concerns.add(Concern.note("The program %s will not run, so its vats will wait for an upgrade:%n%s"
                    .formatted(program, why.getMessage())));
        }
    }

    private static String lines(Collection<String> items) {
        return String.join("\n", items);
    }
}
