package dev.vatline.node.migration;

import dev.vatline.base.Versions;
import dev.vatline.node.diagnosis.HostRows;
import dev.vatline.node.diagnosis.OldCutWait;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.runtime.program.Vouches.Claim;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a running cluster's operator must answer before its version goes from 5 to 6. It is found where the command runs, since that
 * loads jars and reads every saved step. A node takes only a raise that has been through this.
 */
public final class RaiseConditions {
    private final Probe probe;
    private final List<Concern> concerns = new ArrayList<>();
    private final List<String> unclearNames = new ArrayList<>();
    private final List<OldCutWait> waits = new ArrayList<>();

    /** Why some of the cluster could not be checked. No vouch answers these. */
    private final List<String> gaps = new ArrayList<>();

    /** Blocks. A cluster that is past version 5 has none. */
    public RaiseConditions(Probe probe, int clusterVersion) {
        this.probe = probe;
        if (clusterVersion < Versions.V6) {
            ProgramsCheck programs = new ProgramsCheck();
            HostRows.ofCluster(probe, StoredPrograms.LISTS).forEach(host -> programs.check(new StoredPrograms(host)));
            concerns.addAll(programs.concerns());
            unclearNames.addAll(programs.unclearNames());
            waits.addAll(OldCutWait.findAll(probe));
            Map<String, List<String>> stepsByVat = waits.stream()
                    .collect(Collectors.groupingBy(
                            wait -> wait.vatName(probe),
                            TreeMap::new,
                            Collectors.mapping(OldCutWait::step, Collectors.toList())));
            stepsByVat.forEach((vat, steps) -> concerns.add(ofCutWaits(vat, steps)));
            if (!probe.silentKernels().isEmpty()) {
                gaps.add("These kernels do not answer, so their programs and waits were not checked: "
                        + probe.silentKernels());
            }
            if (probe.awaitsRepairs()) {
                gaps.add("The programs that the lost kernels listed were not checked. Finish `vatline abandon` first.");
            }
        }
    }

    /** All that was found, whether or not the raise waits for it. */
    public List<String> describe() {
        return texts(concerns.stream());
    }

    /** Whether a program must be mended before a node gets this release, or may have to be. */
    public boolean stopsInstalling() {
        return !gaps.isEmpty() || concerns.stream().anyMatch(Concern::stopsInstalling);
    }

    /** Why the raise must wait, if an operator vouches for these words. */
    public List<String> unanswered(List<String> vouched) {
        return texts(concerns.stream()
                .filter(concern ->
                        concern.vouch().filter(word -> !vouched.contains(word)).isPresent()));
    }

    /** Runs the waits that were vouched for, and gives the change to ask for. Throws if anything is unanswered. */
    public MetadataChange.Raise meet(int version, List<String> vouched) {
        List<String> reasons = unanswered(vouched);
        if (!reasons.isEmpty()) {
            throw new UnansweredException("the version was not raised, and nothing has changed.", reasons);
        }
        waits.forEach(wait -> wait.run(probe));
        return new MetadataChange.Raise(version, vouched, unclearNames);
    }

    private List<String> texts(Stream<Concern> some) {
        return Stream.concat(some.map(Concern::text), gaps.stream()).toList();
    }

    private static Concern ofCutWaits(String vat, List<String> steps) {
        return Concern.beforeRaising(
                ("The vat %s has whenCut waits from one of the first two releases, which would miss a cut once their"
                                + " objects have moved: %s. Have its program cancel them and wait again.")
                        .formatted(vat, steps.stream().distinct().sorted().collect(Collectors.joining(", "))),
                "if their steps may run now, as they would at a cut",
                Claim.CUT,
                vat);
    }
}
