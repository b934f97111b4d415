package dev.vatline.simulator.random;

import java.util.List;
import java.util.SplittableRandom;

/** Chooses the features that a seed uses beside its programs. */
public final class Mix {
    private static final int PAUSES_EVERY = 8;
    private static final int VERSIONS_EVERY = 6;
    private static final int SHARING_EVERY = 8;
    private static final int SERVICES_EVERY = 3;
    private static final int BYSTANDERS_EVERY = 8;
    private static final int BALANCING_EVERY = 12;

    private static final List<Chore> FEATURES = List.of(
            Chore.CALL_SERVICE,
            Chore.POST_WITH_KEYS,
            Chore.EMIT,
            Chore.UPGRADE,
            Chore.SHARE,
            Chore.PAUSE,
            Chore.STAND_BY);

    private Mix() {}

    /** Each feature in some runs. A run that times its calls or disturbs clocks has none. */
    public static Setting usual(Setting cluster) {
        if (cluster.isTimed() || cluster.chores().contains(Chore.DISTURB_CLOCKS)) {
            return cluster;
        }
        long seed = cluster.seed();
        Setting setting = cluster.withWideningMap();
        setting = new SplittableRandom(seed * 89).nextBoolean() ? setting.withArchive() : setting;
        setting = isOneIn(VERSIONS_EVERY, seed * 103) ? setting.withVersions() : setting;
        setting = isOneIn(SHARING_EVERY, seed * 131) ? setting.withSharing() : setting;
        setting =
                isOneIn(SERVICES_EVERY, seed) ? setting.withEvents().withLanes().withServices() : setting;
        setting = isOneIn(BALANCING_EVERY, seed * 149) ? balanced(setting) : setting;
        setting = isOneIn(BYSTANDERS_EVERY, seed * 163) ? setting.withChore(Chore.STAND_BY) : setting;
        return isOneIn(PAUSES_EVERY, seed * 97) ? setting.withPause() : setting;
    }

    /** About half of the features, in a run that restores, cuts or raises unless it abandons. */
    public static Setting crossed(Setting cluster) {
        SplittableRandom dice = new SplittableRandom(cluster.seed() * 151);
        Setting setting = cluster;
        if (!cluster.chores().contains(Chore.ABANDON)) {
            setting = switch (dice.nextInt(5)) {
                case 0 -> cluster.withBackup();
                case 1 -> cluster.withBackup().withArchive();
                case 2 -> cluster.withCuts();
                default -> cluster.withRaise();
            };
        }
        for (Chore feature : FEATURES) {
            setting = dice.nextBoolean() ? setting.withChore(feature) : setting;
        }
        setting = dice.nextInt(3) == 0 ? balanced(setting) : setting;
        return (dice.nextBoolean() ? setting.withLanes() : setting).withWideningMap();
    }

    /** The balancer moves work only within a region. */
    private static Setting balanced(Setting setting) {
        return setting.nodesPerRegion() > 1 ? setting.withChore(Chore.BALANCE) : setting;
    }

    private static boolean isOneIn(int runs, long seed) {
        return new SplittableRandom(seed).nextInt(runs) == 0;
    }
}
