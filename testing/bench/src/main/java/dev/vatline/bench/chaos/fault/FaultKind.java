package dev.vatline.bench.chaos.fault;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** What can be done to a cluster. */
public enum FaultKind {
    KILL,
    DESTROY,
    PAUSE,
    PARTITION,
    LOSS,
    OLD_DISK,
    CORRUPT,
    FULL_DISK;

    public static FaultKind parse(String word) {
        return Arrays.stream(values())
                .filter(kind -> kind.toString().equalsIgnoreCase(word.strip()))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("\"" + word + "\" is not a fault; choose from "
                        + Arrays.stream(values()).map(String::valueOf).collect(Collectors.joining(", "))));
    }

    /** Whether it can take away what a node had synced. Three replicas survive one such fault at a time. */
    boolean losesData() {
        return this == DESTROY || this == OLD_DISK || this == CORRUPT;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
