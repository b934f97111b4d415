package dev.vatline.runtime.host;

import dev.vatline.base.Versions;
import dev.vatline.runtime.program.ComponentHistory;
import dev.vatline.runtime.program.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Whether a stored version, {@code target}, can take over the records and the creations that the program's other versions have left. */
record RollbackCheck(String name, int target, String digest, SchemaHistory past, Hosts hosts) {
    private static final int MOST_PATHS_SHOWN = 20;
    private static final String ADVICE = "Give its code the records of the newest version, and upgrade to that";

    /** @param mayPark whether the operator has been told what would be parked or fail, and has allowed that */
    void requireSafeAfter(String runningDigest, boolean mayPark) {
        if (!past.saved(name).isComplete()) {
            throw new Refusals.UpgradeRefused("the earlier versions of " + name + " have not been read, so repeat it");
        }
        Schema earlier = past.stored(digest);
        ComponentHistory history = new ComponentHistory(past.saved(name));
        List<String> removed = history.removedAfter(earlier);
        if (!removed.isEmpty()) {
            throw new Refusals.UpgradeRefused(
                    "version %d of %s reads what a later version has removed from saved records: %s\n%s"
                            .formatted(target, name, listed(removed), ADVICE));
        }
        if (mayPark) {
            return;
        }
        // A node of release 0.5.0 would guess where this one parks, so nothing is asked of an operator who could not
        // allow it.
        boolean canAllow = hosts.topology().clusterVersion() >= Versions.V6;
        List<String> harms = new ArrayList<>();
        addHarm(
                "lacks what a later version saves in records, so a turn that meets any of it would be parked",
                history.lackedBy(earlier),
                harms);
        if (canAllow) {
            addHarm(
                    "has whole numbers where a later version saves decimals, so a turn that meets one would be parked",
                    history.decimalsAfter(earlier),
                    harms);
            addHarm(
                    "lacks constructors that the running version calls, so a creation that is waiting would fail",
                    past.unreadableCreations(runningDigest, past.creations(digest)),
                    harms);
        }
        if (!harms.isEmpty()) {
            throw new Refusals.RollbackWouldPark("version %d of %s %s\n%s. In an emergency, repeat this with --park%s"
                    .formatted(
                            target,
                            name,
                            String.join(". It also ", harms),
                            ADVICE,
                            canAllow ? "" : ", once the cluster is at version " + Versions.V6));
        }
    }

    private static void addHarm(String harm, List<String> paths, List<String> harms) {
        if (!paths.isEmpty()) {
            harms.add(harm + ": " + listed(paths));
        }
    }

    private static String listed(List<String> paths) {
        return paths.stream().limit(MOST_PATHS_SHOWN).collect(Collectors.joining(", "))
                + (paths.size() > MOST_PATHS_SHOWN ? " and " + (paths.size() - MOST_PATHS_SHOWN) + " more" : "");
    }
}
