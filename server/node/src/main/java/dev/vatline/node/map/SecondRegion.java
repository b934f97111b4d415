package dev.vatline.node.map;

import dev.vatline.log.Leadership;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps an operator's change from being confirmed while one region alone has it. The keepers of the {@linkplain
 * ClusterMetadata#mainRegion main region} commit without the third when that is away, or it could never be replaced. Any other node's
 * saved copy of the metadata then stands in for it.
 */
final class SecondRegion {
    private static final int MOST_ASKED = 4;
    private static final long ASK_AGAIN_MILLIS = 100;

    /** Longer than an operator's next attempt takes to come. */
    private static final long HEARD_FOR_MILLIS = 2_500;

    private final Leadership leadership;
    private final CheckIns roll;
    private final MapLeader.Outlet outlet;
    private long heardMillis = Long.MIN_VALUE;
    private long askedMillis = Long.MIN_VALUE;
    private long copiedVersion;
    private int turn;

    SecondRegion(Leadership leadership, CheckIns roll, MapLeader.Outlet outlet) {
        this.leadership = leadership;
        this.roll = roll;
        this.outlet = outlet;
    }

    /** Notes the version that a node has. */
    void heard(ClusterMetadata latest, int node, long version, boolean isSaved, long nowMillis) {
        if (node < latest.map().nodes().size() && isOutside(latest, latest.map().node(node))) {
            heardMillis = nowMillis;
            copiedVersion = isSaved ? Math.max(copiedVersion, version) : copiedVersion;
        }
    }

    /**
     * Whether a change must not be made yet. A revocation is never held back, though it may go unconfirmed. Nor is the
     * replacement of a silent node in the other region, since the newcomer may be the only one there that can confirm it.
     */
    boolean holdsBack(ClusterMetadata latest, MetadataChange amendment, long nowMillis) {
        boolean isHeard = heardMillis > nowMillis - HEARD_FOR_MILLIS;
        boolean goesAhead = amendment instanceof MetadataChange.Revoke
                || (amendment instanceof MetadataChange.Replace replace && isSilentOutside(latest, replace.dead()));
        return !isHeard && !goesAhead && askIfNeeded(latest, amendment, nowMillis);
    }

    /** Whether a change that has committed must not be confirmed yet. */
    boolean lacks(ClusterMetadata committed, MetadataChange amendment, long nowMillis) {
        return copiedVersion < committed.version() && askIfNeeded(committed, amendment, nowMillis);
    }

    /** Returns whether the change needs a node's copy. Those that are asked will have answered by a later attempt. */
    private boolean askIfNeeded(ClusterMetadata metadata, MetadataChange amendment, long nowMillis) {
        if (leadership.hasCopyElsewhere() || isExempt(metadata, amendment)) {
            return false;
        }
        List<Member> others = metadata.map().nodes().stream()
                .filter(node -> node.standing() == Standing.ACTIVE && isOutside(metadata, node))
                .toList();
        if (askedMillis <= nowMillis - ASK_AGAIN_MILLIS) {
            askedMillis = nowMillis;
            turn += MOST_ASKED;
            others.stream()
                    .sorted(Comparator.comparing((Member node) -> !roll.isPresent(node.id()))
                            .thenComparingInt(node -> Math.floorMod(
                                    node.id() - turn, metadata.map().nodes().size())))
                    .limit(MOST_ASKED)
                    .forEach(node -> outlet.askVersion(node.id()));
        }
        return !others.isEmpty();
    }

    /** Giving the other region up cannot wait for it, and a kernel's own step is confirmed to nobody. */
    private boolean isExempt(ClusterMetadata metadata, MetadataChange amendment) {
        return switch (amendment) {
            case MetadataChange.Abandon _,
                    MetadataChange.Expel _,
                    MetadataChange.Repaired _,
                    MetadataChange.Emptied _ -> true;
            case MetadataChange.Drain(String name) -> isSilentOutside(metadata, name);
            case MetadataChange.Add _,
                    MetadataChange.Zone _,
                    MetadataChange.Accept _,
                    MetadataChange.Replace _,
                    MetadataChange.Place _,
                    MetadataChange.Replicate _,
                    MetadataChange.Retire _,
                    MetadataChange.Keep _,
                    MetadataChange.Limit _,
                    MetadataChange.Callers _,
                    MetadataChange.Pause _,
                    MetadataChange.Retain _,
                    MetadataChange.Raise _,
                    MetadataChange.Found _,
                    MetadataChange.Rekey _,
                    MetadataChange.Issue _,
                    MetadataChange.Widen _,
                    MetadataChange.Rate _,
                    MetadataChange.Revoke _ -> false;
        };
    }

    private boolean isSilentOutside(ClusterMetadata metadata, String name) {
        Member node = metadata.map().named(name);
        return node != null && isOutside(metadata, node) && !roll.isPresent(node.id());
    }

    private static boolean isOutside(ClusterMetadata metadata, Member node) {
        String main = metadata.mainRegion();
        return main != null && !node.region().equals(main);
    }
}
